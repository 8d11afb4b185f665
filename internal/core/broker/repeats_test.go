package broker

import (
	"testing"
	"time"

	"github.com/hearthnet/bodyline/internal/core/brokerlink"
	"github.com/hearthnet/bodyline/internal/core/version"
	"github.com/hearthnet/bodyline/internal/core/view"
	"github.com/hearthnet/bodyline/internal/core/wire"
)

// See journal/one-date-for-repeats.md.

const expiredRepeat = `client "phone": dropped 1 message from it, the last to "door", because it may have waited longer than its expiry on its way to the broker`

// expectRepeat has the phone send a message again that lasts for 100 s, and expects it to arrive like this.
func (r *rig) expectRepeat(want ...string) {
	r.t.Helper()
	lock, phone := r.client(hello{Client: "lock"}, filter{Text: "door"}), r.client(lasting("phone"))
	phone.send(brokerlink.Duplicate, 1, nil)
	phone.publish(message{Topic: "door", QoS: 1, Lifetime: 100}, "unlock")
	lock.expect(want...)
}

// quit ends a connection whose client had nothing unanswered so long ago.
func (c *conn) quit(ago time.Duration) {
	e := brokerlink.Event{Body: wire.MustJSON(brokerlink.Farewell{})}.Dated(brokerlink.Quit, ago)
	c.send(e.Kind, 0, e.Body)
	c.closed = true
}

// confirm has the client reply to an answer, which shows that it has heard all earlier ones.
func (c *conn) confirm() {
	c.send(brokerlink.Publish, 999, message{Topic: "battery", QoS: 2}.Encode())
	c.host.rig.settle()
	c.send(brokerlink.Release, 999, nil)
	c.host.rig.settle()
}

// phone connects a client that has nothing to repeat.
func (h *host) phone() *conn {
	c := h.client(lasting("phone"))
	c.confirm()
	return c
}

// speak has the client's last message answered.
func (c *conn) speak() {
	c.confirm()
	c.publish(message{Topic: "battery", QoS: 1}, "full")
	c.host.rig.settle()
}

// goDark ends the term and a host, and elects the next leader after so long.
func (r *rig) goDark(h *host, span time.Duration) {
	h.away, r.facts.DownFrom = true, view.Noted{At: r.facts.Time, Epoch: r.facts.View.Plan.Epoch}
	r.tick(span)
	r.elect()
	r.settle()
}

func TestARepeatCountsFromBeforeEveryTimeWithoutALeader(t *testing.T) {
	r := newRig(t)
	phone := r.hosts[1].client(lasting("phone"))
	r.wait(time.Hour)
	phone.speak()
	r.goDark(r.hosts[1], 20*time.Second)
	r.goDark(r.hosts[1], 10*time.Second)
	r.expectRepeat("door=unlock q0 for 70s")
}

func TestARepeatAfterAnUntimedOutageCountsAsOld(t *testing.T) {
	r := newRig(t)
	r.facts.View.Plan.Epoch = 1
	r.hosts[1].phone()
	r.hosts[1].away, r.facts.DownFrom = true, view.Noted{At: r.facts.Time, Epoch: r.facts.View.Plan.Epoch}
	r.facts.View.Clock.Outages = []view.Outage{{Before: 2}}
	r.startCold()
	r.expectRepeat()
	r.expectReports(expiredRepeat)
}

func TestARepeatCountsTheWaitOfItsLastConnectionsEnd(t *testing.T) {
	r := newRig(t)
	phone := r.hosts[1].phone()
	r.wait(time.Hour)
	phone.quit(10 * time.Second)
	phone.host.link.Poll(r.facts.Now)
	r.tick(20 * time.Second) // Its host has no leader.
	r.settle()
	r.expectRepeat("door=unlock q0 for 70s")
}

func TestAConnectionThatFailsAtOnceDoesNotRenewARepeat(t *testing.T) {
	r := newRig(t)
	phone := r.hosts[0].phone()
	r.wait(time.Hour)
	phone.quit(0)
	r.wait(30 * time.Second)
	r.client(lasting("phone")).quit(0)
	r.expectRepeat("door=unlock q0 for 70s")
}

// The phone's link may have broken at any time in its silence.
func TestARepeatCountsFromBeforeItsHostWasLost(t *testing.T) {
	atEachVersion(t, func(t *testing.T, at version.Number) {
		r := newRig(t)
		r.facts.View.Version = at
		phone := r.hosts[1].client(lasting("phone"))
		r.wait(time.Hour)
		phone.speak()
		r.wait(20 * time.Second)
		r.hosts[1].away = true
		r.hosts[1].cut()
		r.wait(10 * time.Second)
		r.expectRepeat("door=unlock q0 for 70s")
	})
}

func TestARepeatIsNoOlderThanItsClientsKeepAliveAllows(t *testing.T) {
	r, phone := newRig(t), lasting("phone")
	phone.Silence = 20 * time.Second
	r.hosts[1].client(phone).confirm()
	r.wait(time.Hour)
	r.goDark(r.hosts[1], 10*time.Second)
	r.expectRepeat("door=unlock q0 for 70s")
}

// closeBeforeVersion7 ends a connection 30 s after its last message.
func closeBeforeVersion7(t *testing.T, at version.Number) *rig {
	r := newRig(t)
	r.facts.View.Version = at
	phone := r.client(lasting("phone"))
	r.wait(time.Hour)
	phone.speak()
	r.wait(30 * time.Second)
	phone.close()
	r.settle()
	return r
}

func TestARepeatThatOnlyAnEarlierLeaderCouldDateCountsAsOld(t *testing.T) {
	for from := version.Oldest; from < backstopSince; from++ {
		for at := from; at <= version.Newest; at++ {
			r := closeBeforeVersion7(t, from)
			r.facts.View.Version = at
			r.elect()
			r.expectRepeat()
			r.expectReports(expiredRepeat)
		}
	}
}

// A library may repeat what it sent in a session that has ended, or to another broker.
func TestARepeatThatNothingBoundsCountsAsOld(t *testing.T) {
	for name, h := range map[string]hello{"clean": {Client: "phone", Clean: true}, "lasting": lasting("phone")} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			lock := r.client(hello{Client: "lock"}, filter{Text: "door"})
			r.client(h).quit(0)
			phone := r.client(h)
			phone.repeatOnce()
			phone.send(brokerlink.Duplicate, 2, nil)
			phone.send(brokerlink.Publish, 2, message{Topic: "door", QoS: 1, Payload: []byte("ring")}.Encode())
			phone.command(3, "lock")
			lock.expect("door=ring q0", "door=lock q0 for 100s")
			r.expectReports(expiredRepeat)
		})
	}
}

// The phone's answers and pings show nothing, so the broker cannot tell this repeat from one that it has held for hours.
func TestAPlainPublishersQuickRepeatIsCarriedOutOnlyIfItHasNoExpiry(t *testing.T) {
	for _, h := range []hello{{Client: "phone", Clean: true}, lasting("phone")} {
		r := newRig(t)
		lock, phone := r.client(hello{Client: "lock"}, filter{Text: "door"}), r.client(h)
		phone.command(1, "lock")
		lock.expect("door=lock q0 for 100s")
		phone.quit(0)
		r.wait(time.Second)
		phone = r.client(h)
		phone.repeat(1, "unlock")
		phone.send(brokerlink.Duplicate, 2, nil)
		phone.send(brokerlink.Publish, 2, message{Topic: "door", QoS: 1, Payload: []byte("ring")}.Encode())
		lock.expect("door=ring q0")
		r.expectReports(expiredRepeat)
	}
}

func TestARepeatKeepsItsMarkThroughAnElection(t *testing.T) {
	r := newRig(t)
	lock, phone := r.client(hello{Client: "lock"}, filter{Text: "door"}), r.client(lasting("phone"))
	phone.send(brokerlink.Duplicate, 1, nil)
	r.settle()
	r.elect()
	phone.command(1, "unlock")
	r.settle()
	r.elect()
	phone.command(1, "lock")
	lock.expect("door=lock q0 for 100s")
}

func TestARepeatThatWasHeldBackOverAConnectionKeepsItsAge(t *testing.T) {
	for _, publishes := range []bool{false, true} {
		r := newRig(t)
		r.hosts[0].phone().quit(0)
		r.wait(27 * time.Second)
		phone := r.client(lasting("phone"))
		if publishes {
			phone.command(2, "ring")
		}
		r.wait(3 * time.Second)
		phone.quit(0)
		r.settle()
		r.elect()
		r.expectRepeat("door=unlock q0 for 70s")
	}
}

func TestOnlyAReplyToALaterPacketMovesTheDateOfRepeats(t *testing.T) {
	for name, c := range map[string]struct {
		then func(r *rig, phone *conn)
		left string
	}{
		"a delivery is acknowledged": {func(_ *rig, phone *conn) { phone.drain() }, "100s"},
		"it is not":                  {func(*rig, *conn) {}, "70s"},
		"another is":                 {func(_ *rig, phone *conn) { phone.send(brokerlink.Complete, 2, nil) }, "70s"},
		"its host skips it":          {func(_ *rig, phone *conn) { phone.send(brokerlink.Skip, 1, nil) }, "70s"},
		"a repeat comes before that": {func(_ *rig, phone *conn) { phone.repeat(5, "open"); phone.drain() }, "70s"},
		"a message comes before that": {func(r *rig, phone *conn) {
			phone.command(5, "open")
			r.wait(10 * time.Second)
			phone.drain()
		}, "90s"},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			r.hosts[0].phone().quit(0) // A repeat may be from before its connection, so that time needs a bound too.
			r.settle()
			phone := r.hosts[0].phone().subscribe(filter{Text: "state", QoS: 1})
			phone.command(1, "unlock")
			r.wait(30 * time.Second)
			r.client(hello{Client: "lamp"}).publish(message{Topic: "state", QoS: 1}, "on")
			r.settle()
			c.then(r, phone)
			phone.quit(0)
			r.settle()
			r.elect()
			r.expectRepeat("door=unlock q0 for " + c.left)
		})
	}
}

// repeatOnce has a connection send its last message again, which it then may or may not hear answered.
func (c *conn) repeatOnce() { c.repeat(1, "unlock") }

func (c *conn) repeat(packet uint16, command string) {
	c.send(brokerlink.Duplicate, packet, nil)
	c.command(packet, command)
}

func (c *conn) command(packet uint16, text string) {
	c.send(brokerlink.Publish, packet, (&message{Topic: "door", QoS: 1, Lifetime: 100, Payload: []byte(text)}).Encode())
}

func TestARepeatOfARepeatCountsFromItsFirstSending(t *testing.T) {
	r := newRig(t)
	r.hosts[0].phone().quit(0)
	r.settle()
	r.wait(20 * time.Second)
	phone := r.client(lasting("phone"))
	r.wait(10 * time.Second)
	phone.repeatOnce()
	r.elect()
	phone.quit(0)
	r.settle()
	r.expectRepeat("door=unlock q0 for 70s")
}

// expectCommand has the phone repeat a command on a new connection.
func (r *rig) expectCommand(packet uint16, command string, want ...string) {
	r.t.Helper()
	lock := r.client(hello{Client: "lock"}, filter{Text: "door"})
	r.client(lasting("phone")).repeat(packet, command)
	lock.expect(want...)
}

// repeatOnAOneWayLink repeats a command of 200 s ago. The phone then does this, and is heard for 2 s more.
func repeatOnAOneWayLink(t *testing.T, then func(phone *conn)) *rig {
	r := newRig(t)
	r.hosts[0].phone().quit(0)
	r.settle()
	r.wait(200 * time.Second)
	phone := r.client(lasting("phone"))
	phone.repeatOnce()
	then(phone)
	r.settle()
	r.wait(2 * time.Second)
	r.elect()
	phone.quit(0)
	r.settle()
	return r
}

func TestARepeatWhoseAnswerIsLostOnAOneWayLinkKeepsItsAge(t *testing.T) {
	repeatOnAOneWayLink(t, func(*conn) {}).expectRepeat()
}

func TestARepeatKeepsItsAgeThoughANewMessageHasFollowedIt(t *testing.T) {
	repeatOnAOneWayLink(t, func(phone *conn) { phone.command(2, "ring") }).expectRepeat()
}

func TestARepeatThatWasLostBehindAnotherKeepsItsAge(t *testing.T) {
	repeatOnAOneWayLink(t, func(*conn) {}).expectCommand(2, "open")
}

func TestACommandThatCanOnlyHaveFollowedOldRepeatsIsFresh(t *testing.T) {
	repeatOnAOneWayLink(t, (*conn).confirm).expectCommand(2, "open", "door=open q0 for 100s")
}

// sendOnAOneWayLink has the phone send a command, and 30 s later so many more.
func sendOnAOneWayLink(t *testing.T, at version.Number, more int) *rig {
	r := newRig(t)
	r.facts.View.Version = at
	phone := r.client(lasting("phone"))
	phone.command(5000, "ring")
	phone.confirm()
	r.settle()
	r.wait(time.Hour)
	phone.command(1, "unlock")
	r.settle()
	r.wait(30 * time.Second)
	for packet := range uint16(more) {
		phone.command(2+packet, "ring")
	}
	phone.quit(0)
	r.settle()
	return r
}

func TestACommandWhoseFirstAnswerIsLostOnAOneWayLinkKeepsItsAge(t *testing.T) {
	for _, more := range []int{0, 1, brokerlink.MaxUnreleased - 1, 2 * brokerlink.MaxUnreleased} {
		sendOnAOneWayLink(t, 5, more).expectRepeat("door=unlock q0 for 70s")
		r := sendOnAOneWayLink(t, version.Newest, more)
		r.elect()
		r.expectRepeat("door=unlock q0 for 70s")
	}
}

func TestACommandIsNotTakenForAnEqualOneThatWasAnswered(t *testing.T) {
	r := sendOnAOneWayLink(t, version.Newest, 0)
	phone := r.hosts[0].phone()
	r.wait(time.Hour)
	phone.quit(0)
	r.expectRepeat("door=unlock q0 for 100s")
}

// publishBeforeRepeats has the phone send something new while it waits for its CONNACK, 30 s after a command.
func publishBeforeRepeats(t *testing.T, commandArrived bool) (*rig, *conn) {
	r := newRig(t)
	phone := r.hosts[0].phone()
	if commandArrived {
		phone.command(1, "unlock")
		r.settle()
		r.wait(10 * time.Second)
	}
	phone.quit(0)
	r.settle()
	if r.wait(20 * time.Second); !commandArrived {
		r.wait(10 * time.Second)
	}
	phone = r.client(lasting("phone"))
	phone.command(2, "ring")
	r.settle()
	r.elect()
	return r, phone
}

func TestARepeatKeepsItsAgeBehindANewMessage(t *testing.T) {
	for _, arrived := range []bool{false, true} {
		r, phone := publishBeforeRepeats(t, arrived)
		lock := r.client(hello{Client: "lock"}, filter{Text: "door"})
		phone.repeatOnce()
		phone.repeat(2, "ring") // Only the last leader saw its first sending.
		lock.expect("door=unlock q0 for 70s", "door=ring q0 for 70s")
		phone.command(3, "knock")
		phone.repeat(3, "knock") // Before MQTT 5, a client may also repeat on the same connection.
		phone.repeatOnce()
		lock.expect("door=knock q0 for 100s", "door=knock q0 for 100s", "door=unlock q0 for 70s")
	}
}

func TestARepeatKeepsItsAgeThroughAConnectionThatWasGivenUpAfterANewMessage(t *testing.T) {
	for _, arrived := range []bool{false, true} {
		r, phone := publishBeforeRepeats(t, arrived)
		phone.quit(0)
		r.settle()
		r.expectRepeat("door=unlock q0 for 70s")
	}
}

func TestRepeatsThatBreakOffBehindANewMessageKeepTheirAge(t *testing.T) {
	r, phone := publishBeforeRepeats(t, true)
	phone.repeatOnce()
	r.settle()
	r.wait(2 * time.Second)
	phone.quit(0)
	r.settle()
	r.expectCommand(3, "open", "door=open q0 for 68s")
}

// MQTT.js sends its repeats one at a time, each once the last is finished. See journal/bugs/repeats-in-turn-pass-for-new.md.
func TestAReplyAmidAClientsRepeatsDoesNotRenewTheRest(t *testing.T) {
	for name, reply := range map[string]func(r *rig, phone *conn){
		"the release of a repeat": func(r *rig, phone *conn) {
			phone.send(brokerlink.Duplicate, 999, nil)
			phone.confirm()
		},
		"the release of a new message": func(_ *rig, phone *conn) { phone.confirm() },
		"the acknowledgement of a delivery": func(r *rig, phone *conn) {
			r.client(hello{Client: "clock"}).publish(message{Topic: "time", QoS: 1}, "noon")
			phone.expect("time=noon q1")
			r.settle()
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			r.hosts[0].phone().quit(0)
			r.wait(time.Hour)
			phone := r.client(lasting("phone"), filter{Text: "time", QoS: 1})
			reply(r, phone)
			lock := r.client(hello{Client: "lock"}, filter{Text: "door"})
			phone.send(brokerlink.Duplicate, 1, nil)
			phone.publish(message{Topic: "door", QoS: 1, Lifetime: 100}, "unlock")
			lock.expect()
			r.expectReports(expiredRepeat)
		})
	}
}
