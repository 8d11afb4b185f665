package sim

import (
	"testing"
	"time"

	"github.com/hearthnet/bodyline/internal/core/body"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/view"
	"github.com/hearthnet/bodyline/internal/lab/history"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

func TestAnImageOfALoneHolderWaitsForItsStandbyAndForksNothing(t *testing.T) {
	t.Parallel()
	early := story{"early-image", 2, 2, func(w *world) {
		founder := w.leader()
		w.takeBackups()
		w.join([]string{view.Storage}, func() {})
		w.await("three holders", settleLimit, func() bool { return w.settled() && len(w.newest.Holders.Voters) == 3 })
		mend := w.split(founder)
		w.reimage(founder)()
		w.endure(3*time.Second, mend)
	}}
	if result := runStory(Config{Seed: 2}, func(*world) story { return early }); result.Failure != "" {
		t.Error(result.Failure)
	}
}

// An image that waits for no standby sees just what an honest reboot does, so it cannot be kept from running alone.
func TestOnlyTheImageOfALoneHolderStopsWhenItMeetsTheBody(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	for name, c := range map[string]struct {
		hosts, storers int
		lax            bool
		// records is how many the image saves alone. With many, its history is the higher one.
		records int
	}{
		"one member":                 {hosts: 1, storers: 1},
		"one member, long alone":     {hosts: 1, storers: 1, records: 60},
		"a standby, not awaited":     {hosts: 2, storers: 2, lax: true},
		"a standby, long alone":      {hosts: 2, storers: 2, lax: true, records: 60},
		"a plain member":             {hosts: 2, storers: 1, lax: true},
		"a plain member, long alone": {hosts: 2, storers: 1, lax: true, records: 60},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			early := story{"early-image", c.hosts, c.storers, func(w *world) {
				w.choose(view.Settings{LaxRollCall: c.lax})
				w.meetEarlyImage(c.records)
			}}
			for seed := range uint64(5) {
				if result := runStory(Config{Seed: seed}, func(*world) story { return early }); result.Failure != "" {
					t.Errorf("seed %d: %s", seed, result.Failure)
				}
			}
		})
	}
}

func (w *world) meetEarlyImage(records int) {
	founder := w.leader()
	w.flurry()
	w.awaitPromise()
	w.takeBackups()
	for len(w.machines) < 3 {
		w.join([]string{view.Storage}, func() {})
	}
	w.await("three holders", settleLimit, func() bool { return w.settled() && len(w.newest.Holders.Voters) == 3 })
	w.wait(time.Second)
	others := without(w.machines, founder)

	w.outsidePromises = true
	mend := w.split(founder)
	w.reimage(founder)()
	w.wait(3 * time.Second)
	for range records {
		w.saveRecordOn(founder)
	}
	own := founder.process.member.View()
	mend()
	for range 2 { // all must still know it after a power cut
		w.wait(history.RecoveryLimit)
		for _, m := range w.machines {
			if s := m.process.member.Status(); s.Majority == (m == founder) || len(s.Strays) != 1 || !s.Strays[founder.name].Strayed {
				w.fail("%s says %q, and knows of the strays %v", m.name, s.Reason, s.Strays)
			}
		}
		w.saveRecordOn(others[0])
		all(w.blackOut(founder), w.kill(others[0]), w.kill(others[1]))()
	}
	if founder.stop(true); founder.salvage(own.Height) != own.Head {
		w.fail("the image has not kept its history")
	}
	w.check()
}

func (w *world) saveRecordOn(m *machine) {
	saved, p := false, m.process
	p.do(func() {
		settings := p.member.View().Settings
		p.member.Submit(record.Command{Settings: &settings}, func(_ record.Result, err *body.Error) { saved = err == nil })
	})
	if !w.watchFor(history.RecoveryLimit, func() bool { return saved }) {
		w.fail("%s saves nothing", m.name)
	}
}

func TestAHostIsToldOfItsRemovalAfterManyMore(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	forgotten := story{"forgotten-member", 4, 4, func(w *world) {
		m := w.follower()
		on := w.blackOut(m)
		for old := m; len(w.newest.Departed) <= view.MaxFormer; {
			heir := w.replace(old)
			w.await("the removal", 2*settleLimit, func() bool { return w.newest.MemberByKey(old.key) == nil })
			old = heir
		}
		on()
		w.await("the removed member to be told", settleLimit, func() bool { return m.gone })
	}}
	if result := runStory(Config{Seed: 1}, func(*world) story { return forgotten }); result.Failure != "" {
		t.Error(result.Failure)
	}
}
