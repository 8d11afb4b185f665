package chaos

import (
	"context"
	"fmt"
	"slices"
	"syscall"
	"time"

	"github.com/hearthnet/bodyline/internal/lab"
	"github.com/hearthnet/bodyline/internal/lab/hosts"
)

// class says how a fault may be combined.
type class int

const (
	whole    class = iota // has an episode to itself
	leading               // comes first, and others may follow
	loss                  // takes one host away for a while, and may follow another fault
	nuisance              // takes nothing away, and may follow another fault
)

type fault struct {
	name   string
	class  class
	inject func(*episode) error
}

var catalogue = []fault{
	{"kill", loss, (*episode).kill},
	{"pause", loss, (*episode).pause},
	{"term", loss, (*episode).term},
	{"long-pause", leading, (*episode).longPause},
	{"second-loss", whole, (*episode).secondLoss},
	{"kill-majority", whole, (*episode).killMajority},
	{"kill-all", whole, (*episode).killAll},
	{"power-cut", leading, (*episode).powerCut},
	{"power-cut-all", whole, (*episode).powerCutAll},

	{"split", leading, (*episode).split},
	{"isolate", leading, (*episode).isolate},
	{"one-way", leading, (*episode).oneWay},
	{"one-link", whole, (*episode).oneLink},
	{"bridge", whole, (*episode).bridge},
	{"flap", leading, (*episode).flap},
	{"small-packets", leading, (*episode).smallPackets},

	{"empty-disk", leading, (*episode).emptyDisk},
	{"old-disk", leading, (*episode).oldDisk},
	{"stale-majority", whole, (*episode).staleMajority},
	{"cloned-disk", leading, (*episode).clonedDisk},
	{"flipped-bits", leading, (*episode).flippedBits},
	{"full-disk", leading, (*episode).fullDisk},
	{"stalled-disk", leading, (*episode).stalledDisk},

	{"clock-jump", nuisance, (*episode).clockJump},
	{"stalled-reader", nuisance, (*episode).stalledReader},
	{"reconnecting-reader", nuisance, (*episode).reconnectingReader},
	{"deploy", nuisance, (*episode).deploy},

	{"replace", whole, (*episode).replaceOne},
	{"replace-all", whole, (*episode).replaceAll},
	{"split-replace", whole, (*episode).splitDuringReplace},
	{"intruders", whole, (*episode).intruders},
}

// SoakFaults are a household's: a host sleeps, crashes or is replaced.
var SoakFaults = []string{"pause", "term", "kill", "power-cut", "replace"}

// Faults lists the names of all faults.
func Faults() []string {
	all := make([]string, len(catalogue))
	for i, f := range catalogue {
		all[i] = f.name
	}
	return all
}

// CheckFaults says if any name is not a fault's.
func CheckFaults(names []string) error {
	_, err := named(names)
	return err
}

func named(names []string) (faults []fault, err error) {
	if len(names) == 0 {
		return catalogue, nil
	}
	for _, name := range names {
		i := slices.Index(Faults(), name)
		if i < 0 {
			return nil, fmt.Errorf("unknown fault %q: the faults are %v", name, Faults())
		}
		faults = append(faults, catalogue[i])
	}
	return faults, nil
}

func kill(m *hosts.Member) error { m.Kill(); return nil }

func reboot(m *hosts.Member) error { return m.Reboot() }

func signal(s syscall.Signal) func(*hosts.Member) error {
	return func(m *hosts.Member) error { m.Signal(s); return nil }
}

func (e *episode) kill() error { return e.lose("kill", e.shuffled()[:1], kill) }

func (e *episode) pause() error {
	return e.lose("pause", e.shuffled()[:1], func(m *hosts.Member) error {
		m.Signal(syscall.SIGSTOP)
		e.paused = append(e.paused, pause{m.Name, lab.Now()})
		return nil
	})
}

func (e *episode) term() error {
	e.unsure = true
	return e.lose("SIGTERM", e.shuffled()[:1], signal(syscall.SIGTERM))
}

func (e *episode) longPause() error {
	e.hold = 40 * time.Second
	return e.pause()
}

// secondLoss takes another host away while the first loss is being dealt with.
func (e *episode) secondLoss() error {
	ways := []func() error{e.kill, e.pause}
	if err := ways[e.random.IntN(2)](); err != nil {
		return err
	}
	e.wait(e.between(0, time.Second) >> e.random.IntN(6))
	return ways[e.random.IntN(2)]()
}

func (e *episode) killMajority() error {
	e.hold += e.between(0, 5*time.Second)
	return e.lose("kill", e.holders()[:len(e.status.Holders)/2+1], kill)
}

// atOnce signals all the members before harming any, so that none sees the others go.
func atOnce(members []*hosts.Member, harm func(*hosts.Member) error) func(*hosts.Member) error {
	return func(m *hosts.Member) error {
		for _, each := range members {
			each.Signal(syscall.SIGKILL)
		}
		return harm(m)
	}
}

func (e *episode) killAll() error {
	all := e.shuffled()
	return e.lose("kill", all, atOnce(all, kill))
}

func (e *episode) powerCut() error {
	some := e.minority()
	return e.lose("cut the power of", some, atOnce(some, reboot))
}

func (e *episode) powerCutAll() error {
	all := e.shuffled()
	return e.lose("cut the power of", all, atOnce(all, reboot))
}

func (e *episode) clockJump() error {
	const year = 365 * 24 * time.Hour
	offsets := []time.Duration{-55 * year, -time.Hour, -10 * time.Second, 10 * time.Second, time.Hour, 20 * year}
	m, offset := e.victim(), offsets[e.random.IntN(len(offsets))]
	e.say("move the clock of %s by %v", m.Name, offset)
	return m.Change(func(c *hosts.Conditions) { c.ClockOffset = offset.String() })
}

func (e *episode) stalledReader() error {
	r := e.readers[e.random.IntN(len(e.readers))]
	e.say("stall the reader of %s", r.output)
	e.checker.Stalled(r.output, true)
	r.stalled.Store(true)
	e.undo = append(e.undo, func() error {
		r.stalled.Store(false)
		e.checker.Stalled(r.output, false)
		return nil
	})
	return nil
}

func (e *episode) reconnectingReader() error {
	e.say("reconnect every reader")
	for _, r := range e.readers {
		if hangUp := r.hangUp.Load(); hangUp != nil {
			(*hangUp)()
		}
	}
	return nil
}

// deploy goes on in the background, through whatever else happens, and must succeed in the end.
func (e *episode) deploy() error {
	e.revision++
	e.say("deploy revision %d", e.revision)
	source := e.program.Revised(e.revision) + e.additions()
	e.persist("deploying", func(ctx context.Context) error { return hosts.Deploy(ctx, e.entrance(), source) })
	return nil
}
