package sim

import (
	"slices"
	"time"

	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/view"
	"github.com/hearthnet/bodyline/internal/lab/workload"
)

// mixtureStory draws together the features that other stories have one at a time, since many bugs need two.
// Its sizes are small enough for some seconds of values to cross them. It checks the copies on the disks (copies.go),
// the bounds on work (bounds.go), and a fan of outputs with all kinds of keep (fan.go).
const mixtureStory = "mixture"

// savePatience is how long a majority of sound holders may save nothing.
const savePatience = 20 * time.Second

// mixture is one run of that story.
type mixture struct {
	*fan
	// These are the features that the seed has drawn.
	edits, cramps, returns, remote bool
	// away is a holder that has missed the backlog, and comeBack ends that.
	away     *machine
	comeBack heal
	// chokes end before the Body is required to save.
	chokes []heal
	limit  int64
}

func (w *world) prepareMixture() {
	t := &w.timeline
	w.onDisplays, w.shared, w.light, w.withDevices = w.oneIn(2), w.oneIn(2), !w.oneIn(4), false
	w.tuning.CheckpointBytes, w.tuning.ChunkBytes = pick(t, 2<<10, 8<<10, 8<<10, 256<<10), pick(t, 512, 4<<10)
	w.tuning.WindowBytes, w.tuning.UnsavedBytes = pick(t, 1<<10, 4<<10, 16<<10), pick(t, 2<<10, 16<<10)
	if w.oneIn(3) {
		w.expectRemote()
		w.tuning.ChunkBytes = 16 << 10 // A base of some MB goes a chunk in each of its long round trips.
	}
}

func (w *world) playMixture() {
	if w.secrets == nil {
		for range w.random.IntN(3) {
			w.join(pick(&w.timeline, []string{"display"}, []string{"sensor"}), func() {})
		}
	} else {
		w.offerEverywhere()
	}
	w.settle()
	w.takeBackups()
	x := &mixture{fan: w.spreadFan(), edits: !w.oneIn(3), cramps: w.oneIn(2), returns: !w.oneIn(3), remote: w.secrets != nil}
	w.trace("the run", "has edits", x.edits, "cramps", x.cramps, "returns", x.returns, "remote", x.remote)
	if x.remote && w.oneIn(4) {
		x.seatRemote()
		w.settle()
	}
	defer w.guardCopies()()
	defer w.guardBounds(len(x.deployed.Components))()
	for range 1 + w.random.IntN(2) {
		x.round()
	}
	w.unload()
	x.finish()
}

// offerEverywhere lets any member retire with no heir.
func (w *world) offerEverywhere() {
	offers := slices.Concat([]string{view.Storage, "display", "sensor"}, workload.CustomCapabilities)
	for _, m := range w.members() {
		m.offers = offers
		w.checker.Offers(m.name, offers...)
		w.chores++
		w.command(record.Command{Update: &record.Update{Name: m.name, Offers: &offers}}, func(record.Result) { w.chores-- })
	}
}

// round piles values up, and lets the features meet that backlog in any order.
func (x *mixture) round() {
	var heals []heal
	if x.returns && len(x.holders()) >= 3 {
		x.away = x.follower()
		x.comeBack = x.goAway(x.away)
	}
	x.light(false)
	if x.oneIn(3) {
		heals = append(heals, x.darken())
	}
	if x.oneIn(2) {
		heals = append(heals, x.stallReaders())
	}
	heals = append(heals, x.stallSome())
	x.pileUpSlowly()
	for _, act := range shuffled(&x.timeline, x.acts()) {
		if !x.oneIn(4) {
			heals = append(heals, act())
			x.linger()
		}
	}
	if x.wait(x.between(0, 2*time.Second)); x.oneIn(3) {
		heals = append(heals, x.kill(x.leader()))
	}
	if all(x.chokes...)(); len(x.chokes) > 0 && !x.oneIn(3) {
		x.wait(chokeTime + ms)
	}
	x.chokes = nil
	x.requireSave()
	for _, h := range shuffled(&x.timeline, append(heals, x.bringBack)) {
		h()
		x.linger()
	}
	x.settle()
	x.excuse(noExcuse)
	x.takeBackups()
}

func (x *mixture) acts() []func() heal {
	lasting := func(act func()) func() heal {
		return func() heal { act(); return func() {} }
	}
	acts := []func() heal{
		lasting(func() { x.light(true) }),
		lasting(x.outlive),
		func() heal { return pick(&x.timeline, blows...)(x.world, x.victim()) },
	}
	if x.edits {
		acts = append(acts, lasting(x.edit), lasting(x.edit))
	}
	if x.cramps {
		acts = append(acts, x.cramp)
	}
	if x.away != nil {
		acts = append(acts, x.needBack, x.needBack)
	}
	if x.remote {
		acts = append(acts, lasting(x.seatRemote))
	}
	return acts
}

// outlive lets the backlog pass its keep while nothing looks at it.
func (x *mixture) outlive() {
	if x.oneIn(2) {
		x.keepsPins = true
		x.rest(longestKeep + time.Second)
		x.keepsPins = false
		return
	}
	var ons []heal
	for _, m := range x.members() {
		ons = append(ons, x.kill(m))
	}
	x.wait(longestKeep + time.Second)
	all(ons...)()
}

func (x *mixture) bringBack() {
	if x.away != nil {
		x.away = nil
		x.comeBack()
	}
}

// needBack has the holder that was away return just as commits need it. Bulk stops reaching it at some moment of that.
func (x *mixture) needBack() heal {
	back, others := x.away, without(x.holders(), x.leader(), x.away)
	if back == nil || len(others) == 0 {
		return func() {}
	}
	other := pick(&x.timeline, others...)
	on, epoch := x.goAway(other), x.newest.Plan.Epoch
	x.wait(x.between(0, 500*ms))
	x.bringBack()
	early := x.oneIn(2)
	if !early {
		x.watchFor(5*time.Second, func() bool {
			return back.running() && back.process.member.Status().LacksBytes > 0 || x.newest.Plan.Epoch > epoch+1
		})
	}
	// Nothing is promised about time while a copy is held back.
	rely := back.unreliable(x.review)
	x.review()
	x.chokes = append(x.chokes, x.impair(x.machines, []*machine{back}, choking), func() { x.after(chokeTime, rely) })
	if early { // Its copy has been offered, and is on its way.
		x.wait(chokeTime + x.between(0, time.Second))
	}
	if !x.remote || x.oneIn(4) {
		return on
	}
	on()
	x.replaceByRemote(other)
	x.watchFor(2*chokeTime, func() bool {
		return len(x.newest.Needed().Outgoing) == 0 && slices.ContainsFunc(x.holders(), func(m *machine) bool { return m.remote })
	})
	return x.kill(x.leader())
}

// cramp leaves little room on one disk, or under the owner's limit.
func (x *mixture) cramp() heal {
	if m := x.victim(); !x.oneIn(3) {
		return all(x.leaveRoom(m, pick(&x.timeline, -1, 200, 20<<10, 100<<10)), m.unreliable(func() {}), x.reviewAll)
	}
	x.excuse(atItsLimit)
	x.setLimit(pick[int64](&x.timeline, 16<<10, 256<<10, 1<<20))
	return func() { x.setLimit(0) }
}

// setLimit sees that the owner's limit comes to be the last that it was given, though a slow attempt may undo a later one.
func (x *mixture) setLimit(bytes int64) {
	x.limit = bytes
	x.chores++
	var set func()
	set = func() {
		if settings := x.newest.Settings; settings.LimitBytes != x.limit {
			settings.LimitBytes = x.limit
			x.command(record.Command{Settings: &settings}, func(record.Result) { x.after(50*ms, set) })
		} else {
			x.chores--
		}
	}
	set()
}

func (x *mixture) seatRemote() {
	if x.remote {
		x.replaceByRemote(pick(&x.timeline, without(x.members(), x.away, x.leader())...))
	}
}

// replaceByRemote adds a remote holder to a home of three. It takes the seat of one that becomes a laptop, or retires.
func (x *mixture) replaceByRemote(old *machine) {
	x.remote = false
	remote := x.joinRemote()
	if x.oneIn(3) {
		old.battery = true
		x.kill(old)()
		return
	}
	old.retiring = true
	x.review()
	x.chores++
	var retire func()
	retire = func() {
		if x.newest.MemberByKey(remote.key) == nil {
			x.after(20*ms, retire)
		} else {
			x.retire(old)
		}
	}
	retire()
}

// requireSave fails if the holders that the promises count on save nothing.
func (w *world) requireSave() {
	saved, since := false, w.now
	w.command(record.Command{Barrier: &struct{}{}}, func(record.Result) { saved = true })
	for !saved && len(w.reliable()) > 0 {
		if w.wait(100 * ms); w.now > since+savePatience {
			w.fail("leaderless: %v are a majority, and have saved nothing for %v", w.reliable(), savePatience)
		}
	}
}
