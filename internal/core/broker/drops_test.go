package broker

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/hearthnet/bodyline/internal/core/brokerlink"
	"github.com/hearthnet/bodyline/internal/core/view"
)

// See journal/bugs/commands-vanish-unreported.md.

// output returns the session of an mqtt_out whose values last 2 s from now. It is neither tended nor stored.
func (r *rig) output() *session {
	return &session{terms: terms{Hello: hello{Client: "out"}, Port: &port{deadline: after(r.broker.now(), 2)}}, isReady: true, isChanged: true}
}

func TestACommandThatNobodyHearsIsReported(t *testing.T) {
	for name, c := range map[string]struct {
		subscription              []filter
		retain, lasts, isReported bool
	}{
		"with no subscriber":              {isReported: true},
		"with one at QoS 0 that is away":  {subscription: []filter{{Text: "door"}}, isReported: true},
		"not with one that keeps it":      {subscription: []filter{{Text: "door", QoS: 1}}},
		"not if it is retained":           {retain: true},
		"not if its output has no expiry": {lasts: true},
	} {
		r := newRig(t)
		r.client(lasting("lock"), c.subscription...).leave()
		r.settle()
		out, m := r.output(), message{Topic: "door", QoS: 1, Retain: c.retain, Payload: []byte("unlock")}
		if c.lasts {
			out.Port.deadline = view.Noted{}
		}
		r.broker.publish(out, &m, m.Encode())
		if got := out.cause == `from it, the last "unlock" to "door", because nobody was subscribed to hear them`; got != c.isReported {
			t.Errorf("%s: the report is %q", name, out.cause)
		}
	}
}

func TestACommandThatEndsWithACleanSessionIsReported(t *testing.T) {
	r := newRig(t)
	lock := r.client(hello{Client: "lock", Clean: true}, filter{Text: "door", QoS: 1})
	r.command(1)
	lock.delivered()
	lock.close()
	r.wait(time.Second)
	r.expectReports(`client "lock": dropped 1 message for it, the last "unlock" to "door", because its session ended before it had confirmed them`)
}

func TestAFloodOfExpiredCommandsIsQuotedInFewReportsThatAreAllKept(t *testing.T) {
	const commands = 3000
	for _, crowded := range []bool{false, true} {
		r := newRig(t)
		r.facts.ErrorsCrowded = crowded
		r.client(lasting("lock"), filter{Text: "door", QoS: 1}).leave()
		r.settle()
		for n := range commands {
			m := brokerlink.Message{Topic: "door", QoS: 1, Payload: fmt.Append(nil, n)}
			r.broker.publish(r.output(), &m, m.Encode())
		}
		r.wait(3 * time.Second)
		r.wait(2 * reportGap)
		all := strings.Join(r.reports, "\n")
		for n := range commands {
			if quotes := strings.Count(all, fmt.Sprintf(`"%d" to "door"`, n)); quotes != 1 {
				t.Fatalf("command %d is quoted %d times", n, quotes)
			}
		}
		if kept := map[bool]int{false: len(r.reports)}[crowded]; len(r.reports) > commands/100 || r.quoting != kept {
			t.Errorf("there are %d reports, of which %d are kept, want %d", len(r.reports), r.quoting, kept)
		}
	}
}

// See journal/bugs/release-carries-out-expired-command.md.
func TestACommandAtQoS2NeedsNoReleaseAndNeverComesTwice(t *testing.T) {
	r := newRig(t)
	lock := r.client(lasting("lock"), filter{Text: "door", QoS: 2})
	r.command(2)
	if sent := lock.delivered(); len(sent) != 1 || sent[0].QoS != 1 {
		t.Fatalf("the lock is sent %+v", sent)
	}
	lock.close()
	r.client(lasting("lock")).expect()
	r.wait(time.Second)
	r.expectReports(`client "lock": dropped 1 message for it, the last "unlock" to "door", because its connection ended before it had confirmed them, ` +
		"and QoS 2 allows no repeat; it may have got them")
}

// See journal/bugs/command-overtakes-a-held-message.md.
func TestACommandAtQoS2WaitsForTheReleaseOfEarlierMessages(t *testing.T) {
	r := newRig(t)
	lock := r.client(lasting("lock"), filter{Text: "door", QoS: 2})
	r.client(lasting("phone")).publish(message{Topic: "door", QoS: 2}, "lock")
	r.settle()
	r.command(2)
	held := lock.delivered()
	if len(held) != 1 || held[0].QoS != 2 {
		t.Fatalf("before the release, the lock is sent %+v", held)
	}
	lock.send(brokerlink.Receive, held[0].Packet, nil)
	r.settle()
	if sent := lock.delivered(); len(sent) != 2 || sent[1].QoS != 1 {
		t.Fatalf("after the release, the lock is sent %+v", sent)
	}
}

func TestACommandThatIsTooLargeForItsClientIsQuoted(t *testing.T) {
	r := newRig(t)
	lock := r.client(lasting("lock"), filter{Text: "door", QoS: 1})
	r.command(1)
	lock.send(brokerlink.Skip, lock.delivered()[0].Packet, nil)
	r.settle()
	r.wait(time.Second)
	r.expectReports(`client "lock": dropped 1 message for it, the last "unlock" to "door", because the client accepts no packet that large`)
}
