package chaos

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/hearthnet/bodyline/internal/lab"
	"github.com/hearthnet/bodyline/internal/lab/hosts"
)

var everybody = []string{"*"}

// sever stops all traffic between each of the sides and the others.
func sever(sides ...[]*hosts.Member) (err error) {
	for i, side := range sides {
		others := names(slices.Concat(slices.Concat(sides[:i]...), slices.Concat(sides[i+1:]...)))
		for _, m := range side {
			err = errors.Join(err, m.Change(func(c *hosts.Conditions) { c.Cut, c.Deaf = others, others }))
		}
	}
	return err
}

func (e *episode) partition(sides ...[]*hosts.Member) error {
	for _, side := range sides {
		e.sides = append(e.sides, names(side))
	}
	e.say("split %v (the leader is %s, the holders %v)", e.sides, e.status.Leader, e.status.Holders)
	return e.apply(func() error { return sever(sides...) })
}

// split cuts the hosts in half, or now and then in three.
func (e *episode) split() error {
	all := e.shuffled()
	e.hold += e.between(0, 5*time.Second)
	if third := len(all) / 3; e.random.IntN(4) == 0 {
		return e.partition(all[:third], all[third:2*third], all[2*third:])
	}
	return e.partition(all[:len(all)/2], all[len(all)/2:])
}

// isolate leaves one host running alone, long enough for its components to move away and, after
// the healing, perhaps back.
func (e *episode) isolate() error {
	all := e.shuffled()
	return e.partition(all[:1], all[1:])
}

// oneWay leaves a host able only to hear, or only to speak. Either way it can save nothing.
func (e *episode) oneWay() error {
	all, deaf := e.shuffled(), e.random.IntN(2) == 0
	e.say("cut %s one way (deaf: %v; the leader is %s)", all[0].Name, deaf, e.status.Leader)
	e.sides = [][]string{names(all[:1]), names(all[1:])}
	return e.apply(func() error {
		return all[0].Change(func(c *hosts.Conditions) {
			if deaf {
				c.Deaf = everybody
			} else {
				c.Cut = everybody
			}
		})
	})
}

// oneLink cuts one direction between two hosts. A third passes their messages on, so every path must flow.
func (e *episode) oneLink() error {
	all := e.shuffled()
	e.say("cut from %s to %s (the leader is %s)", all[0].Name, all[1].Name, e.status.Leader)
	e.vigil.expect(lab.Now(), names(e.body.Members()))
	return all[0].Change(func(c *hosts.Conditions) { c.Cut = []string{all[1].Name} })
}

// bridge splits the hosts but for one holder, which reaches both sides. Every path must flow through it.
func (e *episode) bridge() error {
	bridge := e.holders()[0].Name
	rest := slices.DeleteFunc(e.shuffled(), func(m *hosts.Member) bool { return m.Name == bridge })
	left, right := rest[:len(rest)/2], rest[len(rest)/2:]
	e.say("split %v from %v, with %s as a bridge (the leader is %s)", names(left), names(right), bridge, e.status.Leader)
	e.vigil.expect(lab.Now(), names(e.body.Members()))
	return sever(left, right)
}

func (e *episode) flap() error {
	e.unsure, e.hold = true, e.hold+4*time.Second
	down, up := e.between(50*time.Millisecond, 1500*time.Millisecond), e.between(50*time.Millisecond, 1500*time.Millisecond)
	return e.lose("flap every "+down.String()+" and "+up.String()+" the links of", e.shuffled()[:1], func(m *hosts.Member) error {
		ctx, stop := context.WithCancel(e.ctx)
		done := make(chan error, 1)
		e.running.Go(func() {
			var err error
			for ctx.Err() == nil && err == nil {
				err = m.Change(func(c *hosts.Conditions) { c.Cut, c.Deaf = everybody, everybody })
				_ = lab.Sleep(ctx, down)
				err = errors.Join(err, m.Change(func(c *hosts.Conditions) { c.Cut, c.Deaf = nil, nil }))
				_ = lab.Sleep(ctx, up)
			}
			done <- err
		})
		e.undo = append(e.undo, func() error { stop(); return <-done })
		return nil
	})
}

// impair changes one of the members' conditions so that it may or may not go on working.
func (e *episode) impair(what string, members []*hosts.Member, change func(*hosts.Conditions)) error {
	e.unsure = true
	e.hold += 2 * time.Second
	return e.lose(what, members, func(m *hosts.Member) error { return m.Change(change) })
}

func (e *episode) smallPackets() error {
	return e.impair("pass only small packets from", e.shuffled()[:1], func(c *hosts.Conditions) { c.SmallPackets = everybody })
}
