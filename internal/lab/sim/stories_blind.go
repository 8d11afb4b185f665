package sim

import (
	"slices"
	"time"

	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/view"
	"github.com/hearthnet/bodyline/internal/lab/history"
)

const (
	loneServerStory = "lone-server-dies-at-night"
	readableStory   = "readable-remote-holder"
	conversionStory = "remote-holder-goes-blind"
)

var blindStories = append([]story{
	{"blind-chaos", 2, 2, func(w *world) { w.admitRemote(); w.chaos() }},
	{"blind-chaos-with-a-laptop", 3, 3, func(w *world) { w.addRemote(); w.chaos() }},
	{"blind-churn", 2, 2, func(w *world) { w.admitRemote(); w.churn() }},
	{"blind-relay-race", 2, 2, (*world).relayRace},
	{loneServerStory, 2, 2, (*world).loneServerDies},
	{"image-of-the-blind-holder", 2, 2, (*world).imageOfTheBlindHolder},
	{"image-from-before-a-blind-swap", 3, 3, (*world).imageFromBeforeASwap},
	{"farewell-to-the-blind-holder", 2, 2, func(w *world) { w.admitRemote(); w.cleanRebootsWhileAsleep() }},
	{readableStory, 3, 3, (*world).remoteHolder},
	{conversionStory, 2, 2, (*world).conversion},
}, sealedStories...)

// prepareForRemote is for the stories that have a remote holder.
func (w *world) prepareForRemote() {
	name := w.result.Story
	if !slices.ContainsFunc(slices.Concat(remoteStories, blindStories), func(s story) bool { return s.name == name }) {
		return
	}
	if name == "blind-chaos" || name == "blind-churn" { // A neighbour needs three hosts.
		w.crowd = 0
	}
	w.expectRemote()
	if name == readableStory || name == conversionStory {
		w.foundWithReadableRemote()
	}
	if name == loneServerStory { // so that a short night has two bases
		w.tuning.CheckpointBytes = 2 << 10
	}
}

// requireBlind ends a story in which the remote holder has become blind.
func (w *world) requireBlind() {
	for _, m := range filter(w.machines, func(m *machine) bool { return m.remote && !m.gone }) {
		if member := w.newest.MemberByKey(m.key); member != nil && member.Blind {
			if kinds := m.secretsKept(); kinds != nil {
				w.fail("the blind holder keeps %s", kinds[0])
			}
		}
	}
}

// relayRace has the two holders at home take turns, so that each starts with nothing but the blind holder's log.
func (w *world) relayRace() {
	remote := w.admitRemote()
	home := without(w.members(), remote)
	back := w.kill(home[0])
	for turn := range 5 {
		w.requireRecovery()
		w.wait(w.between(0, 3*time.Second))
		w.flurry()
		w.linger()
		next := pick(&w.timeline, w.kill, func(m *machine) heal { return w.split(m) })(home[1-turn%2])
		if w.oneIn(3) {
			w.kill(remote)()
		}
		back()
		back = next
	}
	back()
}

// loneServerDies saves through two bases while the laptop sleeps. The laptop then has only the blind holder.
func (w *world) loneServerDies() {
	server, laptop := w.machines[0], w.machines[1]
	laptop.battery = true
	w.kill(laptop)()
	// Values that waited for the laptop would make the state grow as fast as the log, and then no base is ever due.
	server.offers = slices.Compact(slices.Sorted(slices.Values(slices.Concat(server.offers, laptop.offers))))
	w.checker.Offers(server.name, server.offers...)
	w.command(record.Command{Update: &record.Update{Name: server.name, Offers: &server.offers}}, func(record.Result) {})
	remote := w.admitRemote()
	wake := w.sleep(laptop)
	w.requireRecovery()
	for _, key := range []string{backupKey, ""} {
		trimmed := remote.drive.trimmed
		if w.largeState { // The log never outgrows it, so only a change of readers makes a base due.
			settings := w.newest.Settings
			settings.BackupKey = key
			w.command(record.Command{Settings: &settings}, func(record.Result) {})
		}
		w.await("a base", 10*settleLimit, func() bool { return remote.drive.trimmed > trimmed })
	}
	w.flurry()
	revive := w.powerCut(server)
	wake()
	w.wait(20 * ms) // for the laptop to say that it is awake
	w.requireRecovery()
	w.await("the laptop's lead", history.RecoveryLimit, func() bool { return w.leader() == laptop })
	w.wait(history.RecoveryLimit)
	revive()
}

// imageOfTheBlindHolder turns its disk back after it has saved with one holder, and leaves it with the other.
func (w *world) imageOfTheBlindHolder() {
	remote := w.admitRemote()
	w.beStrict()
	home := shuffled(&w.timeline, without(w.members(), remote))
	back := w.kill(home[0])
	w.takeBackups()
	w.wait(history.RecoveryLimit)
	rejoin := w.split(home[1])
	if w.oneIn(2) {
		w.reimage(remote)()
	} else {
		defer w.clone(remote, perfectImage)()
		rejoin = all(rejoin, w.cutLink(remote, home[0]))
	}
	back()
	w.outlast(rejoin)
}

// imageFromBeforeASwap leaves an image of the server with the holder that has been dismissed since, and the blind one, which missed what followed.
func (w *world) imageFromBeforeASwap() {
	remote, heir := w.addRemote()
	w.beStrict()
	home := shuffled(&w.timeline, without(w.holders(), remote))
	server, dismissed := home[0], home[1]
	back := w.kill(dismissed)
	w.takeBackups()
	w.command(record.Command{Update: &record.Update{Name: heir.name, Sleeper: new(false)}}, func(record.Result) {})
	w.await("the swap", settleLimit, func() bool { return slices.Contains(w.holders(), heir) && len(w.newest.Needed().Outgoing) == 0 })
	on := w.powerCut(remote)
	w.wait(history.RecoveryLimit)
	rejoin := w.split(heir)
	w.reimage(server)()
	all(on, back)()
	w.outlast(rejoin)
}

// conversion upgrades a Body with a readable remote holder. That keeps its copy until nothing depends on it, and then keeps no secret.
func (w *world) conversion() {
	remote := w.admitRemote()
	home := without(w.members(), remote)
	requireReadable := func(although string) {
		if w.wait(2 * time.Second); w.newest.MemberByKey(remote.key).Blind {
			w.fail("the remote holder was made blind, although %s", although)
		}
	}
	for _, kind := range []string{"a value", "the program's text", "a token's hash", "a member's name"} {
		w.await("the checker to find "+kind+" on a readable holder", settleLimit, func() bool { return slices.Contains(remote.secretsKept(), kind) })
	}
	w.roll(nextRelease, w.members())
	w.await("the version rises", settleLimit, func() bool { return w.newest.Version == nextRelease })
	requireReadable("the household has no backup key")

	back := w.kill(pick(&w.timeline, home...))
	w.requireRecovery()
	w.await("a plan that has it away", settleLimit, func() bool { return len(w.newest.Plan.Away) > 0 })
	w.chores++
	w.command(record.Command{BackupSchedule: &view.BackupSchedule{Every: time.Hour, To: "/backups", Recipients: []string{backupKey}}}, func(record.Result) { w.chores-- })
	requireReadable("a holder at home is away")

	remote.suspect, remote.sound, w.harmed = true, nil, true
	back()
	w.await("the remote holder is blind", settleLimit, func() bool { return w.newest.MemberByKey(remote.key).Blind })
	w.linger()
	w.endure(w.between(0, 2*time.Second), pick(&w.timeline, w.kill, func(m *machine) heal { return w.powerCut(m) })(w.victim()))
	w.settle()
	// Until then, the promises would let it wait for the holder that is lost next.
	w.await("a rebooted holder to be cleared", history.RecoveryLimit, func() bool {
		return !slices.ContainsFunc(w.members(), func(m *machine) bool { return m.process.member.Status().Rebooted })
	})

	defer w.kill(pick(&w.timeline, home...))()
	w.requireRecovery()
}

// backupKey is a public key of age, whose private half nobody has kept.
const backupKey = "age1ql3z7hjy54pw3hyww5ayyfg7zqgvc7w3j2elw8zmrj2kg5sfn9aqmcac8p"
