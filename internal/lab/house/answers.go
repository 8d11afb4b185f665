package house

import (
	"fmt"
	"sync"
	"time"

	"github.com/hearthnet/bodyline/internal/lab"
)

// answers holds what the models expect and has not come yet, and judges what does come.
type answers struct {
	// mutex guards all of it. The generator holds it while the models run.
	mutex  sync.Mutex
	topics map[string]*topic
	// cause is the message that the models are working on.
	cause cause
	// owed counts the answers and acknowledgements that must still come.
	owed, checked int64
	wrong         []string
}

// cause is when a message was scheduled and sent, and the tally in which it counts.
type cause struct {
	due, sent time.Duration
	tally     *tally
}

// tally times the messages of one stretch, in microseconds.
type tally struct {
	latency, timers, generator lab.Histogram
	expected                   int64
}

type topic struct {
	answers *answers
	waiting []answer
}

type answer struct {
	cause
	n, x int
	// wait is the length of its timer, if any.
	wait time.Duration
	// optional is set once a later message has been sent that may have cancelled the timer.
	optional bool
}

func (a *answers) topic(name string) *topic {
	if a.topics == nil {
		a.topics = map[string]*topic{}
	}
	if a.topics[name] == nil {
		a.topics[name] = &topic{answers: a}
	}
	return a.topics[name]
}

func (t *topic) expect(n, x int) {
	t.answers.cause.tally.expected++
	t.after(0, n, x)
}

func (t *topic) after(wait time.Duration, n, x int) {
	t.answers.owed++
	t.waiting = append(t.waiting, answer{cause: t.answers.cause, n: n, x: x, wait: wait})
}

func (t *topic) cancel() {
	if last := len(t.waiting) - 1; last >= 0 && t.waiting[last].wait > 0 && !t.waiting[last].optional {
		t.waiting[last].optional = true
		t.answers.owed--
	}
}

func (a *answer) text() string { return fmt.Sprintf(`{"n":%d,"x":%d}`, a.n, a.x) }

// take judges an answer that has come.
func (a *answers) take(name, payload string, now time.Duration) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	t := a.topic(name)
	for len(t.waiting) > 0 && t.waiting[0].optional && t.waiting[0].text() != payload {
		t.waiting = t.waiting[1:]
	}
	if len(t.waiting) == 0 {
		a.fail("%s had %s, where nothing was due", name, payload)
		return
	}
	next := t.waiting[0]
	if t.waiting = t.waiting[1:]; !next.optional {
		a.owed--
	}
	a.checked++
	switch {
	case next.text() != payload:
		a.fail("%s had %s, where %s was due", name, payload, next.text())
	case now < next.sent+next.wait:
		a.fail("%s had %s after %v, where its timer is of %v", name, payload, now-next.sent, next.wait)
	case next.wait > 0:
		next.tally.timers.Add((now - next.due - next.wait).Microseconds())
	default:
		next.tally.latency.Add((now - next.due).Microseconds())
	}
}

// fail keeps the first few, since one wrong answer puts its topic out of step.
func (a *answers) fail(format string, args ...any) {
	if len(a.wrong) < 10 {
		a.wrong = append(a.wrong, fmt.Sprintf(format, args...))
	}
}

func (a *answers) locked(do func()) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	do()
}

// giveUp fails for all that is still owed.
func (a *answers) giveUp() {
	a.fail("%d answers and acknowledgements never came", a.owed)
	for name, t := range a.topics {
		for _, missing := range t.waiting {
			if !missing.optional {
				a.fail("%s never had %s", name, missing.text())
				break
			}
		}
	}
}
