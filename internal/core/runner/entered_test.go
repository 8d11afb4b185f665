package runner

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/hearthnet/bodyline/internal/core/disk"
	"github.com/hearthnet/bodyline/internal/core/handover"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/view"
	"github.com/hearthnet/bodyline/internal/lang/kinds/history"
)

// standstill is a store whose snapshot is itself, for a test that changes nothing while it reads.
type standstill struct{ memory }

func (s standstill) Snapshot() disk.Snapshot { return s }
func (standstill) Close()                    {}

// keeps checks each value of the history "kept", with the minutes from start to its time.
func (o *owner) keeps(start int64, want string) {
	o.Helper()
	c, _ := o.saved.Graph.Index("kept")
	frozen := o.saved.Freeze(c, standstill{o.disk})
	search, err := history.Query{}.Parse(time.Unix(0, o.now), time.UTC)
	o.must(err)
	_, points, err := search.Run(func(from, to string, visit func(string, []byte) bool) error {
		return frozen.Scan(from, to, func(name string, stored []byte) bool {
			_, data := handover.Unmark(stored)
			return visit(name, data)
		})
	})
	o.must(err)
	var got []string
	for p := range points {
		got = append(got, fmt.Sprintf("%s@%.0f", p.Value, p.Time.Sub(time.Unix(0, start)).Minutes()))
	}
	if strings.Join(got, " ") != want {
		o.Errorf("the history has %s, not %s", got, want)
	}
}

// journal/bugs/history-dates-late-values.md
func TestAHistoryKeepsAValueThatWaitedUnderItsOwnTime(t *testing.T) {
	const meters = `input "gas" { type = int }; input "power" { type = int }; map "far" {; from = gas; to = value;};`
	const both = `merge "it" { from = [far, power] };`
	for name, rest := range map[string]string{
		"two sources":     `history "kept" { from = [far, power] }`,
		"behind a merge":  both + `map "same" {; from = it; to = value;}; history "kept" { from = same }`,
		"paths that meet": both + lamp + `history "kept" { from = [lamp.on, lamp.other] }`,
	} {
		for _, restarts := range []bool{false, true} {
			t.Run(fmt.Sprint(name, "/", restarts), func(t *testing.T) {
				o := newOwner(t, meters+rest)
				o.without("far")
				start := o.now
				for n, input := range []string{"gas", "power", "gas", "power"} {
					o.now += int64(10 * time.Minute)
					o.tell(input, fmt.Sprint(n))
				}
				if restarts {
					o.restart()
				}
				o.planAfter(time.Hour)
				o.keeps(start, "0@10 1@20 2@30 3@40")
			})
		}
	}
}

func TestAHistoryDatesWhatADelayHeldByItsEnd(t *testing.T) {
	o := newOwner(t, `input "in" { type = int }; delay "later" {; from = in; for = "10m";}; history "kept" { from = later }`)
	start := o.now
	o.tell("in", "1")
	o.live(o.now + int64(time.Hour))
	o.keeps(start, "1@10")
}

// journal/bugs/history-dates-late-values.md
func TestAHistoryKeepsALateValuesTimeWhereAnswersAndPathsMeet(t *testing.T) {
	o := newOwner(t, `input "gas" { type = int }; input "power" { type = int }; input "ask" { type = int }; map "far" {; from = gas; to = value;};
		exec "look" {; from = ask; command = ["true"]; payload = int; emit = value;}; merge "it" { from = [far, power, look] };`+
		lamp+`history "kept" { from = [lamp.on, lamp.other] }`)
	o.without("far")
	start := o.now
	for n, input := range []string{"gas", "power"} {
		o.now += int64(10 * time.Minute)
		o.tell(input, fmt.Sprint(n))
	}
	o.planAfter(time.Hour)
	o.keeps(start, "0@10 1@20")
}

// Otherwise a sender's next value, which no outage has moved, would be kept before it.
func TestTheMarginOfAnOutageIsNoPartOfAValuesTime(t *testing.T) {
	const entered, margin = int64(time.Hour), int64(600 * time.Millisecond)
	r := new(Runner)
	s := scope{unit: &unit{turnState: turnState{runner: r}}, origin: record.Origin{Time: entered, Now: entered}}
	s.origin.Birth.Noted = view.Noted{At: entered, Epoch: 1}
	for saved := uint64(1); saved <= 3; saved++ { // It moves on by one block between outages.
		r.Clock.Since, r.Clock.Outages = saved+1, append(r.Clock.Outages, view.Outage{Before: saved + 1, Jumped: int64(time.Minute), Lag: margin})
		s.origin = s.origin.Corrected(&r.Clock, saved)
		if s.now = s.origin.Now; s.Entered().UnixNano() != entered {
			t.Errorf("after %d outages, it is %v late", saved, s.Entered().Sub(time.Unix(0, entered)))
		}
	}
}
