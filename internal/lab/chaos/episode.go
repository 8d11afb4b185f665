package chaos

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/hearthnet/bodyline"
	"github.com/hearthnet/bodyline/internal/lab"
	"github.com/hearthnet/bodyline/internal/lab/history"
	"github.com/hearthnet/bodyline/internal/lab/hosts"
)

// episode is one round of faults. It knows what it has done to the hosts, and from that what
// the Body is bound to do: recover, or save nothing, or only stay safe.
type episode struct {
	*run
	random *rand.Rand
	began  time.Duration
	record Episode
	// status is of the whole Body, before the faults.
	status *bodyline.Status

	// out names the hosts that cannot be counted on, and sides the groups that cannot reach each other.
	out   []string
	sides [][]string
	// unsure is set once a host that is out may yet vote, or the holders may have changed.
	unsure bool
	hold   time.Duration
	undo   []func() error
	paused []pause
	// requests are what the owner has asked of the Body, and keeps asking until it is done.
	requests []func() error
}

// pause says since when a host has been stopped.
type pause struct {
	host  string
	since time.Duration
}

// takesEffect is ample time for a host to read new conditions.
const takesEffect = 500 * time.Millisecond

// combine returns the faults of an episode: first, and at times a second loss or a nuisance.
func (e *episode) combine(first fault, faults []fault) []fault {
	all := []fault{first}
	if e.Alone || first.class == whole {
		return all
	}
	for _, class := range []class{nuisance, loss} {
		others := slices.DeleteFunc(slices.Clone(faults), func(f fault) bool { return f.class != class || f.name == first.name })
		if e.random.IntN(3) == 0 && len(others) > 0 {
			all = append(all, others[e.random.IntN(len(others))])
		}
	}
	return all
}

func (e *episode) play(faults []fault) (err error) {
	if err := e.settle(); err != nil {
		return err
	}
	e.hold = e.between(200*time.Millisecond, 3*time.Second)
	if !e.Brief && e.random.IntN(5) == 0 {
		e.hold = e.between(9*time.Second, 14*time.Second) // about when an absent holder is swapped
	}
	for i, f := range faults {
		if i > 0 {
			e.wait(e.between(0, 500*time.Millisecond))
		}
		e.record.Faults = append(e.record.Faults, f.name)
		if err = f.inject(e); err != nil {
			err = fmt.Errorf("%s: %w", f.name, err)
			break
		}
	}
	e.wait(e.hold)
	e.awaitFlow()
	return errors.Join(err, e.heal())
}

// heal undoes every fault, and waits for the Body to be whole.
func (e *episode) heal() (err error) {
	e.say("heal")
	e.checker.Heal()
	for _, undo := range slices.Backward(e.undo) {
		err = errors.Join(err, undo())
	}
	e.noteCrashes()
	members := e.body.Members()
	for _, m := range members {
		err = errors.Join(err, m.Heal())
	}
	for _, i := range e.random.Perm(len(members)) {
		err = errors.Join(err, members[i].Revive(e.ctx))
	}
	for _, p := range e.paused {
		if e.Commands {
			e.doors.Paused(p.host, p.since, lab.Now())
		}
	}
	e.out, e.sides, e.undo, e.paused, e.unsure = nil, nil, nil, nil, false
	if err != nil {
		return err
	}
	e.vigil.expect(lab.Now(), names(members))
	e.awaitFlow()
	return e.settle()
}

// settle waits for the owner's requests, and then for the Body to be whole.
func (e *episode) settle() error {
	for ; len(e.requests) > 0; e.requests = e.requests[1:] {
		if err := e.requests[0](); err != nil {
			return err
		}
	}
	status, err := e.body.Settle(e.ctx)
	if err == nil {
		e.status = status
	}
	return err
}

// persist makes a request in the background, again and again until it succeeds.
func (e *episode) persist(what string, request func(context.Context) error) {
	const attemptLimit, limit = 10 * time.Second, 2 * time.Minute
	done := make(chan error, 1)
	e.running.Go(func() {
		var err error
		if !lab.Await(e.ctx, limit, func() bool {
			ctx, cancel := context.WithTimeout(e.ctx, attemptLimit)
			defer cancel()
			err = request(ctx)
			return err == nil
		}) {
			err = fmt.Errorf("%s: %w", what, err)
		}
		done <- err
	})
	e.requests = append(e.requests, func() error { return <-done })
}

func (e *episode) awaitFlow() { lab.Await(e.ctx, 2*history.RecoveryLimit, e.vigil.passed()) }

func (e *episode) say(format string, args ...any) { e.Log.Printf(format, args...) }

func (e *episode) wait(d time.Duration) { _ = lab.Sleep(e.ctx, d) } // the run notices a cancellation

func (e *episode) between(low, high time.Duration) time.Duration {
	return low + time.Duration(e.random.Int64N(int64(high-low)))
}

// shuffled returns the members that are not out, in random order, but half the time with the leader first.
func (e *episode) shuffled() []*hosts.Member {
	members := slices.DeleteFunc(e.body.Members(), func(m *hosts.Member) bool { return slices.Contains(e.out, m.Name) })
	e.random.Shuffle(len(members), func(i, j int) { members[i], members[j] = members[j], members[i] })
	leader := slices.Index(names(members), e.status.Leader)
	if e.random.IntN(2) == 0 && leader >= 0 {
		members[0], members[leader] = members[leader], members[0]
	}
	return members
}

func (e *episode) victim() *hosts.Member { return e.shuffled()[0] }

// holders is shuffled without those that do not vote.
func (e *episode) holders() []*hosts.Member {
	return slices.DeleteFunc(e.shuffled(), func(m *hosts.Member) bool { return !slices.Contains(e.status.Holders, m.Name) })
}

// minority returns one holder or more, but fewer than half.
func (e *episode) minority() []*hosts.Member {
	return e.holders()[:1+e.random.IntN((len(e.status.Holders)-1)/2)]
}

func (e *episode) hasMajority(side []string) bool {
	count := 0
	for _, holder := range e.status.Holders {
		if slices.Contains(side, holder) {
			count++
		}
	}
	return 2*count > len(e.status.Holders)
}

// without returns those of side that are neither out nor among others.
func (e *episode) without(side []string, others ...string) []string {
	return slices.DeleteFunc(slices.Clone(side), func(name string) bool {
		return slices.Contains(e.out, name) || slices.Contains(others, name)
	})
}

// lose does something to members, after which they cannot be counted on.
func (e *episode) lose(what string, members []*hosts.Member, harm func(*hosts.Member) error) (err error) {
	e.say("%s %v (the leader is %s, the holders %v)", what, names(members), e.status.Leader, e.status.Holders)
	e.out = append(e.out, names(members)...)
	return e.apply(func() error {
		for _, m := range members {
			err = errors.Join(err, harm(m))
		}
		return err
	})
}

// apply makes the change that out and sides already describe, and tells the checker what must follow.
func (e *episode) apply(change func() error) error {
	everyone, sides := names(e.body.Members()), e.sides
	if sides == nil {
		sides = [][]string{everyone}
	}
	ruling := slices.IndexFunc(sides, func(side []string) bool { return e.hasMajority(e.without(side)) })
	e.vigil.excuse()
	at := lab.Now()
	if err := change(); err != nil {
		return err
	}
	var stranded []string // nobody named stands for everybody
	if ruling >= 0 {
		e.vigil.expect(at, e.without(sides[ruling]))
		if stranded = e.without(everyone, sides[ruling]...); len(stranded) == 0 {
			return nil
		}
	} else if e.unsure {
		return nil
	}
	e.wait(takesEffect)
	e.checker.Cut(lab.Now(), stranded...)
	return nil
}
