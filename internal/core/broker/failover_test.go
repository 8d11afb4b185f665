package broker

import (
	"testing"
	"time"

	"github.com/hearthnet/bodyline/internal/core/brokerlink"
	"github.com/hearthnet/bodyline/internal/core/wire"
)

// vanish takes a host out of reach, and leaves its connections as they are.
func (h *host) vanish() {
	h.rig.wait(time.Second)
	h.rig.wait(time.Second)
	h.cut()
	h.away = true
}

func (h *host) client(hello hello, filters ...filter) *conn {
	c := h.connect(hello).subscribe(filters...)
	h.rig.settle()
	return c
}

var offline = message{Topic: "state", Payload: []byte("offline"), Retain: true}.Encode()

func TestANewConnectionWaitsForTheLastWordsOfTheOld(t *testing.T) {
	r := newRig(t)
	watcher := r.client(hello{Client: "watcher"}, filter{Text: "#"})
	button := hello{Client: "button", Clean: true, Will: offline}
	old := r.hosts[1].client(button)
	r.hosts[1].away = true // It is slow, but has not lost its stream.
	old.publish(message{Topic: "button"}, "first")
	old.leave()
	r.hosts[2].connect(button).publish(message{Topic: "button"}, "second")
	watcher.expect()
	r.hosts[1].away = false
	watcher.expect("button=first q0", "button=second q0")
	r.expectReports()
}

func TestLastWordsFromAHostThatWasAwayCountUnlessTheyWerePassed(t *testing.T) {
	for name, lose := range map[string]func(*host){"silent": func(h *host) { h.away = true }, "out of reach": (*host).vanish} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			watcher := r.client(hello{Client: "watcher"}, filter{Text: "#"})
			a, b := hello{Client: "a", Will: offline}, hello{Client: "b"}
			oldA, oldB := r.hosts[1].client(a), r.hosts[1].client(b)
			lose(r.hosts[1])
			oldA.publish(message{Topic: "a", QoS: 1}, "unanswered")
			oldA.publish(message{Topic: "a"}, "first")
			oldB.publish(message{Topic: "b"}, "first")
			r.hosts[2].connect(a).leave()
			r.hosts[2].connect(b).publish(message{Topic: "b"}, "second")
			r.wait(yieldPatience)
			r.elect()
			watcher.expect("b=second q0")
			r.hosts[1].away = false
			watcher.expect("a=first q0")
			r.expectReports(`client "b": dropped 1 message from it, because a host that was out of reach held them until the client had sent later ones elsewhere`)
			eraseAll(r)
		})
	}
}

func TestCommandsWaitForADeviceThatAFailoverHasCutOff(t *testing.T) {
	for _, wait := range []time.Duration{0, 10 * time.Second} {
		t.Run(wait.String(), func(t *testing.T) {
			r := newRig(t)
			source := r.client(hello{Client: "source"}, filter{Text: "state"})
			lamp := hello{Client: "lamp", Clean: true, Will: offline}
			old := r.hosts[1].client(lamp, filter{Text: "lamp/#", QoS: 1}, filter{Text: "all"}, filter{Text: "former"})
			source.publish(message{Topic: "all"}, "long ago")
			old.expect("all=long ago q0")
			source.publish(message{Topic: "lamp/power", QoS: 1}, "unconfirmed")
			r.hosts[1].vanish()
			source.publish(message{Topic: "lamp/colour", QoS: 1}, "red")
			source.publish(message{Topic: "all"}, "on")
			source.publish(message{Topic: "former"}, "unwanted")
			r.wait(wait)
			r.elect()
			source.publish(message{Topic: "lamp/dim", QoS: 1}, "50")

			back := r.hosts[2].client(lamp)
			if len(back.orders) != 2 || back.orders[0].Again {
				t.Fatalf("a clean session got %+v before it had subscribed", back.orders)
			}
			back.publish(message{Topic: "state", Retain: true}, "online")
			source.publish(message{Topic: "all"}, "between")
			r.elect()
			back.subscribe(filter{Text: "lamp/+", Identifier: 3}).expect("lamp/colour=red q0 by [3]")
			back.subscribe(filter{Text: "all"}).expect("all=on q0")
			r.wait(resubscribeGap)
			back.expect("lamp/dim=50 q0 by [3]", "all=between q0")
			source.publish(message{Topic: "former"}, "unheard")
			back.expect()
			const dropped = `client "lamp": dropped 1 message `
			lost, sent, unwanted := lostWith(`client "lamp"`), dropped+"for it, because "+unconfirmed, dropped+"for it, because it did not subscribe to them again after its host was lost"
			if r.wait(time.Minute); wait == 0 {
				source.expect("state=online q0")
				r.expectReports(sent, unwanted, lost)
			} else {
				source.expect("state=offline q0", "state=online q0")
				r.expectReports(lost, sent, unwanted)
			}
		})
	}
}

func TestWhatWasMeantForADeviceThatVanishedWithItsHostIsReported(t *testing.T) {
	r := newRig(t)
	r.hosts[1].client(hello{Client: "lamp"}, filter{Text: "command"})
	source := r.client(hello{Client: "source"})
	source.publish(message{Topic: "command"}, "settled")
	r.wait(time.Second)
	r.wait(time.Second)
	source.publish(message{Topic: "command"}, "on its way")
	r.settle()
	r.hosts[1].restart()
	r.elect()
	source.publish(message{Topic: "command"}, "waiting")
	r.wait(ListenerGrace)
	source.publish(message{Topic: "command"}, "later")
	r.wait(strandedSeconds * time.Second)
	r.expectReports(lostWith(`client "lamp"`), `client "lamp": may have missed 1 message at QoS 0, sent just before its connection was lost with its host`,
		`client "lamp": dropped 2 messages for it, because its session ended before it had confirmed them`)
	source.close()
	r.checkEmpty()
}

func TestADeviceThatGaveUpOnAPausedHostIsWaitedForToo(t *testing.T) {
	r := newRig(t)
	lamp := hello{Client: "lamp", Clean: true}
	old, source := r.hosts[1].client(lamp, filter{Text: "command"}), r.client(hello{Client: "source"})
	r.hosts[1].vanish()
	source.publish(message{Topic: "command"}, "on")
	old.close()
	r.wait(3 * time.Second)
	r.hosts[1].away = false
	r.wait(10 * time.Second)
	r.client(lamp, filter{Text: "command"}).expect("command=on q0")
}

func TestADeviceThatComesBackUnderANewIdIsNotShownAsOffline(t *testing.T) {
	r := newRig(t)
	watcher := r.client(hello{Client: "watcher"}, filter{Text: "+"})
	gone := message{Topic: "gone", Payload: []byte("one of many")}.Encode()
	r.hosts[1].client(hello{Client: "random-1", Will: offline})
	r.hosts[1].client(hello{Client: "vanishes", Will: gone})
	r.hosts[1].client(hello{Client: "returns", Will: gone})
	r.hosts[1].vanish()
	r.client(hello{Client: "returns", Will: gone})
	back := r.client(hello{Client: "random-2", Will: offline})
	back.publish(message{Topic: "state", Retain: true}, "online")
	r.settle()
	r.elect()
	r.wait(ListenerGrace)
	watcher.expect("state=online q0", "gone=one of many q0")
	back.close()
	watcher.expect("state=offline q0")
}

func TestALostMembersMessagesGoToTheRestOfItsGroup(t *testing.T) {
	r := newRig(t)
	jobs, worker := filter{Text: "$share/workers/job", QoS: 2}, hello{Client: "lost", Expiry: 3600, ReceiveMaximum: 2}
	r.hosts[1].client(worker, jobs, filter{Text: "own", QoS: 1})
	source := r.client(hello{Client: "source"})
	source.publish(message{Topic: "job", QoS: 1}, "1")
	source.publish(message{Topic: "job", QoS: 2}, "may have begun")
	source.publish(message{Topic: "job", QoS: 1}, "2")
	source.publish(message{Topic: "own", QoS: 1}, "a")
	source.publish(message{Topic: "job", QoS: 1}, "3")
	source.publish(message{Topic: "own", QoS: 1}, "b")
	r.hosts[1].vanish()
	other := r.client(hello{Client: "other"}, jobs)
	other.expect()
	r.wait(ListenerGrace)
	other.expect("job=1 q1", "job=2 q1", "job=3 q1")
	r.client(worker).expect("job=may have begun q2", "own=a q1", "own=b q1")
}

func TestAQoS2IdentifierThatARestartedClientUsesAgainIsANewMessage(t *testing.T) {
	r := newRig(t)
	watcher := r.client(hello{Client: "watcher"}, filter{Text: "#"})
	for _, payload := range []string{"before", "before", "after", "after"} {
		r.client(hello{Client: "meter", Expiry: 60}).publish(message{Topic: "meter", QoS: 2}, payload)
		r.settle()
		r.elect()
	}
	watcher.expect("meter=before q0", "meter=after q0")
}

func TestTheOwnerCanEndASession(t *testing.T) {
	r := newRig(t)
	watcher := r.client(hello{Client: "watcher"}, filter{Text: "state"})
	sleeper := hello{Client: "sleeper", Expiry: brokerlink.Forever, Will: offline}
	c := r.client(sleeper, filter{Text: "news", QoS: 1})
	watcher.publish(message{Topic: "news", QoS: 1}, "x")
	r.settle()
	c.orders = nil
	r.broker.Forget("", "sleeper")
	c.expect("refused 98")
	watcher.expect()
	watcher.leave()
	r.checkEmpty()
}

func TestALastingSessionThatStaysAwayKeepsNoStaleCommandAtQoS0(t *testing.T) {
	r := newRig(t)
	lock := hello{Client: "lock", Expiry: brokerlink.Forever}
	r.hosts[1].client(lock, filter{Text: "door", QoS: 1})
	source := r.client(hello{Client: "source"})
	r.hosts[1].vanish()
	r.wait(ListenerGrace)
	source.publish(message{Topic: "door"}, "unlock")
	source.publish(message{Topic: "door", QoS: 1}, "lock")
	source.publish(message{Topic: "door"}, "unlock")
	r.wait(time.Hour)
	const report = `client "lock": dropped 1 message for it, because it stayed away for over a minute after its host was lost`
	r.expectReports(lostWith(`client "lock"`), report)
	r.elect()
	r.client(lock).expect("door=lock q1")
	r.expectReports(lostWith(`client "lock"`), report, report)
}

func TestAConnectionThatItsHostGivesUpCountsAsLostWithIt(t *testing.T) {
	r := newRig(t)
	source, lamp := r.client(hello{Client: "source"}, filter{Text: "state"}), hello{Client: "lamp", Clean: true, Will: offline}
	lose := func(c *conn) { c.send(brokerlink.Close, 0, wire.MustJSON(brokerlink.Farewell{Lost: true})); r.settle() }
	lose(r.hosts[1].client(lamp, filter{Text: "command"}))
	source.publish(message{Topic: "command"}, "on")
	r.wait(ListenerGrace - time.Second)
	back := r.hosts[2].client(lamp, filter{Text: "command"})
	back.expect("command=on q0")
	r.wait(time.Minute)
	source.expect()
	lose(back)
	r.wait(ListenerGrace)
	source.expect("state=offline q0")
}

func TestAClientThatKeepsSubscribingToNewTopicsIsNotHeldUpForEver(t *testing.T) {
	r := newRig(t)
	caller := hello{Client: "caller", Clean: true}
	r.hosts[1].client(caller, filter{Text: "reply/0"})
	source := r.client(hello{Client: "source"})
	r.hosts[1].vanish()
	source.publish(message{Topic: "reply/0"}, "late")
	back := r.client(caller, filter{Text: "reply/1"})
	for _, topic := range []string{"reply/2", "reply/3"} {
		r.wait(resubscribeGap / 2)
		back.subscribe(filter{Text: topic})
	}
	r.settle()
	source.publish(message{Topic: "reply/3"}, "answer")
	back.expect("reply/3=answer q0")
}

func TestADeviceThatReturnsUnderANewIdToTheHostThatGaveItUpIsNotShownAsOffline(t *testing.T) {
	r := newRig(t)
	watcher := r.client(hello{Client: "watcher"}, filter{Text: "state"})
	r.client(hello{Client: "random-1", Will: offline}).send(brokerlink.Close, 0, wire.MustJSON(brokerlink.Farewell{Lost: true}))
	r.client(hello{Client: "random-2", Will: offline})
	r.wait(ListenerGrace)
	watcher.expect()
}

func TestAHeldQueueGoesToNoOtherMemberBeforeTheRelease(t *testing.T) {
	r := newRig(t)
	jobs := filter{Text: "$share/workers/job", QoS: 1}
	r.client(hello{Client: "old", Expiry: brokerlink.Forever}, jobs).leave()
	r.client(hello{Client: "source"}).publish(message{Topic: "job", QoS: 1}, "may be done")
	r.settle()
	recovered := *r.facts.View
	recovered.Inherited, recovered.Held = 1, true
	r.facts.View = &recovered
	r.elect()
	other := r.client(hello{Client: "new"}, jobs)
	other.expect()
	released := recovered
	released.Held, r.facts.View = false, &released
	r.broker.hurry() // A leader has a turn at each new view.
	other.expect("job=may be done q1")
}

func TestAListenerLearnsOfSavedEventsBeforeItHasRoomToRepeatThem(t *testing.T) {
	r := newRig(t)
	watcher, h := r.client(hello{Client: "watcher"}, filter{Text: "#"}), r.hosts[1]
	button := h.client(hello{Client: "button"})
	press := func(payloads ...string) {
		for _, payload := range payloads {
			button.publish(message{Topic: "a"}, payload)
		}
	}
	press("1", "2", "3")
	for h.sendUp() || r.step() || r.commit() {
		h.stream.down = nil
	}
	r.elect()
	press("4", "5")
	h.room = 1
	if !h.sendUp() || !r.step() || !r.commit() || !h.takeDown() {
		t.Fatal("the first wave got no answer")
	}
	watcher.expect("a=1 q0", "a=2 q0", "a=3 q0", "a=4 q0", "a=5 q0")
}

// journal/bugs/stopping-host-swallows-messages.md
func TestWhatAStoppingHostsClientMissesIsKeptOrReported(t *testing.T) {
	r := newRig(t)
	source, lamp := r.client(hello{Client: "source"}), hello{Client: "lamp", Clean: true}
	r.hosts[1].client(lamp, filter{Text: "lamp"})
	r.hosts[1].away = true
	r.hosts[1].link.Leave()
	source.publish(message{Topic: "lamp"}, "crossed")
	r.settle()
	r.hosts[1].away = false
	r.wait(time.Second)
	r.wait(time.Second)
	source.publish(message{Topic: "lamp"}, "kept")
	r.settle()
	r.elect()
	source.publish(message{Topic: "lamp"}, "kept too")
	r.settle()
	r.hosts[2].client(lamp, filter{Text: "lamp"}).expect("lamp=kept q0", "lamp=kept too q0")
	r.expectReports(`client "lamp": may have missed 1 message at QoS 0, sent just before its connection was lost with its host`)
}
