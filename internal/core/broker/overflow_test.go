package broker

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/hearthnet/bodyline/internal/core/brokerlink"
)

// See journal/bugs/broker-drops-on-a-full-disk.md.

// offerAll is flood for a broker that may refuse. It describes only the messages that were acknowledged.
func (c *conn) offerAll(topic string, count int) (acknowledged []string) {
	for n := range count {
		if c.publish(message{Topic: topic, QoS: 1}, fmt.Sprintf("%-4096d", n)); len(c.drain()) == 0 {
			acknowledged = append(acknowledged, fmt.Sprintf("%s=%d q1", topic, n))
		}
	}
	return acknowledged
}

// absentees makes lasting sessions, each of which reads the topic that is its name, and offers each so many messages.
func (r *rig) absentees(sessions, count int) (acknowledged [][]string) {
	source := r.client(hello{Client: "source", Version5: true})
	for n := range sessions {
		r.client(lasting(fmt.Sprint(n)), filter{Text: fmt.Sprint(n), QoS: 1}).leave()
		acknowledged = append(acknowledged, source.offerAll(fmt.Sprint(n), count))
	}
	return acknowledged
}

func TestAFullBodyRefusesWhatItCouldNotKeepForASessionWithinItsPart(t *testing.T) {
	r := newRig(t)
	r.facts.View.Settings.LimitBytes = 16 << 20
	r.settle()
	r.facts.Full, r.others = true, 16<<20
	acknowledged := r.absentees(4, 200)
	if len(acknowledged[1]) != 200 || len(acknowledged[3]) == 200 || !strings.Contains(r.reports[0], `client "2" reads that topic, and the Body has no room`) {
		t.Fatalf("%d and %d were acknowledged, with the reports %q", len(acknowledged[1]), len(acknowledged[3]), r.reports)
	}
	r.elect()
	for n, want := range acknowledged {
		r.client(lasting(fmt.Sprint(n))).expect(want...)
	}
}

func TestDeadDevicesNeitherStopTheirTopicsNorTakeAnothersPart(t *testing.T) {
	r := newRig(t)
	r.facts.View.Settings.LimitBytes = 32 << 20
	for n, acknowledged := range r.absentees(10, 480) {
		if len(acknowledged) != 480 {
			t.Fatalf("only %d messages for session %d were acknowledged", len(acknowledged), n)
		}
	}
	r.client(lasting("laptop"), filter{Text: "mail", QoS: 1}).leave()
	want := r.client(hello{Client: "source"}).flood("mail", 240)
	if r.stored > 16<<20 {
		t.Fatalf("the broker stores %d bytes", r.stored)
	}
	r.client(lasting("laptop")).expect(want...)
	eraseAll(r)
}

func TestASessionPastItsPartGetsAllBeforeTheGapAndThenEnds(t *testing.T) {
	r := newRig(t)
	r.facts.View.Settings.LimitBytes = 16 << 20
	r.client(lasting("away"), filter{Text: "news", QoS: 1}).leave()
	source := r.client(hello{Client: "source"})
	want := source.flood("news", 300)
	r.elect()
	back := r.client(lasting("away"))
	source.publish(message{Topic: "news", QoS: 1}, "after the gap")
	if !back.orders[0].Again {
		t.Fatal("the session ended with its queue unread")
	}
	kept := back.expectPrefixAndEnd(want)
	if again := r.client(lasting("away")); kept < 250 || again.orders[0].Again || r.reportedFor("away") != len(want)+1-kept {
		t.Fatalf("it got %d messages and then %+v, with the reports %q", kept, again.orders[0], r.reports)
	}
	eraseAll(r)
}

func TestADeliveryThatIsNeverAcknowledgedDoesNotKeepAnOverflowedSession(t *testing.T) {
	r := newRig(t)
	r.facts.View.Settings.LimitBytes = 16 << 20
	r.client(lasting("away"), filter{Text: "news", QoS: 1}).leave()
	r.client(hello{Client: "source"}).flood("news", 300)
	back := r.client(lasting("away"))
	first := slices.IndexFunc(back.orders, func(o brokerlink.Order) bool { return o.Kind == brokerlink.Deliver })
	back.orders = back.orders[first+1:]
	back.drain()
	r.wait(readerPatience)
	back.expect("refused 97")
}

// expectPrefixAndEnd returns how many messages a client got, without a gap, before it was disconnected for want of room.
func (c *conn) expectPrefixAndEnd(want []string) int {
	c.host.rig.t.Helper()
	got := c.drain()
	n := len(got) - 1
	if n < 0 || n >= len(want) || got[n] != "refused 97" || !slices.Equal(got[:n], want[:n]) {
		c.host.rig.t.Fatalf("got %d of %d: %.100s, and last %q", len(got), len(want), strings.Join(got, ", "), got[max(n, 0):])
	}
	return n
}

// reportedFor adds up the drops that the owner has been told of.
func (r *rig) reportedFor(client string) (sum int) {
	for _, report := range r.reports {
		var n int
		if _, err := fmt.Sscanf(report, `client "`+client+`": dropped %d`, &n); err == nil {
			sum += n
		}
	}
	return sum
}
