package loop

import (
	"errors"
	"os"
	"runtime"
	"sync"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/hearthnet/bodyline/internal/host/nonblock"
)

// epoll watches descriptors in a set of its own. It sleeps in Go's poller, where the runtime's monitor
// sleeps too, and its calls are raw for the reason that package nonblock gives.
type epoll struct {
	loop *Loop
	// Go's poller watches gate, which watches set unless the loop is resting.
	set, gate, timer, interrupts, guarder int
	gateFile                              *os.File
	gateConn                              syscall.RawConn
	gateOpen, inGo, lone                  bool
	armed                                 time.Duration
	alarm                                 nonblock.Alarm

	events [256]unix.EpollEvent
	ready  int
	fetch  func(uintptr) bool

	mu       sync.Mutex
	watchers map[int32]Watcher // nil once closed
}

func newPoller(l *Loop) poller {
	var failure error
	var made []int
	keep := func(fd int, err error) int {
		if failure = errors.Join(failure, err); err == nil {
			made = append(made, fd)
		}
		return fd
	}
	newTimer := func(flags int) int { return keep(unix.TimerfdCreate(unix.CLOCK_MONOTONIC, flags|unix.TFD_CLOEXEC)) }
	p := &epoll{
		loop: l, armed: never, watchers: map[int32]Watcher{},
		set: keep(unix.EpollCreate1(unix.EPOLL_CLOEXEC)), gate: keep(unix.EpollCreate1(unix.EPOLL_CLOEXEC)),
		timer: newTimer(unix.TFD_NONBLOCK), guarder: newTimer(0), interrupts: keep(unix.Eventfd(0, unix.EFD_NONBLOCK|unix.EFD_CLOEXEC)),
	}
	// These are edge-triggered, so they need never be read.
	failure = errors.Join(failure, unix.SetNonblock(p.gate, true), control(p.gate, unix.EPOLL_CTL_ADD, p.set, 0),
		control(p.set, unix.EPOLL_CTL_ADD, p.timer, unix.EPOLLIN|unix.EPOLLET),
		control(p.set, unix.EPOLL_CTL_ADD, p.interrupts, unix.EPOLLIN|unix.EPOLLET))
	if failure != nil {
		for _, fd := range made {
			_ = unix.Close(fd)
		}
		return newPlainPoller(l)
	}
	p.gateFile, p.lone = os.NewFile(uintptr(p.gate), "loop"), runtime.GOMAXPROCS(0) == 1
	p.gateConn, _ = p.gateFile.SyscallConn() // fails only for a nil file
	p.fetch = func(uintptr) bool { return p.wait(0) }
	go p.keepGuard()
	return p
}

// wait reports false if nothing came in time.
func (p *epoll) wait(limit time.Duration) bool {
	for {
		n, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(p.set), uintptr(unsafe.Pointer(&p.events)), uintptr(len(p.events)), uintptr(limit.Milliseconds()), 0, 0)
		if p.ready, limit = int(n), 0; errno != unix.EINTR {
			p.ready = max(p.ready, 0)
			return p.ready > 0
		}
	}
}

func control(set, op, fd int, events uint32) error {
	event := unix.EpollEvent{Events: events, Fd: int32(fd)}
	if _, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_CTL, uintptr(set), uintptr(op), uintptr(fd), uintptr(unsafe.Pointer(&event)), 0, 0); errno != 0 {
		return errno
	}
	return nil
}

// keepGuard has a thread of its own, because while the driver works no thread may be in Go's poller.
// Its return from the call also wakes the runtime's monitor, which then sees to timers and preemption.
func (p *epoll) keepGuard() {
	defer unix.Close(p.guarder)
	for expiries := make([]byte, 8); ; p.loop.relieve() {
		_, _ = unix.Read(p.guarder, expiries)
		p.mu.Lock()
		closed := p.watchers == nil
		if p.mu.Unlock(); closed {
			return
		}
	}
}

func (p *epoll) guard(d time.Duration) {
	if p.lone && d > 0 { // the guard cannot run unless the monitor is awake to preempt the driver, and an ordinary call wakes it
		_ = unix.TimerfdSettime(p.guarder, 0, &unix.ItimerSpec{Value: unix.NsecToTimespec(int64(d))}, nil)
	} else {
		_ = nonblock.SetTimer(uintptr(p.guarder), d)
	}
}

func (p *epoll) poll() {
	p.fetch(0)
	p.tell()
}

func (p *epoll) arm(until time.Duration) {
	if at := now(); until == never && p.armed != never {
		_ = nonblock.SetTimer(uintptr(p.timer), 0)
	} else if until != never && (until != p.armed || until <= at) {
		_ = nonblock.SetTimer(uintptr(p.timer), max(until-at, 1))
	}
	p.armed = until
}

// leaveGo precedes a wait outside Go's poller. This thread may have been the one in it, and yielding has another take its place.
func (p *epoll) leaveGo() {
	if p.setGate(false); p.inGo {
		p.inGo = false
		runtime.Gosched()
	}
}

func (p *epoll) doze(until, limit time.Duration) {
	p.leaveGo()
	p.arm(until)
	p.wait(limit)
	p.loop.awake()
	p.tell()
}

func (p *epoll) sleep(until time.Duration) {
	p.arm(until)
	if p.lone || now() > time.Duration(p.loop.briefUntil.Load()) || !p.wait(brief) {
		p.inGo = true
		p.setGate(true)
		_ = p.gateConn.Read(p.fetch) // only the driver closes it
	}
	p.loop.awake()
	p.tell()
}

func (p *epoll) rest(d time.Duration, keepCore bool) {
	if !keepCore {
		p.inGo = true
		p.setGate(false)
		p.alarm.Sleep(d)
		return
	}
	p.leaveGo()
	// A signal ends it early, and the next pass then rests for what is left.
	length := unix.NsecToTimespec(int64(d))
	_, _, _ = unix.RawSyscall(unix.SYS_NANOSLEEP, uintptr(unsafe.Pointer(&length)), 0, 0)
}

func (p *epoll) setGate(open bool) {
	if open != p.gateOpen {
		events := uint32(0)
		if p.gateOpen = open; open {
			events = unix.EPOLLIN
		}
		_ = control(p.gate, unix.EPOLL_CTL_MOD, p.set, events) // allocates nothing, so it cannot fail
	}
}

func (p *epoll) interrupt() {
	one := uint64(1)
	_, _, _ = unix.RawSyscall(unix.SYS_WRITE, uintptr(p.interrupts), uintptr(unsafe.Pointer(&one)), unsafe.Sizeof(one))
}

func (p *epoll) tell() {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, e := range p.events[:p.ready] {
		if e.Fd == int32(p.timer) {
			p.armed = 0
		} else if w := p.watchers[e.Fd]; w != nil {
			w.Ready(Readiness{Read: e.Events&^unix.EPOLLOUT != 0, Write: e.Events&^unix.EPOLLIN != 0, Odd: e.Events&^(unix.EPOLLIN|unix.EPOLLOUT) != 0})
		}
	}
}

func (p *epoll) watch(fd int, w Watcher) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.watchers == nil {
		return os.ErrClosed
	}
	err := control(p.set, unix.EPOLL_CTL_ADD, fd, unix.EPOLLIN|unix.EPOLLOUT|unix.EPOLLRDHUP|unix.EPOLLPRI|unix.EPOLLET)
	if err == nil {
		p.watchers[int32(fd)] = w
	}
	return err
}

func (p *epoll) forget(fd int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.watchers != nil {
		_ = control(p.set, unix.EPOLL_CTL_DEL, fd, 0)
		delete(p.watchers, int32(fd))
	}
}

func (p *epoll) close() {
	p.mu.Lock()
	orphans := p.watchers
	p.watchers = nil
	p.guard(1)
	p.mu.Unlock()
	for _, w := range orphans {
		_ = w.Close()
	}
	p.alarm.Close()
	_ = errors.Join(p.gateFile.Close(), unix.Close(p.set), unix.Close(p.timer), unix.Close(p.interrupts))
}
