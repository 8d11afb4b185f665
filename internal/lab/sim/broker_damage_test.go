package sim

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/hearthnet/bodyline/internal/core/brokerlink"
	"github.com/hearthnet/bodyline/internal/core/disk"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/timing"
	"github.com/hearthnet/bodyline/internal/core/wire"
	"github.com/hearthnet/bodyline/internal/lab/known"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

const unreadable = "cannot read the broker's state"

// spoilSession makes a session unreadable in one holder's checkpoint, without the disk noticing.
func (w *world) spoilSession(m *machine) {
	l := &listener{process: m.process}
	l.conns = []*mqttConn{{listener: l, client: &mqttClient{world: w}}}
	m.process.do(func() { l.link = m.process.member.LinkToBroker(l) })
	l.conns[0].send(brokerlink.Connect, 0, wire.MustJSON(brokerlink.Hello{Client: "spoilt", User: mqttUser, Expiry: brokerlink.Forever}))
	w.await("the session", time.Minute, func() bool { return l.conns[0].accepted })
	l.conns[0].hangUp()
	w.wait(20 * time.Second)
	defer w.kill(m)()
	var changes []disk.Change
	m.must(m.drive.Scan([]byte{0}, []byte{255}, func(key, value []byte) bool {
		if spoilt := bytes.Replace(value, []byte(`{"client":"spoilt"`), []byte(`?"client":"spoilt"`), 1); !bytes.Equal(spoilt, value) {
			changes = append(changes, disk.Change{Key: bytes.Clone(key), Value: spoilt})
		}
		return true
	}))
	if len(changes) == 0 {
		w.fail("the session is not in a checkpoint")
	}
	m.must(m.drive.Write(changes))
	m.suspect, m.sound = true, nil
}

// electSpoilt has a holder with a spoilt session elected by one that has been away for a second.
// If that one may need a copy, the spoilt holder may be unable to save its report, and must then say why it gives none.
func electSpoilt(seed uint64, mayNeedCopy bool, adjust func(*world)) Result {
	play := func(w *world) {
		spoilt := w.follower()
		w.spoilSession(spoilt)
		isSaved := func() bool {
			troubles := spoilt.process.member.Status().Troubles
			return slices.ContainsFunc(troubles, func(t record.Trouble) bool { return strings.Contains(t.Cause, unreadable) })
		}
		isReported := func() bool {
			return isSaved() || mayNeedCopy && strings.Contains(spoilt.process.member.Status().Reason, unreadable)
		}
		first := w.newest.MemberByKey(spoilt.key).ReplicaID
		// It must lead before an audit has it refilled, so it is left with the longest log.
		w.wait(time.Second)
		leader := w.leader()
		back := w.kill(without(w.holders(), spoilt, leader)[0])
		w.wait(time.Second)
		on := w.kill(leader)
		back()
		if !w.watchFor(6*time.Second, isReported) {
			w.fail("nothing is reported")
		}
		saved := isSaved()
		on()
		w.wait(10 * time.Second)
		if !saved {
			w.await("a saved report, or a refill", 2*timing.AuditInterval, func() bool {
				return w.newest.MemberByKey(spoilt.key).ReplicaID != first || spoilt.running() && isSaved()
			})
		}
	}
	config := Config{Seed: seed, MQTT: true, adjust: func(w *world) {
		adjust(w)
		w.tuning.CheckpointBytes = 16 << 10
	}}
	return runStory(config, func(*world) story { return story{"spoilt-broker", 3, 3, play} })
}

// journal/bugs/broker-fails-unnoticed.md
func TestABrokerThatCannotReadItsStateIsReportedAndReplaced(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	requireSeeds(t, 3, func(seed uint64) Result { return electSpoilt(seed, false, keepsLongLog) })
}

// With a short log, the holder that returns needs a copy of the state.
func TestALeaderThatCannotReadItsBrokersStateSpoilsNoOtherHolder(t *testing.T) {
	testkit.Long(t)
	const stands = "the Body stands still"
	t.Parallel()
	for seed := range uint64(24) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			var played *world
			result := electSpoilt(seed, true, func(w *world) { played, w.tuning.KeptLogBytes = w, 1<<10 })
			for _, m := range filter(played.machines, (*machine).running) {
				if reason := m.process.member.Status().Reason; strings.Contains(reason, "differs") {
					t.Fatalf("seed %d: %s: %s", seed, stands, reason)
				}
			}
			if result.Failure != "" {
				t.Errorf("seed %d: %s", seed, result.Failure)
			}
		})
	}
}

// Two of three holders run, so the Body should go on without its broker and save the report. About one seed in four needs a copy.
func TestASpoiltHolderAndOneThatNeedsACopyGoOnWithoutTheThird(t *testing.T) {
	const waits = "the Body waits for the third"
	if t.Parallel(); known.Bug(t, waits) {
		return
	}
	for seed := range uint64(100) {
		var played *world
		result := electSpoilt(seed, false, func(w *world) { played, w.tuning.KeptLogBytes = w, 1<<10 })
		if result.Failure == "" {
			continue
		}
		for _, m := range filter(played.machines, (*machine).running) {
			if reason := m.process.member.Status().Reason; strings.Contains(reason, unreadable) {
				t.Fatalf("%s in seed %d: %s", waits, seed, reason)
			}
		}
		t.Fatalf("seed %d: %s", seed, result.Failure)
	}
}
