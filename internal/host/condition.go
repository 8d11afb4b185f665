package host

import (
	"context"
	"maps"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/hearthnet/bodyline/internal/core/body"
	"github.com/hearthnet/bodyline/internal/core/credit"
	"github.com/hearthnet/bodyline/internal/core/lag"
	"github.com/hearthnet/bodyline/internal/core/msg"
	"github.com/hearthnet/bodyline/internal/core/view"
	"github.com/hearthnet/bodyline/internal/host/hardware"
	"github.com/hearthnet/bodyline/internal/host/hostdir"
)

const surveyEvery = 2 * time.Second

// surroundings is the part of a body.Condition that is the same for all of a host's members.
type surroundings struct {
	addrs []string
	space
	hunger   lag.Hunger
	shared   bool
	crowded  bool
	calendar msg.Calendar
}

func (h *Host) survey() *surroundings {
	return &surroundings{addrs: h.identity.settings.advertised(interfaceAddrs), space: h.storage.space(), calendar: hardware.Calendar()}
}

// watchSurroundings looks at everything now and then, and at the disk whenever a loop asks.
func (h *Host) watchSurroundings() {
	tick := time.NewTicker(surveyEvery)
	defer tick.Stop()
	var hunger hunger
	for {
		old := h.surroundings.Load()
		found := &surroundings{addrs: old.addrs, hunger: old.hunger, calendar: old.calendar}
		var measured chan struct{}
		stale := true
		select {
		case <-h.ctx.Done():
			return
		case measured = <-h.remeasure:
			found.space = h.storage.space()
		case <-h.budget.look:
			found.space, stale = h.storage.space(), h.budget.stale.Swap(false)
		case <-tick.C:
			h.storage.tend()
			found = h.survey()
			found.hunger = hunger.review(h.loop.Worked(), processCPU())
		}
		found.shared, found.crowded = h.crowded(found.hunger)
		// One thread costs latency. So it is for a host that rests anyway, or when cores are short and longer waves can save no more.
		h.loop.SetCrowded(found.shared && h.mayRest() || found.hunger != lag.Fed && h.holdsLongest())
		// The reason may name a number of free bytes, whose every change is not worth a replan.
		changed := !slices.Equal(old.addrs, found.addrs) || (old.noRoom == "") != (found.noRoom == "") || old.diskRoom != found.diskRoom ||
			old.diskFree != found.diskFree || old.of != found.of || old.calendar != found.calendar ||
			old.hunger != found.hunger || old.shared != found.shared || old.crowded != found.crowded
		if changed {
			h.surroundings.Store(found)
		} else if !stale {
			continue
		}
		lives := h.lives()
		if measured != nil {
			close(measured)
		}
		h.budget.count(lives)
		for _, l := range lives {
			if l.body.reshare() || changed {
				l.post(l.declare)
			}
		}
	}
}

// measureDisk returns once a Member that starts would be told of the room that there is now.
func (h *Host) measureDisk() {
	measured := make(chan struct{})
	select {
	case h.remeasure <- measured:
		<-measured
	case <-h.ctx.Done():
	}
}

// lives returns the Lives that are starting or running, and perhaps some that are over.
func (h *Host) lives() []*MemberRun {
	var lives []*MemberRun
	for _, b := range h.unsortedBodies() {
		if l := b.memberRun.Load(); l != nil {
			lives = append(lives, l)
		}
	}
	return lives
}

// declare tells the Member what its host can do at present.
func (l *MemberRun) declare() {
	h := l.body.host
	found := *h.surroundings.Load()
	if l.mount != nil && found.of != l.mount { // The store has failed or returned since the survey.
		found.space = l.mount.first
	}
	portion, unable := l.body.portion(), map[string]string{}
	maps.Copy(unable, portion.unable)
	maps.Copy(unable, l.unable)
	condition := body.Condition{
		Addrs: h.identity.settings.orLastKnown(found.addrs, l.member.View().MemberByKey(h.Key())), Extra: h.options.Registry.Offers(), Capacity: h.options.Capacity,
		Unable: unable, Leaving: l.leaving, Sleeping: l.leaving && h.sleeping.Load(), Battery: h.portable, Declines: l.body.declines(), Full: found.noRoom != "", Withdrawn: l.forbidden(),
		DiskShare: l.body.Allowance().DiskBytes, DiskRoom: found.diskRoom, DiskFree: found.diskFree, Spent: credit.Spent(found.diskFree),
		Memory: portion.memory, CallBytes: l.body.callBytes(), Hunger: found.hunger, Calendar: hardware.Calendar(), Withholds: !l.body.Allowance().Offers(view.Storage),
	}
	condition.Allowed, condition.TimerBytes, condition.Draw = l.allowed(), l.body.besideModules(), &l.draw
	condition.Shared, condition.Crowded, condition.Ceiling = found.shared, found.crowded, h.ceiling()
	condition.Outside, condition.Noticed, condition.MQTT = l.outside, l.noticed, l.body.servesMQTT.Load()
	switch {
	case l.mount == nil:
		condition.Full = false
	case l.mount.store == nil:
		condition.Withdrawn[view.Storage] = l.mount.reason
	case found.noRoom != "":
		condition.Withdrawn[view.Storage] = found.noRoom
	}
	l.member.SetCondition(condition)
}

// drainLimit bounds the wait for sources and effects to finish what they have begun.
const drainLimit = time.Second

// Portable reports whether the machine is a laptop or a phone, which its Bodies take for a sleeper from the start.
func (h *Host) Portable() bool { return h.portable }

// KnowsWhetherItSleeps reports whether the host in dir would see a battery, or has its owner's word.
func KnowsWhetherItSleeps(dir string) bool {
	settings, _ := hostdir.ReadSettings(filepath.Join(dir, hostdir.IdentityFolder))
	l, _ := newLab(&Host{})
	return settings.Sleeps != nil || hardware.Portable(l.machineDir())
}

// Sleep is Leave for a machine that is about to suspend. Its Bodies then count it as a sleeper.
func (h *Host) Sleep(ctx context.Context) {
	h.sleeping.Store(true)
	h.Leave(ctx)
}

// Leave hands leadership and work to other members. It returns when that is
// done, wherever anyone is there to take over, or when ctx ends.
func (h *Host) Leave(ctx context.Context) {
	h.leaving.Store(true)
	var leaves sync.WaitGroup
	for _, l := range h.lives() {
		leaves.Go(func() { l.leave(ctx) })
	}
	leaves.Wait()
}

func (l *MemberRun) leave(ctx context.Context) {
	drained := make(chan struct{})
	l.Do(func(*body.Member) { l.edges.Drain(sync.OnceFunc(func() { close(drained) })) })
	began := time.Now()
	for gone := false; !gone; {
		err := l.Call(ctx, func(m *body.Member) {
			wanted, status := l.body.host.leaving.Load(), m.Status()
			stranded := status.Idle && !status.Majority // no drain can finish
			if wanted && !l.leaving && (isClosed(drained) || stranded || time.Since(began) > drainLimit) {
				l.leaving = true
				l.declare()
			}
			gone = !wanted || l.leaving && status.Idle && (stranded || !l.edges.OwesReport())
		})
		if err != nil || !gone && within(ctx.Done(), 5*time.Millisecond) {
			return
		}
	}
}

// Resume undoes Leave and Sleep.
func (h *Host) Resume() {
	h.sleeping.Store(false)
	h.leaving.Store(false)
	for _, l := range h.lives() {
		l.Do(func(*body.Member) {
			l.leaving = false
			l.declare()
			l.edges.Resume()
		})
	}
}
