package runner

import (
	"fmt"
	"testing"
	"time"

	"github.com/hearthnet/bodyline/internal/core/preview"
	"github.com/hearthnet/bodyline/internal/core/record"
)

// See journal/deploy-frontier.md.

// trying is one deploy, which its host tries again and again.
type trying struct {
	*owner
	deploy *record.Deploy
	facts  preview.Facts
}

func (o *owner) begins(source string) *trying {
	return &trying{owner: o, deploy: &record.Deploy{Program: o.checked(source, false)}}
}

func (d *trying) try(when string, refused bool) record.Result {
	d.Helper()
	result, rejection := preview.CheckDeploy(d.speculative, d.deploy, d.facts)
	if d.facts.Frontier = result.Frontier; (rejection != nil) != refused {
		d.Fatalf("%s: %v", when, rejection)
	}
	return result
}

const farAndDiary, readsFar = `input "in" { type = int }; map "far" {; from = in; to = value;}; output "diary" { from = far };`, `output "out" { from = far }`

// busyLink has one value wait for far. Each call of next lets all pass, and leaves a new one waiting, under the same plan.
func (o *owner) busyLink() (next func()) {
	thaw := o.freeze("far")
	o.tellLater("in", "1")
	return func() {
		thaw()
		o.runUntil(o.now)
		o.sites, o.frozen = o.sites[:1], true
		o.tellLater("in", "1")
	}
}

func TestADeployWaitsOnlyForTheValuesFromBeforeItsFirstTry(t *testing.T) {
	t.Parallel()
	o := newOwner(t, farAndDiary)
	next := o.busyLink()
	d := o.begins(farAndDiary + readsFar)
	d.try("at first", true)
	o.tellLater("in", "1")
	d.try("while the first value waits", true)
	next()
	o.begins(farAndDiary+readsFar).try("at another deploy of that program", true)
	d.try("once only a later one waits", false)
}

func TestADeployWaitsForTheTimersThatWereDueAtItsFirstTry(t *testing.T) {
	t.Parallel()
	const base = `input "in" { type = int }; delay "slow" {; from = in; for = "1s";}; output "diary" { from = slow };`
	o := newOwner(t, base)
	start := o.now
	o.tell("in", "1")
	o.now += int64(500 * time.Millisecond)
	o.tell("in", "2")
	// The block has a host, which may have died, or whose word is on its way.
	o.speculative.Time = start + int64(1200*time.Millisecond)
	d := o.begins(base + `output "out" { from = slow }`)
	d.try("while the first is overdue", true)
	o.live(start + int64(1300*time.Millisecond))
	o.speculative.Time = start + int64(1700*time.Millisecond)
	if c, _ := o.speculative.Graph.Index("slow"); !o.speculative.IsOverdue(c) {
		t.Fatal("the second timer is not overdue")
	}
	d.try("once only the second is", false)
}

const busyRequest = `input "in" { type = int }; input "side" { type = int }; request "r" {; from = in; url = "http://shop"; payload = int;};
	map "far" {; from = [r, side]; to = value;}; output "diary" { from = far };`

func TestADeployPassesBehindARequestThatIsNeverIdle(t *testing.T) {
	t.Parallel()
	o := newOwner(t, busyRequest)
	o.tellLater("in", "1")
	d := o.begins(busyRequest + readsFar)
	d.try("at first", true)
	o.tellLater("in", "2")
	d.try("while the first action waits", true)
	o.endAction("r", 1)
	d.try("once only a later one does", false)
}

// A request's answer enters later than the first try, though it stems from before.
func TestADeployCountsLaterValuesIfAnEarlierRequestWasUnanswered(t *testing.T) {
	t.Parallel()
	o := newOwner(t, busyRequest)
	thaw := o.freeze("far")
	o.tell("in", "1")
	d := o.begins(busyRequest + readsFar)
	d.try("at first", true)
	o.answer("r", 1, "1")
	d.try("while its answer waits", true)
	thaw()
	o.runUntil(o.now)
	d.try("once that has passed", false)
}

func TestADeployIsTriedAgainHoweverLongItsFirstTryTook(t *testing.T) {
	t.Parallel()
	o := newOwner(t, farAndDiary)
	o.busyLink()
	d, tries := o.begins(farAndDiary+readsFar), preview.Tries{}
	if _, again := tries.Again(d.try("at first", true), preview.Finishing); !again {
		t.Error("there is no second try")
	}
	if _, again := tries.Again(d.try("while the value is stuck", true), preview.Finishing); again {
		t.Error("there is a third, though nothing has moved")
	}
}

func TestADeployWaitsForALaterValueThatIsBetweenTwoOfItsEdits(t *testing.T) {
	t.Parallel()
	const source = `input "in" { type = int }; map "degrees" {; from = in; to = value%s;}; map "far" {; from = degrees; to = value;};
		filter "hot" {; from = far; when = value > %d;}; output "alarm" { from = hot }`
	for _, c := range []struct {
		unit    string
		refused bool
	}{{" * 10", false}, {"", true}} {
		o := newOwner(t, fmt.Sprintf(source, " * 10", 300))
		next := o.busyLink()
		d := o.begins(fmt.Sprintf(source, c.unit, 30))
		d.try("at first", true)
		next()
		d.try("once only a later one waits", c.refused)
	}
}
