package sim

import (
	"slices"
	"time"

	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/version"
)

// A machine runs one of two releases: this build held to the version before its newest, or as it is.
const thisRelease, nextRelease = version.Newest - 1, version.Newest

// foundWithReadableRemote has a remote holder join as one did before version 6. It stays readable until the hosts are upgraded.
func (w *world) foundWithReadableRemote() { w.foundedOld, w.readableRemote = true, true }

// beginsOld reports whether a run founds its Body at the older version, and so goes through an upgrade.
func beginsOld(story string, seed uint64) bool {
	return story == "rolling-upgrade" || (story == "chaos" || story == "churn") && seed%4 < 2
}

// release is what is installed on a machine.
type release struct {
	installed version.Number
	// needs is the Body's version, once the host has found that too new.
	needs version.Number
	// allows is the highest version that the machine has ever said it could run, or that the owner has forgone it for.
	allows version.Number
}

func (m *machine) install(newest version.Number) {
	if newest != m.installed {
		m.trace(m.name, "installs version", newest)
		m.release = release{installed: newest, allows: max(m.allows, newest)}
	}
}

// drawRelease lets each start of a host in a mixed world be an upgrade, or a step back while the owner sees no raise.
func (m *machine) drawRelease() {
	switch {
	case !m.mixed:
	case m.needs != 0 || m.newest.Version == nextRelease || !m.oneIn(3):
		m.install(nextRelease)
	default:
		m.install(thisRelease)
	}
}

// checkVersion fails the run if a process works under a version that it lacks, or if the Body has risen too soon.
func (p *process) checkVersion() {
	v := p.member.View()
	if v.Version > p.installed && p.member.Status().Needs == 0 {
		p.fail("%s runs version %d, but takes part in a Body of version %d", p.name, p.installed, v.Version)
	}
	for _, member := range v.Members {
		// A clone shares its original's key, and speaks for the same member.
		if !slices.ContainsFunc(p.machines, func(m *machine) bool { return m.key == member.Key && m.allows >= v.Version }) {
			p.fail("the Body rose to version %d, which %s never had", v.Version, member.Name)
		}
	}
}

// roll replaces the release of each machine in turn, as an operator would.
func (w *world) roll(to version.Number, machines []*machine) {
	for _, m := range shuffled(&w.timeline, machines) {
		restart := pick(&w.timeline, (*world).handOver, (*world).kill)(w, m)
		w.await("the host stops", 5*time.Second, func() bool { return m.process == nil })
		m.install(to)
		restart()
		w.recover()
	}
}

// rollingUpgrade goes forward, back and forward again past a sleeper, and strikes as the version rises.
func (w *world) rollingUpgrade() {
	sleeper := pick(&w.timeline, w.members()...)
	awake := filter(w.members(), func(m *machine) bool { return m != sleeper })
	wake := pick(&w.timeline, (*world).kill, func(w *world, m *machine) heal { return w.pause(m, false) })(w, sleeper)
	for _, to := range []version.Number{nextRelease, thisRelease, nextRelease} {
		w.roll(to, awake)
	}
	sleeper.allows = nextRelease
	w.command(record.Command{Update: &record.Update{Name: sleeper.name, Forgone: nextRelease}}, func(record.Result) {})
	w.await("the sleeper is forgone", time.Minute, func() bool { return w.newest.MemberByKey(sleeper.key).Forgone != 0 })
	w.wait(w.between(0, 3*w.latency))
	mend := pick(&w.timeline, (*world).kill, func(w *world, m *machine) heal { return w.split(m) })(w, w.leader())
	w.hold()
	mend()
	w.await("the version rises", time.Minute, func() bool { return w.newest.Version == nextRelease })

	sleeper.shaky++
	wake()
	w.await("the sleeper says what it needs", time.Minute, func() bool {
		return sleeper.running() && sleeper.process.member.Status().Needs == nextRelease
	})
	w.wait(time.Second) // for the writes that were under way
	syncs, uses := sleeper.drive.syncs, sleeper.drive.uses
	if w.recover(); sleeper.drive.syncs != syncs || sleeper.drive.uses != uses {
		w.fail("%s is too old, but has used its disk", sleeper.name)
	}
	restart := w.kill(sleeper)
	sleeper.install(nextRelease)
	sleeper.shaky--
	restart()
	w.settle()
}
