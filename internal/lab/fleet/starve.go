package fleet

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/hearthnet/bodyline"
	"github.com/hearthnet/bodyline/internal/lab/history"
)

const (
	// A starved process is stopped for about starvedStop at a time, and then runs for about starvedRun.
	starvedStop, starvedRun = 45 * time.Millisecond, 5 * time.Millisecond
	// A Body has starveTime to leave it, and is then watched for leftTime. It is asked where its work is every askEvery.
	starveTime, leftTime, askEvery = 10 * time.Second, 20 * time.Second, time.Second
)

// Starve classes a Body by what it could do without its starved members.
const (
	fed      = "with no starved member"
	mayLeave = "able to leave a starved member"
	mustStay = "needing a starved member"
)

// starve marks a tenth of each neighbourhood's processes. They store, so that they lead their share of Bodies.
func (l *layout) starve(random *rand.Rand, during phase) {
	l.famine = during
	for _, sites := range l.neighbourhoods {
		storing := slices.DeleteFunc(shuffled(random, sites), func(s *site) bool { return !s.stores() })
		for _, s := range storing[:max(len(sites)/10, 1)] {
			s.starved = true
		}
	}
}

func (h *home) starveClass() string {
	others := slices.DeleteFunc(slices.Clone(h.members), func(s *site) bool { return s.starved })
	switch starved := len(h.members) - len(others); {
	case starved == 0:
		return fed
	case starved > 1 || offering(others, "storage") == 0 || offering(others, "sensor") == 0 || offering(others, "display") == 0:
		return mustStay
	}
	return mayLeave
}

// watchFamine records what keeps the Body waiting for a starved member, and times its leaving.
func (h *household) watchFamine(ctx context.Context) {
	famine, digest, class := h.run.famine, h.run.digest, h.starveClass()
	if class == fed {
		return
	}
	// The last to be seen there decides, so that work which comes back is late.
	var left time.Duration
	var last string
	for at := famine.from + askEvery*time.Duration(h.number)/time.Duration(h.run.Bodies); at < famine.to && h.run.await(ctx, at) == nil; at += askEvery {
		status, err := h.askFed(ctx)
		if err != nil {
			continue // a host that does not answer claims nothing
		}
		if hold := h.starvedHold(status); hold != "" {
			left, last = at+askEvery-famine.from, hold
			digest.count(heldBy+figure(class+": "+hold), 1)
		}
	}
	if class != mayLeave || left == 0 {
		return
	}
	if digest.sampleTime(leaveTime, left); left > famine.to-famine.from-leftTime {
		h.checker.Report(history.Stuck, "after %v, a starved member still %s", (left - askEvery).Round(time.Second), last)
	}
}

// askFed asks a member that has time to answer, if there is one.
func (h *household) askFed(ctx context.Context) (*bodyline.Status, error) {
	return h.ask(ctx, h.members[max(slices.IndexFunc(h.members, func(s *site) bool { return !s.starved }), 0)], 0)
}

// starvedHold says what a starved member does for the Body, if anything.
func (h *household) starvedHold(status *bodyline.Status) string {
	starved := func(name string) bool {
		return slices.ContainsFunc(h.members, func(s *site) bool { return s.starved && h.name(s, 0) == name })
	}
	if starved(status.Leader) {
		return "leads"
	}
	for _, name := range status.Placement {
		if starved(name) {
			return "runs components"
		}
	}
	return ""
}
