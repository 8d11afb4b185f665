package broker

import (
	"testing"
	"time"

	"github.com/hearthnet/bodyline/internal/core/view"
)

// These tests hold the broker to MQTT's own rules wherever no host was lost. See journal/bugs/broker-guesses-failovers.md.

func TestACleanStartAtAnotherHostInheritsNothing(t *testing.T) {
	r := newRig(t)
	plug, commands := hello{Client: "plug", Clean: true}, filter{Text: "plug", QoS: 1}
	plug.ReceiveMaximum = 1
	r.hosts[1].client(plug, commands)
	source := r.client(hello{Client: "source"})
	source.publish(message{Topic: "plug", QoS: 1}, "restart")
	source.publish(message{Topic: "plug", QoS: 1}, "behind it")
	r.settle()
	r.hosts[2].client(plug, commands).expect()
	r.expectReports()
}

func TestACleanStartAtAnotherHostBringsADelayedWill(t *testing.T) {
	r := newRig(t)
	watcher := r.client(hello{Client: "watcher"}, filter{Text: "state"})
	r.hosts[1].client(hello{Client: "pump", Expiry: 600, Will: offline, WillDelay: 5})
	r.hosts[2].client(hello{Client: "pump", Clean: true})
	watcher.expect("state=offline q0")
}

func TestADeviceThatFollowsTheBodysAddressKeepsWhatWaitedAndGetsNoWill(t *testing.T) {
	r := newRig(t)
	r.facts.View.Settings.Address = view.Address{IP: "192.0.2.50/24"}
	lamp, commands := hello{Client: "lamp", Clean: true, Will: offline, ReceiveMaximum: 1, Dialled: "192.0.2.50:1883"}, filter{Text: "lamp", QoS: 1}
	r.hosts[1].client(lamp, commands)
	source := r.client(hello{Client: "source"}, filter{Text: "state"})
	source.publish(message{Topic: "lamp", QoS: 1}, "sent")
	source.publish(message{Topic: "lamp", QoS: 1}, "waiting")
	r.settle()
	r.hosts[2].client(lamp, commands).expect("lamp=waiting q1") // The old host has yet to say that it has lost the address.
	source.expect()
}

func TestAfterAFailoverACleanSessionGetsNothingThatWasSentOrThatPassesForRetained(t *testing.T) {
	r := newRig(t)
	panel, source := hello{Client: "panel", Clean: true}, r.client(hello{Client: "source"})
	source.publish(message{Topic: "mode", QoS: 1, Retain: true}, "first")
	r.settle()
	r.hosts[1].client(panel, filter{Text: "+", QoS: 1, RetainAsPublished: true})
	source.publish(message{Topic: "command", QoS: 1}, "toggle")
	r.hosts[1].vanish()
	source.publish(message{Topic: "mode", QoS: 1, Retain: true}, "second")
	source.publish(message{Topic: "mode", QoS: 1, Retain: true}, "third")
	r.settle()
	r.client(panel, filter{Text: "+", QoS: 1}).expect("mode=second q1", "mode=third q1", "mode=third q1 retained")
	r.expectReports(`client "panel": dropped 2 messages for it, because ` + unconfirmed)
}

func TestDevicesThatShareAWillEachGetIt(t *testing.T) {
	for name, lose := range map[string]func(*conn){"its own link": (*conn).close, "its host": func(c *conn) { c.host.vanish() }} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			watcher := r.client(hello{Client: "watcher"}, filter{Text: "state"})
			door := r.hosts[1].client(hello{Client: "door", Will: offline})
			r.hosts[2].client(hello{Client: "window", Will: offline})
			r.wait(10 * time.Second)
			lose(door)
			r.wait(ListenerGrace)
			watcher.expect("state=offline q0")
		})
	}
}

func TestADeviceThatIsBackUnderANewIdStandsForOneWillHoweverLongTheFailoverTakes(t *testing.T) {
	for _, retain := range []bool{false, true} {
		r, will := newRig(t), message{Topic: "state", Payload: []byte("gone"), Retain: retain}.Encode()
		watcher := r.client(hello{Client: "watcher"}, filter{Text: "state"})
		r.hosts[1].client(hello{Client: "random-1", Will: will})
		r.hosts[1].client(hello{Client: "random-2", Will: will})
		r.hosts[1].vanish()
		r.client(hello{Client: "random-3", Will: will})
		for range 3 {
			r.wait(ListenerGrace - time.Second)
			r.elect()
		}
		r.wait(ListenerGrace)
		watcher.expect("state=gone q0")
		r.expectReports(lostWith(`client "random-1", client "random-2"`),
			`client "random-1": dropped 1 message from it, its will, because client "random-3" came with the same will when its host was lost`)
	}
}

func lostWith(clients string) string {
	return "a host was lost with the connections of " + clients + "; messages at QoS 0 that it still held from or for them are lost"
}

// journal/bugs/broker-qos0-losses-unreported.md
func TestWhatAForgottenHostMayHaveHeldIsReported(t *testing.T) {
	r := newRig(t)
	sensor := r.hosts[1].client(hello{Client: "sensor"})
	r.hosts[1].vanish()
	sensor.publish(message{Topic: "door"}, "open")
	r.client(hello{Client: "sensor"})
	r.wait(ListenerGrace)
	r.expectReports(lostWith(`client "sensor"`))
}

func TestAHostThatHasStoppedInOrderHeldNothing(t *testing.T) {
	r := newRig(t)
	r.hosts[1].client(hello{Client: "sensor"})
	r.hosts[1].link.Leave()
	r.hosts[1].vanish()
	r.elect()
	r.wait(ListenerGrace)
	r.expectReports()
}

func TestALostDeliveryIsReportedThoughItHasTheRetainFlag(t *testing.T) {
	r := newRig(t)
	r.hosts[1].client(lasting("bridge"), filter{Text: "mode", RetainAsPublished: true})
	r.hosts[1].away = true
	r.client(hello{Client: "keypad"}).publish(message{Topic: "mode", Retain: true}, "disarmed")
	r.settle()
	r.hosts[1].cut()
	r.client(lasting("bridge")).expect()
	r.expectReports(`client "bridge": may have missed 1 message at QoS 0, sent just before its connection was lost with its host`)
}

// journal/bugs/broker-queues-have-no-time.md
func TestACommandDoesNotOutlastItsMinuteThroughAPowerCut(t *testing.T) {
	for _, lock := range []hello{{Client: "lock", Clean: true}, lasting("lock")} {
		r := newRig(t)
		r.hosts[1].client(lock, filter{Text: "door", QoS: 1})
		source := r.client(hello{Client: "source"})
		r.hosts[1].vanish()
		source.publish(message{Topic: "door"}, "unlock")
		source.publish(message{Topic: "door", QoS: 1}, "lock")
		r.settle()
		r.tick(100 * time.Second)
		r.elect()
		r.wait(10 * time.Second)
		source.publish(message{Topic: "door"}, "recent")
		r.settle()
		want := []string{"door=lock q1", "door=recent q0"}
		if lock.Clean {
			want = want[1:]
		}
		r.client(lock, filter{Text: "door", QoS: 1}).expect(want...)
		if r.wait(reportGap); r.dropped("lock") != 3-len(want) {
			t.Fatalf("the reports are %q", r.reports)
		}
	}
}

func (r *rig) dropped(client string) int {
	return int(r.broker.sessions[sessionName{client: client}].dropped)
}

func TestACommandDoesNotOutlastAPowerCutOfUnknownLength(t *testing.T) {
	r, lock := newRig(t), hello{Client: "lock", Clean: true}
	r.facts.View.Plan.Epoch = 1
	r.hosts[1].client(lock, filter{Text: "door"})
	r.hosts[1].vanish()
	r.client(hello{Client: "phone"}).publish(message{Topic: "door"}, "unlock")
	r.settle()
	v := r.facts.View
	v.Plan = view.Plan{Epoch: 2, Retiming: &view.Retiming{Fresh: true, Gap: 1, Unsynced: true}}
	v.Clock = v.Clock.After(&v.Plan)
	r.elect()
	r.client(hello{Client: "keypad"}).publish(message{Topic: "door"}, "recent")
	r.client(lock, filter{Text: "door"}).expect("door=recent q0")
}
