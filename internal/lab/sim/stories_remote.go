package sim

import (
	"slices"
	"time"

	"github.com/hearthnet/bodyline/internal/core/blind"
	"github.com/hearthnet/bodyline/internal/core/body"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/view"
	"github.com/hearthnet/bodyline/internal/lab/history"
)

var remoteStories = []story{
	{"remote-holder", 3, 3, (*world).remoteHolder},
	{"thin-uplink", 3, 3, (*world).thinUplink},
	{"nights-with-a-remote-holder", 3, 3, func(w *world) { w.addRemote(); w.nights() }},
}

// addRemote makes a laptop of one of three holders, and has a remote holder take its seat.
func (w *world) addRemote() (remote, laptop *machine) {
	laptop = pick(&w.timeline, w.holders()...)
	laptop.battery = true
	w.kill(laptop)()
	return w.admitRemote(), laptop
}

// joinRemote needs a world that expects it.
func (w *world) joinRemote() *machine {
	w.plantSecrets()
	remote := w.newMachine([]string{view.Storage})
	remote.remote, remote.distance = true, w.between(5*ms, 25*ms)
	w.admit(remote, func() {
		remote.view = blind.ViewFor(remote.view, remote.key, w.random.Uint64) // as its inviter's host does
		remote.joinedBlind = remote.view.Outlined
	})
	return remote
}

// admitRemote adds a remote holder to a home that has two hosts which stay on, at most.
func (w *world) admitRemote() (remote *machine) {
	remote = w.joinRemote()
	w.recover()
	w.settle()
	if !slices.Contains(w.holders(), remote) {
		w.fail("the remote holder has no seat")
	}
	if remote.joinedBlind == w.readableRemote {
		w.fail("at version %d, the remote holder has joined with Blind %v", w.newest.Version, remote.joinedBlind)
	}
	p := remote.process
	p.do(func() {
		p.member.Submit(record.Command{Label: map[string]string{"by": "remote"}}, func(_ record.Result, err *body.Error) {
			if err == nil {
				w.fail("the leader took a command from the remote holder")
			}
		})
	})
	w.takeBackups()
	return remote
}

// remoteHolder takes a home through the loss of either host and a power cut, while its laptop is off.
func (w *world) remoteHolder() {
	remote, laptop := w.addRemote()
	wake := w.powerCut(laptop)
	home := without(w.holders(), remote)
	for _, victims := range shuffled(&w.timeline, [][]*machine{home[:1], home[1:], home}) {
		w.flurry()
		on := w.powerCut(victims...)
		if len(victims) == 1 {
			w.requireRecovery()
			if w.wait(history.RecoveryLimit); w.leader() == remote {
				w.fail("the remote holder has kept the lead")
			}
		}
		on()
		w.requireRecovery()
		w.wait(history.RecoveryLimit)
	}
	wake()
}

// thinUplink requires that a home with its own majority saves at its own pace, however little reaches the remote holder.
func (w *world) thinUplink() {
	remote, laptop := w.addRemote()
	wake := w.powerCut(laptop)
	w.wait(history.RecoveryLimit)
	// The clients' own load is too uneven to compare.
	saves := func() (took time.Duration) {
		for range 20 {
			p, saved, began := w.leader().process, false, w.now
			p.do(func() {
				p.member.Submit(record.Command{Barrier: &struct{}{}}, func(_ record.Result, err *body.Error) { saved = err == nil })
			})
			w.watchFor(history.RecoveryLimit, func() bool { return saved })
			took += w.now - began
			w.wait(time.Second)
		}
		return took
	}
	usual := saves()
	mend := remote.unreliable(w.impairBothWays([]*machine{remote}, slices.Clone(w.machines), pick(&w.timeline, cutting, narrowing, choking)))
	w.review()
	if now := saves(); now > 2*usual+100*ms {
		w.fail("twenty saves took %v without the uplink, and %v with it", now, usual)
	}
	mend()
	wake()
}
