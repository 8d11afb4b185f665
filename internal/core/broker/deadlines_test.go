package broker

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/hearthnet/bodyline/internal/core/brokerlink"
	"github.com/hearthnet/bodyline/internal/core/wire"
	"github.com/hearthnet/bodyline/internal/lab/known"
)

// See journal/bugs/decided-delivery-outlives-expiry.md.

// stalls each stop an order for the second host, at another place on its way.
var stalls = map[string]func(*rig){
	"commit":     func(r *rig) { r.hosts[0].sendUp(); r.step(); r.tick(4 * time.Second) },
	"host":       func(r *rig) { r.hosts[1].away = true; r.wait(4 * time.Second) },
	"stream":     func(r *rig) { r.hosts[1].away = true; r.wait(4 * time.Second); r.hosts[1].cut() },
	"new leader": func(r *rig) { r.hosts[1].away = true; r.wait(4 * time.Second); r.elect() },
}

func TestADeliveryThatWaitsForItsCommitOrItsHostExpires(t *testing.T) {
	for name, stall := range stalls {
		for qos := range byte(3) {
			t.Run(fmt.Sprint(name, " at QoS ", qos), func(t *testing.T) {
				r := newRig(t)
				lock := r.hosts[1].client(hello{Client: "lock", ReceiveMaximum: 2}, filter{Text: "door", QoS: qos})
				phone := r.client(hello{Client: "phone"})
				send := func(packet uint16, lifetime uint32, text string) {
					phone.send(brokerlink.Publish, packet, message{Topic: "door", QoS: qos, Lifetime: lifetime, Payload: []byte(text)}.Encode())
				}
				send(1, 2, "unlock"+large) // These two fill the lock's window, so the rest come only once they have left it.
				send(2, 2, "open")
				send(3, 0, "ring")
				send(4, 10, "lock")
				stall(r)
				r.hosts[1].away = false
				lock.expect(fmt.Sprint("door=ring q", qos), fmt.Sprint("door=lock q", qos, " for 6s"))
				r.expectReports()
				lock.leave()
				phone.leave()
				r.checkEmpty()
			})
		}
	}
}

// MQTT has a message sent again, however old, once its client may have part of it.
func TestADeliveryThatIsSentAgainOutlastsItsOwnExpiry(t *testing.T) {
	r := newRig(t)
	lock := r.hosts[1].client(lasting("lock"), filter{Text: "door", QoS: 2})
	r.client(hello{Client: "phone"}).publish(message{Topic: "door", QoS: 2, Lifetime: 2}, "unlock")
	r.wait(4 * time.Second)
	lock.close()
	r.hosts[1].client(lasting("lock")).expect("door=unlock q2 for 1s")
}

// command has the broker route a message as it does an mqtt_out's that lasts 2 s.
func (r *rig) command(qos byte) {
	m := message{Topic: "door", QoS: qos, Payload: []byte("unlock")}
	encoded := m.Encode()
	it := item{id: r.broker.newID(), size: len(encoded), message: encoded, qos: qos, expires: after(r.broker.now(), 2), commanded: true}
	r.broker.route(nil, &m, &it)
}

const lapsedCommand = `client "lock": dropped 1 message for it, the last "unlock" to "door", because they passed their mqtt_out's expiry on their way to its host`

func TestACommandThatExpiresOnItsWayToItsHostIsReported(t *testing.T) {
	for name, stall := range stalls {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			lock := r.hosts[1].client(lasting("lock"), filter{Text: "door", QoS: 1})
			r.command(1)
			stall(r)
			r.hosts[1].away = false
			lock.expect()
			lock.close()
			r.hosts[1].client(lasting("lock")).expect()
			r.expectReports(lapsedCommand)
		})
	}
}

func TestACommandThatExpiresAsItIsSentAgainFreesItsIdentifier(t *testing.T) {
	r := newRig(t)
	r.facts.View.Version = brokerlink.RecallsSince - 1 // No later one sends a command at QoS 2.
	first := r.hosts[1].client(lasting("lock"), filter{Text: "door", QoS: 2})
	r.command(2)
	r.settle()
	first.close()
	r.settle()
	lock := r.hosts[1].connect(lasting("lock"))
	r.hosts[1].sendUp()
	stalls["host"](r)
	r.hosts[1].away = false
	if r.settle(); len(lock.orders) != 2 || lock.orders[1].Kind != brokerlink.PubRel {
		t.Fatalf("the lock got %v", lock.orders)
	}
	r.expectReports(strings.Replace(lapsedCommand, ` the last "unlock" to "door",`, "", 1))
}

func TestOnlyABatchWithDeadlinesWaitsForTheLeadersTime(t *testing.T) {
	batch := brokerlink.Batch{Dated: brokerlink.Moment{Term: 7, At: 1}}
	if !brokerlink.CanTime(batch.Append(nil), 6) {
		t.Error("a plain batch waits")
	}
	batch.Deadlines = []brokerlink.Deadline{{Left: time.Second}}
	if data := batch.Append(nil); brokerlink.CanTime(data, 6) || !brokerlink.CanTime(data, 7) {
		t.Error("its term is not what decides")
	}
}

// The host has written the first command to a dead link, and nothing after it.
func TestASessionKeepsWhatWasNotWrittenBehindARecalledCommand(t *testing.T) {
	for name, h := range map[string]hello{"clean": {Client: "lock", Clean: true}, "lasting": lasting("lock")} {
		for qos := range byte(3) {
			t.Run(fmt.Sprint(name, " at QoS ", qos), func(t *testing.T) {
				r := newRig(t)
				h.Will, h.Silence, h.ReceiveMaximum = offline, 30*time.Second, 4
				door := filter{Text: "door", QoS: qos}
				lock, phone := r.client(h, door), r.client(hello{Client: "phone"}, filter{Text: "state"})
				r.command(qos)
				var want []string
				for i, text := range []string{"a", large, "c", "d", "e"} { // Above QoS 0, the last two wait in the queue.
					phone.send(brokerlink.Publish, uint16(i+1), message{Topic: "door", QoS: qos, Payload: []byte(text)}.Encode())
					want = append(want, fmt.Sprint("door=", strings.TrimSpace(text), " q", qos))
				}
				r.wait(time.Second)
				r.wait(time.Second)
				sent := slices.DeleteFunc(lock.orders, func(o brokerlink.Order) bool { return o.Kind != brokerlink.Deliver })
				if qos > 0 {
					sent = sent[:len(sent)-1] // That is still on its way.
				}
				farewell := brokerlink.Farewell{Recalled: true}
				for _, o := range sent[1:] {
					o.Large = 0
					farewell.Unwritten = o.Append(farewell.Unwritten)
				}
				lapse := sent[0].Lapsed(brokerlink.Recalled)
				lock.send(lapse.Kind, lapse.Packet, lapse.Body)
				lock.send(brokerlink.Close, 0, wire.MustJSON(farewell))
				lock.closed = true
				r.wait(20 * time.Second)
				r.elect()
				phone.expect()
				r.client(h, door).expect(want...)
				r.expectReports(`client "lock": dropped 1 message for it, the last "unlock" to "door", because ` + lapseCauses[brokerlink.Recalled])
			})
		}
	}
}

// delivered takes the deliveries that a client's host has for it.
func (c *conn) delivered() []brokerlink.Order {
	c.host.rig.wait(time.Second)
	return slices.DeleteFunc(slices.Clone(c.orders), func(o brokerlink.Order) bool { return o.Kind != brokerlink.Deliver })
}

func (c *conn) lapse(o brokerlink.Order, cause brokerlink.LapseCause) {
	e := o.Lapsed(cause)
	c.send(e.Kind, e.Packet, e.Body)
}

func (c *conn) reset() {
	c.send(brokerlink.Close, 0, wire.MustJSON(brokerlink.Farewell{Recalled: true}))
	c.closed = true
}

// See journal/bugs/recall-harms-other-messages.md, for this test and those below.
func TestACleanSessionThatMissesAResetLastsUntilItsNextPing(t *testing.T) {
	for qos := range byte(2) {
		r, door := newRig(t), filter{Text: "door", QoS: qos}
		h := hello{Client: "lock", Clean: true, Will: offline, Silence: 135 * time.Second}
		lock, phone := r.client(h, door), r.client(hello{Client: "phone"}, filter{Text: "state"})
		r.command(qos)
		lock.lapse(lock.delivered()[0], brokerlink.Recalled)
		lock.reset()
		phone.send(brokerlink.Publish, 1, message{Topic: "door", QoS: qos, Payload: []byte("ring")}.Encode())
		r.wait(45 * time.Second)
		r.elect()
		r.wait(45 * time.Second)
		phone.expect()
		r.client(h, door).expect(fmt.Sprint("door=ring q", qos))
	}
}

func TestACleanSessionGetsAgainWhatSharedTheLinkWithARecalledCommand(t *testing.T) {
	r, h, door := newRig(t), hello{Client: "lock", Clean: true}, filter{Text: "door", QoS: 1}
	lock, phone := r.client(h, door), r.client(hello{Client: "phone"})
	phone.publish(message{Topic: "door", QoS: 1}, "before")
	r.settle()
	r.command(1)
	phone.publish(message{Topic: "door", QoS: 1}, "after")
	lock.lapse(lock.delivered()[1], brokerlink.Recalled)
	lock.reset()
	r.wait(time.Second)
	r.client(h, door).expect("door=before q1", "door=after q1")
}

// lapseThree has three commands lapse at once, of which the second is "open", and returns the reports.
func lapseThree(t *testing.T, causes ...brokerlink.LapseCause) string {
	r := newRig(t)
	lock := r.client(lasting("lock"), filter{Text: "door"})
	for range causes {
		r.command(0)
	}
	sent := lock.delivered()
	sent[1].Message = message{Topic: "door", Payload: []byte("open")}.Encode()
	for i, cause := range causes {
		lock.lapse(sent[i], cause)
	}
	r.wait(2 * reportGap)
	return strings.Join(r.reports, "\n")
}

func TestACommandInDoubtIsReportedApartFromThoseThatWereDropped(t *testing.T) {
	want := `dropped 1 message for it, the last "open" to "door", because ` + lapseCauses[brokerlink.Recalled]
	if got := lapseThree(t, brokerlink.Unwritten, brokerlink.Recalled, brokerlink.BehindRecalled); !strings.Contains(got, want) {
		t.Errorf("the reports are:\n%s", got)
	}
}

func TestEachOfSeveralExpiredCommandsIsQuoted(t *testing.T) {
	if got := lapseThree(t, brokerlink.Unwritten, brokerlink.Unwritten, brokerlink.Unwritten); !strings.Contains(got, `"open"`) {
		t.Errorf("no report quotes the second command:\n%s", got)
	}
}

func TestACleanSessionAtQoS2GetsWhatSharedTheLinkWithARecalledCommand(t *testing.T) {
	if known.Bug(t, "door=ring q2") {
		return
	}
	r, h, door := newRig(t), hello{Client: "lock", Clean: true}, filter{Text: "door", QoS: 2}
	lock := r.client(h, door)
	r.client(hello{Client: "phone"}).publish(message{Topic: "door", QoS: 2}, "ring")
	r.settle()
	r.command(1) // One at QoS 2 would wait for the release.
	lock.lapse(lock.delivered()[1], brokerlink.Recalled)
	lock.reset()
	r.wait(time.Second)
	r.client(h, door).expect("door=ring q2")
}
