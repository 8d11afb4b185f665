package warden

import (
	"errors"
	"syscall"
	"unsafe"
)

// Self is the running program, even if its file has been replaced, and Name is what a list of processes calls a warden.
const (
	Self = "/proc/self/exe"
	Name = "command-warden"
)

// confining marks the warden's child that confines itself, and then becomes the command. The warden stays outside, beyond its reach.
const confining = "confining"

// Package syscall lacks these.
const (
	prSetChildSubreaper     = 36
	prSetNoNewPrivs         = 38
	prCapAmbient            = 47
	prCapAmbientClearAll    = 4
	seccompModeFilter       = 2
	sysLandlockRestrictSelf = 446
)

func init() {
	role, _ := syscall.Getenv(Variable)
	if role == "" || !Permitted() {
		return
	}
	for fd := TetherFD; fd <= RulesFD; fd++ {
		syscall.CloseOnExec(fd)
	}
	if !answers() {
		syscall.CloseOnExec(AnswersFD)
	}
	if role == confining {
		refuse(becomeConfined(readOrder()))
	}
	watch(role)
	leave()
}

func answers() bool {
	text, _ := syscall.Getenv(Answers)
	return text == "true"
}

func leave() {
	if scratch, _ := syscall.Getenv(Scratch); scratch != "" {
		_ = syscall.Rmdir(scratch) // or the host does, at its next start
	}
	syscall.Exit(0)
}

// Permitted is false in a set-user-ID or set-group-ID program, whose rights a warden would lend to whoever starts it.
func Permitted() bool {
	return syscall.Getuid() == syscall.Geteuid() && syscall.Getgid() == syscall.Getegid()
}

// watch starts the command, and returns once it and its descendants need no warden.
func watch(role string) {
	_, _, _ = syscall.RawSyscall(syscall.SYS_PRCTL, syscall.PR_SET_NAME, uintptr(cText(Name)), 0)
	_ = prctl(prSetChildSubreaper, 1) // Under an emulator that lacks it, only orphans are missed.
	command, err := start(role)
	if err != nil {
		refuse(err)
	}
	report(TetherFD, command)
	// The command's outputs must end with its own use of them, so the warden keeps them only for reading.
	stdout, _ := syscall.Open("/proc/self/fd/1", syscall.O_RDONLY, 0)
	stderr, _ := syscall.Open("/proc/self/fd/2", syscall.O_RDONLY, 0)
	for _, fd := range []int{0, 1, 2, AnswersFD, OrderFD} {
		_ = syscall.Close(fd)
	}

	exited := make(chan struct{})
	go func() {
		if reap(command, exited); role == Confined {
			leave()
		}
	}()
	if !awaitRelease() {
		select {
		case <-exited:
		default:
			_ = syscall.Kill(-command, syscall.SIGSTOP) // This reaches most at once, before the search.
		}
		killDescendants()
		<-exited
		return
	}

	// A job that stays would die of writing to a pipe that nobody reads, so the warden reads on when the host stops.
	drain(TetherFD)
	drained := make(chan struct{})
	go func() {
		drain(stdout)
		close(drained)
	}()
	drain(stderr)
	<-drained
}

// start runs on the main thread, as all of init does, so the kernel kills the command only when the warden itself dies.
func start(role string) (pid int, err error) {
	how := &syscall.ProcAttr{Files: []uintptr{0, 1, 2}, Sys: &syscall.SysProcAttr{Setsid: true, Pdeathsig: syscall.SIGKILL}}
	if role != Plain || answers() {
		how.Files = append(how.Files, AnswersFD)
	}
	if role == Plain {
		order := readOrder()
		how.Env = order.Env
		return syscall.ForkExec(order.Path, order.Args, how)
	}
	if err := syscall.Setenv(Variable, confining); err != nil {
		return 0, err
	}
	how.Env, how.Files = syscall.Environ(), append(how.Files, TetherFD, OrderFD, RulesFD)
	inNamespaces(how.Sys)
	serveMoves()
	return syscall.ForkExec(Self, []string{Name}, how)
}

// becomeConfined returns only if it fails. It restricts its own thread, which is the one that lives on in the command.
func becomeConfined(order Order) error {
	if err := giveWay(); err != nil {
		return err
	}
	if err := protectFiles(order.Writable); err != nil {
		return err
	}
	if err := mountScratch(order.ScratchOptions); err != nil {
		return err
	}
	if err := prctl(prCapAmbient, prCapAmbientClearAll); err != nil {
		return err
	}
	header := struct{ version, pid uint32 }{version: 0x20080522}
	var noCapabilities [6]uint32
	if _, _, errno := syscall.RawSyscall(syscall.SYS_CAPSET, uintptr(unsafe.Pointer(&header)), uintptr(unsafe.Pointer(&noCapabilities)), 0); errno != 0 {
		return errno
	}
	if err := prctl(prSetNoNewPrivs, 1); err != nil {
		return err
	}
	if _, _, errno := syscall.RawSyscall(sysLandlockRestrictSelf, RulesFD, 0, 0); errno != 0 {
		return errno
	}
	code := []byte(order.Filter)
	filter := syscall.SockFprog{Len: uint16(len(code) / syscall.SizeofSockFilter), Filter: (*syscall.SockFilter)(unsafe.Pointer(&code[0]))}
	if _, _, errno := syscall.RawSyscall(syscall.SYS_PRCTL, syscall.PR_SET_SECCOMP, seccompModeFilter, uintptr(unsafe.Pointer(&filter))); errno != 0 {
		return errno
	}
	if order.Path == "" {
		syscall.Exit(0)
	}
	return syscall.Exec(order.Path, order.Args, order.Env)
}

func prctl(option, setting uintptr) error {
	if _, _, errno := syscall.RawSyscall6(syscall.SYS_PRCTL, option, setting, 0, 0, 0, 0); errno != 0 {
		return errno
	}
	return nil
}

// reap collects the command and the orphans that the warden has adopted, until none is left.
func reap(command int, exited chan<- struct{}) {
	for {
		var status syscall.WaitStatus
		switch pid, err := syscall.Wait4(-1, &status, 0, nil); {
		case pid == command:
			report(TetherFD, int(status))
			close(exited)
			command = 0 // An orphan may get the same id.
		case err != nil && !errors.Is(err, syscall.EINTR):
			return
		}
	}
}

func readOrder() Order { return Decode(readAll(OrderFD)) }

// refuse says why the command could not start, and exits.
func refuse(err error) {
	errno := syscall.EINVAL
	errors.As(err, &errno)
	report(OrderFD, int(errno))
	syscall.Exit(1)
}

// report fails only if the host has died, which the tether shows too.
func report(fd, number int) {
	_ = syscall.Sendmsg(fd, appendNumber(nil, number), nil, nil, syscall.MSG_NOSIGNAL)
}

// read returns 0 at the end, and after an error.
func read(fd int, into []byte) int {
	for {
		if n, err := syscall.Read(fd, into); !errors.Is(err, syscall.EINTR) {
			return max(n, 0)
		}
	}
}

func readAll(fd int) (data []byte) {
	part := make([]byte, 4<<10)
	for n := read(fd, part); n > 0; n = read(fd, part) {
		data = append(data, part[:n]...)
	}
	return data
}

func drain(fd int) {
	part := make([]byte, 16<<10)
	for n := 1; n > 0; {
		n = read(fd, part)
	}
}
