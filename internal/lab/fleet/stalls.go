package fleet

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/hearthnet/bodyline"
	"github.com/hearthnet/bodyline/internal/lab"
	"github.com/hearthnet/bodyline/internal/lab/history"
	"github.com/hearthnet/bodyline/internal/lab/stalls"
)

const (
	// A Body is looked into at most looksEach times and once at the end, and a Body or a process only every lookGap.
	looksEach, lookGap = 6, 10 * time.Second
	// patrolEvery is also the time in which a machine looks into one Body for each of its cores.
	patrolEvery = time.Second
)

// patrol keeps the statuses and stacks of this machine's Bodies when they are in trouble. A process's stacks stay on
// its own machine, which the others ask by a datagram with its number. See journal/stall-records.md.
type patrol struct {
	run  *run
	file *stalls.File
	// socket is nil on a lone machine.
	socket *net.UDPConn
	turns  chan struct{}
	tasks  sync.WaitGroup

	mutex sync.Mutex
	// isOver keeps tasks from being added while they are awaited.
	isOver    bool
	cases     map[*household]*stallCase
	stackedAt map[*process]time.Duration
}

// stallCase is what a patrol knows of one Body.
type stallCase struct {
	looks int
	// nextLook is far off while a look waits for its turn.
	nextLook time.Duration
	// violations have been looked into, and refused were refused before its last delivery.
	violations, refused int64
	// stuckSince is 0 unless it is stuck.
	stuckSince time.Duration
}

func newPatrol(ctx context.Context, r *run) (_ *patrol, err error) {
	p := &patrol{run: r, file: stalls.At(r.Stalls), turns: make(chan struct{}, runtime.NumCPU()), cases: map[*household]*stallCase{}, stackedAt: map[*process]time.Duration{}}
	for _, h := range r.households {
		p.cases[h] = new(stallCase)
	}
	if r.Machines > 1 {
		if p.socket, err = net.ListenUDP("udp", net.UDPAddrFromAddrPort(r.patrolAddr(r.Position))); err != nil {
			return nil, fmt.Errorf("a machine needs the port after those of its processes: %w", err)
		}
		go p.listen(ctx)
	}
	return p, nil
}

func (r *run) patrolAddr(machine int) netip.AddrPort {
	first := r.Addrs[machine]
	return netip.AddrPortFrom(first.Addr(), first.Port()+uint16(count(r.sites, func(s *site) bool { return s.machine == machine })))
}

func (p *patrol) listen(ctx context.Context) {
	for packet := make([]byte, 2); ; {
		n, err := p.socket.Read(packet)
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if n == len(packet) {
			p.stack(ctx, int(binary.BigEndian.Uint16(packet)))
		}
	}
}

// walk finds the Bodies that have a new violation, or have long owed or refused values and delivered none although they could.
func (p *patrol) walk(ctx context.Context) {
	for lab.Sleep(ctx, patrolEvery) == nil {
		now := p.run.now()
		for h, c := range p.cases { // The fields that it uses are its own.
			summary := h.checker.Summary()
			if summary.Violations > c.violations && p.suspect(ctx, h, summary.First[len(summary.First)-1].Detail) {
				c.violations = summary.Violations
			}
			switch {
			case now-time.Duration(h.movedAt.Load()) <= patrolEvery || summary.Refused == c.refused && !h.owed() || !h.canDeliver(now):
				c.stuckSince, c.refused = 0, summary.Refused
			case c.stuckSince == 0:
				c.stuckSince = now
			case now-c.stuckSince >= history.RecoveryLimit-patrolEvery:
				p.suspect(ctx, h, fmt.Sprint("it has owed or refused values and delivered none since ", c.stuckSince.Round(slot)))
			}
		}
	}
}

// canDeliver goes by the schedule, and by the holders that were last seen.
func (h *household) canDeliver(at time.Duration) bool {
	live := h.majority(at, h.away(at, at))
	return offering(live, "sensor") > 0 && offering(live, "display") > 0 && !h.wait.under.Load()
}

// suspectAt has a Body looked into at a time, unless it is called off.
func (p *patrol) suspectAt(ctx context.Context, h *household, at time.Duration, reason string) (callOff func() bool) {
	return time.AfterFunc(at-p.run.now(), func() {
		if !h.wait.under.Load() {
			p.suspect(ctx, h, reason)
		}
	}).Stop
}

// suspect has a Body looked into as soon as it is its turn, and reports false if it has had its share.
func (p *patrol) suspect(ctx context.Context, h *household, reason string) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	c, noticed := p.cases[h], p.run.now()
	if p.isOver || c.looks == looksEach || noticed < c.nextLook {
		return false
	}
	c.looks, c.nextLook = c.looks+1, p.run.end()+p.run.Closing
	p.tasks.Go(func() {
		select {
		case p.turns <- struct{}{}:
		case <-ctx.Done():
			return
		}
		time.AfterFunc(patrolEvery, func() { <-p.turns })
		p.mutex.Lock()
		c.nextLook = p.run.now() + lookGap
		p.mutex.Unlock()
		p.look(ctx, h, fmt.Sprintf("at %v: %s", noticed.Round(slot), reason))
	})
	return true
}

// lookAtTheEnd looks into each Body whose verdict has a violation, for as long as other machines keep their hosts running.
func (p *patrol) lookAtTheEnd(ctx context.Context) {
	began := p.run.now()
	_ = each(p.run.households, func(h *household) error {
		if summary := h.checker.Summary(); summary.Violations > 0 && p.run.now() < began+askLimit {
			p.look(ctx, h, "at the end: "+summary.First[0].Detail)
		}
		return nil
	})
}

// look keeps what each member of a Body says, and has their processes' stacks kept.
func (p *patrol) look(ctx context.Context, h *household, reason string) {
	if p.file.IsFull() {
		return
	}
	now, hosts := p.run.now(), make([]string, len(h.members))
	away := h.away(now, now)
	for i, s := range h.members {
		hosts[i] = fmt.Sprint("h", s.number)
		switch {
		case slices.Contains(away, s):
		case s.machine == p.run.Position:
			p.stack(ctx, s.number)
		default: // A datagram that is lost costs only these stacks.
			_, _ = p.socket.WriteToUDPAddrPort(binary.BigEndian.AppendUint16(nil, uint16(s.number)), p.run.patrolAddr(s.machine))
		}
	}
	p.file.AddStatuses(fmt.Sprintf("%d (%.12s)", h.number, h.id), reason, hosts, func(i int) (*bodyline.Status, error) {
		if slices.Contains(away, h.members[i]) {
			return nil, errors.New("the lab has it away")
		}
		return h.glance(ctx, h.members[i], now)
	})
}

// stack keeps the stacks of one of this machine's processes, unless it has lately done so.
func (p *patrol) stack(ctx context.Context, number int) {
	i := slices.IndexFunc(p.run.processes, func(process *process) bool { return process.number == number })
	if i < 0 || p.file.IsFull() {
		return
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	process, now := p.run.processes[i], p.run.now()
	if last, ever := p.stackedAt[process]; p.isOver || ever && now < last+lookGap {
		return
	}
	p.stackedAt[process] = now
	p.tasks.Go(func() {
		p.file.AddStacks(ctx, fmt.Sprint("h", number), process.dir, func() { process.signal(stalls.Signal) })
	})
}

// close waits for the looks that are under way.
func (p *patrol) close() {
	p.mutex.Lock()
	p.isOver = true
	p.mutex.Unlock()
	if p.tasks.Wait(); p.socket != nil {
		p.socket.Close()
	}
	p.file.Close(p.run.Log.Printf)
}
