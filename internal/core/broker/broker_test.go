package broker

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/hearthnet/bodyline/internal/core/brokerlink"
	"github.com/hearthnet/bodyline/internal/core/wire"
	"github.com/hearthnet/bodyline/internal/lang/mqtttopic"
)

type (
	hello   = brokerlink.Hello
	filter  = brokerlink.Filter
	message = brokerlink.Message
)

func (r *rig) client(h hello, filters ...filter) *conn {
	c := r.hosts[0].connect(h).subscribe(filters...)
	r.settle()
	return c
}

func (c *conn) publish(m message, payload string) {
	m.Payload = []byte(payload)
	c.send(brokerlink.Publish, 1, m.Encode())
}

func (c *conn) written(o brokerlink.Order) {
	c.send(brokerlink.Written, 0, wire.AppendUints(nil, uint64(brokerlink.Weight(len(o.Message)))))
}

// drain acknowledges deliveries until no more come, and describes each, and each refusal.
func (c *conn) drain() (got []string) {
	for c.host.rig.settle(); len(c.orders) > 0; c.host.rig.settle() {
		for _, o := range c.orders {
			if m, _ := brokerlink.DecodeMessage(o.Message); o.Kind == brokerlink.Deliver {
				got = append(got, describe(o, m))
				c.send(brokerlink.Complete, o.Packet, nil)
				c.written(o)
			} else if o.Code() >= brokerlink.FirstFailure {
				got = append(got, fmt.Sprintf("refused %x", o.Codes))
			}
		}
		c.orders = nil
	}
	return got
}

func describe(o brokerlink.Order, m message) string {
	text := fmt.Sprintf("%s=%s q%d", m.Topic, strings.TrimSpace(string(m.Payload)), o.QoS)
	if o.Retain {
		text += " retained"
	}
	if o.Lifetime > 0 {
		text += fmt.Sprintf(" for %ds", o.Lifetime)
	}
	if len(o.Identifiers) > 0 {
		text += fmt.Sprintf(" by %d", o.Identifiers)
	}
	return text
}

func (c *conn) expect(want ...string) {
	c.host.rig.t.Helper()
	if got := c.drain(); !slices.Equal(got, want) {
		c.host.rig.t.Fatalf("got %d: %.300s\nwant %d: %.300s", len(got), strings.Join(got, ", "), len(want), strings.Join(want, ", "))
	}
}

func (r *rig) expectReports(want ...string) {
	r.t.Helper()
	if !slices.Equal(r.reports, want) {
		r.t.Fatalf("the reports are %q, want %q", r.reports, want)
	}
}

func TestOverlappingSubscriptionsGiveOneCopyWithTheirOptions(t *testing.T) {
	r := newRig(t)
	a := r.client(hello{Client: "a"}, filter{Text: "home/#", Identifier: 7}, filter{Text: "+/door", QoS: 1, Identifier: 9, RetainAsPublished: true})
	b := r.client(hello{Client: "b"}, filter{Text: "#", NoLocal: true})
	r.elect()
	b.publish(message{Topic: "home/door", QoS: 1, Retain: true}, "open")
	b.publish(message{Topic: "home", QoS: 1, Retain: true}, "warm")
	a.expect("home/door=open q1 retained by [7 9]", "home=warm q0 by [7]")
	b.expect()
	a.subscribe(filter{Text: "home/#", RetainHandling: brokerlink.RetainedIfNew}, filter{Text: "home/+", RetainHandling: brokerlink.RetainedNever}).expect()
	a.subscribe(filter{Text: "home", RetainHandling: brokerlink.RetainedIfNew}).expect("home=warm q0 retained")
	a.subscribe(filter{Text: "a/#/b"}, filter{Text: "$share//a"}, filter{Text: "$share/g"}, filter{Text: "$share/+/a"}).expect("refused 8f8f8f8f")
}

func TestRetainedMessagesComeAPageAtATimeAndNeverAfterANewerOne(t *testing.T) {
	r := newRig(t)
	source := r.client(hello{Client: "source"})
	var want []string
	for n := range 5000 {
		topic := fmt.Sprintf("state/%04d", n)
		source.publish(message{Topic: topic, QoS: 1, Retain: true}, "old")
		want = append(want, topic+"=old q1 retained")
	}
	source.publish(message{Topic: "states", Retain: true}, "another")
	reader := r.client(hello{Client: "reader"}, filter{Text: "state/#", QoS: 1})
	if len(reader.orders) > brokerlink.MaxInFlight+2 {
		t.Fatalf("a reader that has acknowledged nothing was sent %d packets", len(reader.orders))
	}
	source.publish(message{Topic: "state/4997"}, "passing")
	source.publish(message{Topic: "state/4998", Retain: true}, "new")
	source.publish(message{Topic: "state/4999", Retain: true}, "")
	r.settle()
	r.elect()
	reader.expect(append(want[:4998], "state/4997=passing q0", "state/4998=new q0", "state/4999= q0")...)
}

func TestWillsAndSessionsKeepTheirTimesAcrossElections(t *testing.T) {
	r := newRig(t)
	watcher := r.client(hello{Client: "watcher"}, filter{Text: "state"})
	lamp := hello{Client: "lamp", Expiry: 60, WillDelay: 10, Will: message{Topic: "state", Payload: []byte("offline")}.Encode()}
	r.client(lamp, filter{Text: "command", QoS: 1}).close()
	r.wait(9 * time.Second)
	r.client(lamp).close() // This withdraws the first will.
	r.wait(9 * time.Second)
	r.elect()
	watcher.expect()
	r.wait(time.Second)
	watcher.expect("state=offline q0")

	watcher.publish(message{Topic: "command", QoS: 1}, "on")
	r.wait(49 * time.Second)
	if clients, _ := Clients(&r.saved); len(clients) != 2 || clients[1].Waiting != 1 {
		t.Fatalf("the clients are %+v", clients)
	}
	r.elect()
	r.wait(time.Second)
	first := r.client(lamp)
	first.expect()

	lamp.Clean = true
	r.client(lamp)
	first.expect("refused 8e")
	watcher.expect("state=offline q0")
}

func TestMessagesExpireInQueuesAndWhenRetained(t *testing.T) {
	r := newRig(t)
	sleeper := hello{Client: "sleeper", Expiry: 30}
	r.client(sleeper, filter{Text: "+", QoS: 1}).close()
	source := r.client(hello{Client: "source"})
	source.publish(message{Topic: "brief", QoS: 1, Retain: true, Lifetime: 5}, "x")
	source.publish(message{Topic: "long", QoS: 1, Retain: true, Lifetime: 20}, "x")
	source.publish(message{Topic: "unqueued"}, "x")
	r.wait(8 * time.Second)
	r.client(sleeper).expect("long=x q1 for 12s")
	source.subscribe(filter{Text: "#"}).expect("long=x q0 retained for 12s")
}

func TestAGroupSharesMessagesAmongItsMembersThatAreThere(t *testing.T) {
	r := newRig(t)
	jobs := filter{Text: "$share/workers/job", QoS: 1}
	a, b, all := r.client(hello{Client: "a", Expiry: 60}, jobs), r.client(hello{Client: "b"}, jobs), r.client(hello{Client: "all"}, filter{Text: "job"})
	post := func(payloads ...string) {
		for _, payload := range payloads {
			all.publish(message{Topic: "job", QoS: 1}, payload)
		}
	}
	post("1", "2", "3")
	a.expect("job=1 q1", "job=3 q1")
	b.expect("job=2 q1")
	all.expect("job=1 q0", "job=2 q0", "job=3 q0")
	a.close()
	post("4", "5")
	b.expect("job=4 q1", "job=5 q1")
	post("6")
	b.close()
	r.settle()
	post("7")
	a = r.client(hello{Client: "a", Expiry: 60})
	a.expect("job=6 q1", "job=7 q1")
	post("8")
	r.client(hello{Client: "a", Clean: true})
	r.expectReports(`client "a": dropped 1 message for it, because its session ended before it had confirmed them`)
}

func TestAFullBrokerStillPassesMessagesAndCountsEveryDrop(t *testing.T) {
	r := newRig(t)
	r.client(hello{Client: "away", Expiry: 60}, filter{Text: "news", QoS: 1}).close()
	here := r.client(hello{Client: "here", ReceiveMaximum: 1}, filter{Text: "news", QoS: 1})
	source := r.client(hello{Client: "source", Version5: true})
	source.publish(message{Topic: "old", Retain: true}, "1")
	source.publish(message{Topic: "bulk", Retain: true}, strings.Repeat("x", 1<<19))
	r.settle()
	r.facts.View.Settings.LimitBytes, here.orders = 1<<20, nil
	for range 3 {
		source.publish(message{Topic: "news", QoS: 1}, "x")
		r.settle()
	}
	if len(here.orders) != 1 {
		t.Fatalf("a client that takes one message at a time was sent %d", len(here.orders))
	}
	here.expect("news=x q1", "news=x q1", "news=x q1")
	source.publish(message{Topic: "old", QoS: 1, Retain: true}, "22")
	source.publish(message{Topic: "new", QoS: 1, Retain: true}, "1")
	source.expect("refused 97")
	for range 2 {
		source.publish(message{Topic: "new", QoS: 1, Retain: true}, "1")
		source.expect("refused 97")
	}
	r.elect()
	r.wait(reportGap)
	const cause = ` from it, the last to "new", because the broker has no room to retain more`
	r.expectReports(`client "source": dropped 1 message`+cause, `client "source": dropped 2 messages`+cause)
	r.client(hello{Client: "away", Expiry: 60}).expect("news=x q1", "news=x q1", "news=x q1")
}

func TestAConnectThatWasOvertakenEvictsNobody(t *testing.T) {
	r := newRig(t)
	r.settle()
	lamp := hello{Client: "lamp", Clean: true, Asked: r.facts.Index}
	live := r.client(lamp, filter{Text: "command"})
	late := r.hosts[1].connect(lamp)
	if r.settle(); late.orders[0].Kind != brokerlink.Overtaken {
		t.Fatalf("the late CONNECT got %+v", late.orders)
	}
	live.publish(message{Topic: "command"}, "on")
	live.expect("command=on q0")
	lamp.Asked = r.facts.Index
	r.hosts[1].connect(lamp)
	live.expect("refused 8e")
}

func TestAFullBodyStillRetainsALittleAndPassesOnTheRest(t *testing.T) {
	r := newRig(t)
	c := r.client(hello{Client: "sensor"}, filter{Text: "leak/+"})
	r.facts.Full = true
	c.publish(message{Topic: "leak/cellar", QoS: 1, Retain: true}, "wet")
	c.publish(message{Topic: "bulk", Retain: true}, strings.Repeat("x", spareBytes))
	c.publish(message{Topic: "leak/attic", Retain: true}, "wet")
	c.subscribe(filter{Text: "leak/+"}).expect("leak/cellar=wet q0", "leak/attic=wet q0", "leak/cellar=wet q0 retained")
	r.expectReports(`client "sensor": dropped 1 message from it, the last to "leak/attic", because the broker has no room to retain more; only present subscribers got it`)
}

func TestPacketIdentifiersGoRound(t *testing.T) {
	r := newRig(t)
	c := r.client(hello{Client: "echo"}, filter{Text: "n", QoS: 1})
	want := make([]string, packetIDs+2*brokerlink.MaxInFlight)
	for n := range want {
		c.publish(message{Topic: "n", QoS: 1}, fmt.Sprint(n))
		want[n] = fmt.Sprintf("n=%d q1", n)
	}
	c.expect(want...)
}

func TestALargeMessageIsLoggedOnceForAllItsReceivers(t *testing.T) {
	r := newRig(t)
	for n := range 100 {
		r.hosts[n%3].connect(hello{Client: fmt.Sprint(n)}).subscribe(filter{Text: "camera", QoS: byte(n % 2)})
	}
	const size = 1 << 20
	r.client(hello{Client: "camera"}).publish(message{Topic: "camera", QoS: 1, Retain: true}, strings.Repeat("x", size))
	r.hosts[0].sendUp()
	if r.step(); len(r.unsaved[0].Record) > size+size/10 || r.broker.Due() == 0 {
		t.Fatalf("the step has %d bytes, and another is due at %v", len(r.unsaved[0].Record), r.broker.Due())
	}
}

func FuzzTheTreeMatchesAsFiltersDo(f *testing.F) {
	for _, text := range []string{"#", "+", "a/#", "+/+", "/#", "a/+/c", "$SYS/#", "+/#"} {
		for _, topic := range []string{"a", "a/", "/", "a/b/c", "a//c", "$SYS/a"} {
			f.Add(text, topic)
		}
	}
	f.Fuzz(func(t *testing.T, text, topic string) {
		sub := &subscription{Filter: filter{Text: text}}
		if !validFilter(sub.Filter) || !mqtttopic.ValidTopic(topic) || mqtttopic.Shared(topic) {
			return
		}
		var root node
		root.add(sub)
		found := 0
		root.match(topic, func(n *node) { found += len(n.subscriptions) + len(n.groups) })
		if found > 1 || (found == 1) != mqtttopic.Overlap(text, topic) || !root.remove(sub, levelsOf(text)) {
			t.Fatalf("%q matched %q %d times, and left %+v", text, topic, found, root)
		}
	})
}

func FuzzNoEventsLeaveAStateThatCannotBeLoaded(f *testing.F) {
	events := brokerlink.Event{Kind: brokerlink.Subscribe, Conn: 1, Body: wire.MustJSON([]filter{{Text: "$share/g/+", QoS: 2}})}.Append(nil)
	for kind := brokerlink.Publish; kind <= brokerlink.Written; kind++ {
		events = brokerlink.Event{Kind: kind, Conn: 1, Packet: 1, Body: message{Topic: "a", QoS: 2, Retain: true, Payload: []byte("x")}.Encode()}.Append(events)
		f.Add(events)
	}
	f.Fuzz(func(t *testing.T, events []byte) {
		r := newRig(t)
		c := r.client(hello{Client: "a"}, filter{Text: "#", QoS: 2})
		for in := wire.NewReader(events); in.More(); {
			c.host.link.Send(brokerlink.ReadEvent(&in).Append(nil))
		}
		r.wait(time.Second)
		r.elect()
		probe := r.hosts[1].connect(hello{Client: "probe", Clean: true}).subscribe(filter{Text: "probe", RetainHandling: brokerlink.RetainedNever})
		probe.publish(message{Topic: "probe"}, "x")
		probe.expect("probe=x q0")
	})
}

func TestAMessageThatCanNeverBeTakenDoesNotWedgeAnOldClient(t *testing.T) {
	r := newRig(t)
	old, recent := r.client(hello{Client: "old"}, filter{Text: "smoke"}), r.client(hello{Client: "recent", Version5: true})
	for _, c := range []*conn{old, recent} {
		c.publish(message{Topic: "$share/g/a", QoS: 1}, "x")
	}
	old.publish(message{Topic: "smoke", QoS: 1}, "fire")
	old.expect("smoke=fire q0")
	recent.expect("refused 90")
	if len(r.reports) != 2 {
		t.Fatalf("the reports are %q", r.reports)
	}
}
