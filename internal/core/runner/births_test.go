package runner

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/wire"
	"github.com/hearthnet/bodyline/internal/lab/known"
)

// See journal/births.md.

const fromPhone = `mqtt_in "phone" {; topic = "phone"; payload = int;}; input "in" { type = int };`

// publish enters a message that has waited at its host, as the Body's broker does.
func (o *owner) publish(payload string, waited time.Duration) {
	c, _ := o.saved.Graph.Index("phone")
	inbox := o.config.Instances[c].Inbox
	message, err := inbox.ParseJSON(fmt.Appendf(nil, `{"payload":%q,"topic":"phone"}`, payload))
	o.must(err)
	feed := record.BrokerFeed{
		Inbox: o.saved.Graph.Nodes[c].Inbox, Count: 1, Values: wire.AppendBytes(nil, inbox.Append(nil, message)), Time: o.now, Age: int64(waited),
	}
	o.propose((&record.BrokerStep{Feeds: []record.BrokerFeed{feed}}).Record(), nil)
	o.live(o.now + int64(time.Millisecond))
}

// bornAt checks when each action of "act" was born, in whole seconds from start.
func (o *owner) bornAt(start int64, want ...int) {
	o.Helper()
	var got []int
	for _, chunk := range o.saved.Read(o.saved.Graph.Outbox("act"), 1, 1<<20, nil) {
		for count, origin := range chunk.Runs() {
			born, _ := o.saved.View.Clock.Earliest(origin.Birth.Noted)
			got = append(got, slices.Repeat([]int{int(time.Duration(born-start).Round(time.Second) / time.Second)}, count)...)
		}
	}
	if !slices.Equal(got, want) {
		o.Errorf("the actions were born at %v, not %v", got, want)
	}
}

const actOnIt = `; exec "act" {; command = ["true"]; from = it;}`

func TestABlockThatHoldsAnOldCommandAddsOnlyItsWait(t *testing.T) {
	t.Parallel()
	for it, want := range map[string][]int{
		`sequence "it" {; from = phone; steps = [{ emit = 1 }, { wait = "5s", emit = 2 }, { wait = "3s", emit = 3 }];}`: {-100, -95, -92},

		`held "it" {; from = phone; when = value > 0; for = "5s";}`: {-95},
		`window "it" {; from = phone; for = "5s";}`:                 {-95},
		`delay "it" {; from = phone; for = "5s";}`:                  {-95},
		`debounce "it" {; from = phone; for = "5s";}`:               {-95},
	} {
		t.Run(strings.Fields(it)[0], func(t *testing.T) {
			o := newOwner(t, fromPhone+it+actOnIt)
			o.without()
			start := o.now
			o.publish("1", 100*time.Second)
			o.without() // The birth is saved with the wait.
			o.live(o.now + int64(time.Minute))
			o.bornAt(start, want...)
		})
	}
}

func TestAnAlarmIsAsNewAsTheLastValueThatConfirmedIt(t *testing.T) {
	t.Parallel()
	o := newOwner(t, fromPhone+`held "it" {; from = phone; when = value > 0; for = "20s";}`+actOnIt)
	start := o.now
	o.publish("1", time.Hour)
	o.live(start + int64(10*time.Second))
	o.publish("2", 0)
	o.live(o.now + int64(time.Minute))
	o.bornAt(start, 20)
}

func TestATurnAbsorbsOnlyTheLatenessOfACommandThatWouldHaveWaitedForIt(t *testing.T) {
	t.Parallel()
	for _, it := range []string{`rate_limit "it" {; from = phone; every = "12s"; excess = "latest";}`, `delay "it" {; from = phone; spacing = "12s";}`} {
		for waited, want := range map[time.Duration]int{5 * time.Second: 12, 106 * time.Second: -88} {
			t.Run(fmt.Sprint(it[:5], waited), func(t *testing.T) {
				o := newOwner(t, fromPhone+it+actOnIt)
				start := o.now
				o.publish("1", 0)
				o.live(start + int64(6*time.Second))
				o.publish("0", waited)
				o.live(o.now + int64(time.Minute))
				o.bornAt(start, 0, want)
			})
		}
	}
}

// See journal/bugs/expiry-up-to-a-second-late.md.
func TestAHoldUpOfUnderASecondAgesTheLaterTurnsOfASpacing(t *testing.T) {
	t.Parallel()
	o := newOwner(t, fromPhone+`delay "it" {; from = phone; spacing = "12s";}`+actOnIt)
	start := o.now
	for range 3 {
		o.publish("1", 0)
	}
	o.planAfter(12*time.Second + 800*time.Millisecond)
	o.without()
	o.live(o.now + int64(time.Minute))
	o.bornAt(start, 0, 12, 24)
}

// See journal/bugs/loop-renews-old-command.md.
func TestALoopsDelayKeepsACommandOld(t *testing.T) {
	if t.Parallel(); known.Bug(t, "the actions were born at [-100 1 2]") {
		return
	}
	o := newOwner(t, fromPhone+`merge "it" { from = [phone, again] }; filter "more" {; from = it; when = value < 3;};
		map "next" {; from = more; to = value + 1;}; delay "again" {; from = next; type = int; for = "1s";}`+actOnIt)
	start := o.now
	o.publish("1", 100*time.Second)
	o.live(o.now + int64(time.Minute))
	o.bornAt(start, -100, -99, -98)
}

func TestAHistoryDatesAMessageByItsEntryAndThePlannedWaits(t *testing.T) {
	t.Parallel()
	const waits = `delay "first" {; from = %s; for = "2m";}; output "seen" { from = first };
		%s "second" {; from = first; for = "2m";}; history "kept" { from = second }`
	for _, from := range []string{"phone", "[phone, in]"} {
		for _, second := range []string{"delay", "debounce"} {
			t.Run(from+second, func(t *testing.T) {
				o := newOwner(t, fromPhone+fmt.Sprintf(waits, from, second))
				start := o.now
				o.publish("1", 3*time.Minute)
				o.planAfter(8 * time.Minute) // The first wait ends late, and the second runs its full length.
				o.without()
				o.live(o.now + int64(time.Hour))
				o.keeps(start, "1@4")
			})
		}
	}
}
