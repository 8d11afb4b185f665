package fleet

import (
	"context"
	"testing"
	"time"

	"github.com/hearthnet/bodyline"
	"github.com/hearthnet/bodyline/internal/lab"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

// calmHousehold is one whose members all hold, at the start of a run.
func calmHousehold(t *testing.T) *household {
	l := newLayout(Config{Seed: 1, Bodies: 1, Processes: 25, Machines: 1, Scenarios: []Scenario{Calm}, Calm: time.Minute})
	h, err := newHousehold(&run{layout: l, digest: newDigest(l, Machine{})}, l.homes[0])
	if err != nil {
		t.Fatal(err)
	}
	h.holders = &bodyline.Status{Holders: h.names(h.members, 0)}
	h.run.origin.Store(int64(lab.Now()))
	return h
}

func TestOnlyAWaitAfterARebootExcusesAValueWithAMajorityUp(t *testing.T) {
	for _, class := range []string{undisturbed, noDevice} {
		for _, waits := range []bool{false, true} {
			h := calmHousehold(t)
			h.stages = []stage{{0, class}}
			if h.label(0); waits {
				h.beginWait(0)
			}
			h.judgeWait("in", 0, 40*time.Second)
			if stuck := h.checker.Summary().Violations > 0; stuck == waits {
				t.Errorf("%s, waiting %v: stuck is %v", class, waits, stuck)
			}
		}
	}
}

func TestAWaitAfterARebootIsSeenPastAnOldAnswerAndASplit(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	h := calmHousehold(t)
	h.outages = []outage{{site: h.members[0], how: severed, to: time.Minute}}
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	asked := 0
	h.mindReboot(ctx, 0, time.Minute, func(_ context.Context, s *site, _ time.Duration) (*bodyline.Status, error) {
		if s == h.members[0] {
			t.Error("the member that is cut off was asked")
		}
		if asked++; asked == 1 {
			return &bodyline.Status{Majority: true}, nil
		}
		cancel()
		return &bodyline.Status{Reason: "a rebooted, so the Body waits for b to rule out an old disk image"}, nil
	})
	if !h.waitedSince(0) {
		t.Error("the wait was not seen")
	}
}
