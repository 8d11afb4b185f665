package sim

import (
	"slices"
	"time"

	"github.com/hearthnet/bodyline/internal/lab/history"
)

// maker makes a fault, on m if it needs a victim.
type maker func(w *world, m *machine) heal

// blows are the faults that a change of holders has most to fear from.
var blows = []maker{
	(*world).kill,
	(*world).slowDisk,
	(*world).emptyDisk,
	func(w *world, m *machine) heal { return w.powerCut(m) },
	func(w *world, m *machine) heal { return w.split(m) },
	func(w *world, _ *machine) heal { return w.powerCut(w.members()...) },
}

// makers holds a way to make each fault that may be combined with any other.
var makers = append([]maker{
	(*world).kill,
	(*world).handOver,
	(*world).bridge,
	(*world).flap,
	(*world).smallPackets,
	(*world).jumpClock,
	(*world).stallDisk,
	(*world).fillDisk,
	(*world).copyBack,
	(*world).rollBack,
	(*world).flipBits,
	(*world).withdraw,
	func(w *world, _ *machine) heal { return w.flood() },
	func(w *world, m *machine) heal { return w.clone(m, copiedFiles) },
	func(w *world, m *machine) heal { return w.pause(m, false) },
	func(w *world, m *machine) heal { return w.pause(m, true) },
	func(w *world, m *machine) heal { return w.oneWayCut(m, w.oneIn(2)) },
	func(w *world, _ *machine) heal { return w.evenSplit() },
	func(w *world, _ *machine) heal { return w.badWiFi() },
	func(w *world, _ *machine) heal { return w.replay() },
	func(w *world, _ *machine) heal { return w.stallReader() },
	func(w *world, _ *machine) heal { w.deploy(); return w.bring("deploy", func() {}) },
	func(w *world, m *machine) heal {
		if w.chores == 0 && len(filter(w.machines, func(m *machine) bool { return m.retiring && !m.gone })) == 0 {
			w.replace(m)
			return w.bring("replacement", func() {}, m)
		}
		return w.kill(m)
	},
}, blows...)

// chaos plays rounds of overlapping faults. Each run uses only some kinds, since a mix of
// everything rarely repeats any one thing often enough to reach what lies behind it.
func (w *world) chaos() {
	w.mixed = w.foundedOld
	repertoire := shuffled(&w.timeline, makers)[:2+w.random.IntN(10)]
	repertoire = append(repertoire, w.moreFaults...)
	for range 2 + w.random.IntN(4) {
		var heals []heal
		for range 1 + w.random.IntN(3) {
			if w.oneIn(2) {
				w.flurry()
			}
			heals = append(heals, pick(&w.timeline, repertoire...)(w, w.victim()))
			w.linger()
		}
		w.hold()
		for _, h := range shuffled(&w.timeline, heals) {
			h()
			w.linger()
		}
		if w.oneIn(3) {
			w.takeBackups()
		}
		if w.oneIn(2) {
			w.recover()
		}
		if w.harmed && w.oneIn(2) {
			w.settle()
		}
	}
}

// churn replaces members, and strikes at some record of each change of holders.
func (w *world) churn() {
	w.mixed = w.foundedOld
	for range 3 {
		w.replace(w.victim())
		var heals []heal
		for range 1 + w.random.IntN(3) {
			height := w.newest.Height + uint64(w.random.IntN(8))
			w.watchFor(time.Second, func() bool { return w.newest.Height > height })
			w.wait(w.between(0, 3*w.latency))
			victim := pick(&w.timeline, w.victim(), pick(&w.timeline, filter(w.machines, func(m *machine) bool { return !m.gone })...))
			h := pick(&w.timeline, blows...)(w, victim)
			if heals = append(heals, h); w.oneIn(2) {
				h()
				heals = heals[:len(heals)-1]
			}
		}
		w.hold()
		all(heals...)()
		w.recover()
		w.settle()
		w.takeBackups()
	}
}

// victim favours the machines whose loss matters most.
func (w *world) victim() *machine {
	if leader := w.leader(); w.oneIn(3) && !leader.retiring {
		return leader
	}
	if w.oneIn(3) && slices.Contains(w.members(), w.busy) {
		return w.busy
	}
	return pick(&w.timeline, w.members()...)
}

func (w *world) stir(m *machine) { w.busy, w.stirs = m, w.stirs+1 }

// linger waits a moment, often until just when the Body is reacting to the last change.
func (w *world) linger() {
	switch height, stirs := w.newest.Height, w.stirs+w.random.IntN(3); w.random.IntN(5) {
	case 0:
		w.wait(w.between(0, 30*ms))
	case 1:
		w.wait(w.between(0, 800*ms))
	case 2:
		w.watchFor(time.Second, func() bool { return w.newest.Height > height })
	case 3:
		w.watchFor(time.Second, func() bool { return w.stirs > stirs })
		w.wait(w.between(0, 10*ms))
	}
}

// hold keeps the faults in force: briefly, until the Body has recovered, until a side without a
// majority must know it, or until holders are swapped.
func (w *world) hold() {
	switch w.random.IntN(10) {
	case 0, 1, 2:
		w.wait(w.between(0, time.Second))
	case 3:
		w.wait(history.RecoveryLimit + time.Second)
	case 4:
		w.watchFor(13*time.Second, w.joint)
	default:
		w.recover()
	}
}

func (w *world) joint() bool { return len(w.newest.Holders.Outgoing) > 0 }
