package sim

import (
	"slices"
	"time"

	"github.com/hearthnet/bodyline/internal/core/msg"
)

var replayStories = []story{
	{"old-line", 3, 3, (*world).oldLeaderStream},
	{"old-greetings", 4, 4, (*world).oldGreetings},
	{"old-seat", 4, 4, (*world).oldReplica},
}

// repeat gives a member old messages of another, so many times.
func (w *world) repeat(from, to *machine, old [][]byte, times int) {
	for range times {
		p := to.process
		for _, message := range old {
			p.do(func() { p.member.Receive(from.key, message) })
		}
		w.wait(10 * ms)
	}
}

// oldLeaderStream replays to a restarted member what the same leader told its last boot.
func (w *world) oldLeaderStream() {
	for range 4 {
		m, leader := w.follower(), w.leader()
		old := slices.Clone(w.link(leader, m).overheard)
		w.kill(m)()
		w.repeat(leader, m, old, 100)
		w.recover()
	}
}

// oldGreetings shows a disk, which has gone back in time and no longer holds, what a dead boot had seen of it.
func (w *world) oldGreetings() {
	m := w.follower()
	witness := pick(&w.timeline, without(w.holders(), m)...)
	w.wait(time.Second)
	w.link(witness, m).overheard = nil
	w.kill(witness)()
	w.wait(300 * ms)
	old := slices.Clone(w.link(witness, m).overheard)
	w.decline(m)
	all(w.copyBack(m), w.kill(witness))()
	w.settle()
	w.repeat(witness, m, old, 10)
}

// oldReplica has one boot give up its replica id and take another, while what it acknowledged in the first is still arriving.
func (w *world) oldReplica() {
	m, leader := w.follower(), w.leader()
	w.wait(time.Second)
	old := slices.Clone(w.link(m, leader).overheard)
	w.decline(m)
	m.declines = false
	m.amend(func(c *msg.Condition) { c.Declines = false })
	w.repeat(m, leader, old, 100)
}
