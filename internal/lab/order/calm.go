package order

import (
	"cmp"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/core/graph"
	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/core/ledger"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/shape"
	"github.com/hearthnet/bodyline/internal/core/view"
	"github.com/hearthnet/bodyline/internal/lang/trial"
)

// A Body whose program is edited while values wait must give what a case gives, in which none does. See journal/edits-under-test.md.

// Deploy is one that a Body has accepted with no question about values that wait.
type Deploy struct {
	Program *shape.Program
	// DryRun is what that said just before.
	DryRun []record.Change
	// Began is set if it took several tries, or had state to discard. What happens from then until its record may meet either program.
	Began view.Noted
}

// Calm gathers from a Body's log when each value was saved and each program deployed.
type Calm struct {
	Tally Tally
	kinds *component.Registry
	// sent has each input's values and deploys the programs, both in order, of which events has had so many.
	sent    map[string][]int64
	deploys []Deploy
	saved   map[string]int
	log     *ledger.Ledger
	program ident.Hash
	events  []event
}

// event is a deploy, or else a value for an input, by its first name.
type event struct {
	at     view.Noted
	deploy *Deploy
	input  string
	value  int64
}

// NewCalm starts from a Body's ledger as it was founded.
func NewCalm(kinds *component.Registry, sent map[string][]int64, deploys []Deploy, founded *ledger.Ledger) *Calm {
	return &Calm{Tally: Tally{}, kinds: kinds, sent: sent, deploys: deploys, saved: map[string]int{}, log: founded, program: founded.View.Program}
}

// Apply takes the log's next entry.
func (c *Calm) Apply(term uint64, data []byte) (err error) {
	c.log.Apply(c.log.Index+1, term, data, func(record.Result, *record.Rejection) { err = cmp.Or(err, c.follow()) })
	return cmp.Or(err, c.log.Err())
}

func (c *Calm) follow() error {
	if c.log.View.Program != c.program {
		if c.program = c.log.View.Program; len(c.deploys) == 0 || c.program != ident.Sum(graph.EncodeProgram(c.deploys[0].Program)) {
			return fmt.Errorf("entry %d deploys a program that was refused", c.log.Index)
		}
		c.events, c.deploys = append(c.events, event{at: c.log.Deployed, deploy: &c.deploys[0]}), c.deploys[1:]
	}
	for i, node := range c.log.Graph.Nodes {
		name := FirstName(c.log.Graph.Components[i].Name)
		for values := c.sent[name]; c.saved[name] < len(values) && c.saved[name] < int(c.log.Flows[node.Inbox].Head); c.saved[name]++ {
			c.events = append(c.events, event{at: view.Noted{At: c.log.SentAt, Epoch: c.log.SentIn}, input: name, value: values[c.saved[name]]})
		}
	}
	return nil
}

// Finish follows the last entry of a Body at rest. given has what each output and effect has given, by its first name.
func (c *Calm) Finish(given map[string][]string) error {
	p := &calmPlay{Calm: c, given: map[string][]deed{}, latitude: newLatitude(), moved: len(c.log.View.Clock.Corrections) > 0}
	if err := p.play(); err != nil {
		return err
	}
	for _, name := range slices.Sorted(maps.Keys(p.given)) {
		var want []string
		for _, d := range p.given[name] {
			if p.cut.IsZero() || d.at.Before(p.cut) {
				want = append(want, d.what)
			}
		}
		got, level := given[name], p.levels[name]
		switch {
		case level == unknown || level == unordered && !p.cut.IsZero():
			c.Tally["values that the rules leave open"] += len(got)
			continue
		case level == unordered:
			got, want = slices.Sorted(slices.Values(got)), slices.Sorted(slices.Values(want))
			c.Tally["values compared in any order"] += len(want)
		case !p.cut.IsZero():
			c.Tally["values after a busy deploy"] += max(len(got)-len(want), 0)
			got = got[:min(len(got), len(want))]
			fallthrough
		default:
			c.Tally["values compared in order"] += len(want)
		}
		if !slices.Equal(got, want) {
			return fmt.Errorf("%s gave %q, but %q where no value waits", name, got, want)
		}
	}
	return nil
}

// calmPlay is the case.
type calmPlay struct {
	*Calm
	latitude
	machine *trial.Case
	program *shape.Program
	given   map[string][]deed
	// moved is set if the Body's time has been corrected, which a case's never is.
	moved bool
	// stirred is when a value last came or a timer fired. From cut on, the deploy of that time may have had either effect.
	now, stirred, cut time.Time
	// causer is the last deploy, as long as nothing else can have caused an action.
	causer *Deploy
}

type deed struct {
	what string
	at   time.Time
}

func (p *calmPlay) play() error {
	for _, e := range p.events {
		at := time.Unix(0, p.log.Corrected(e.at))
		if p.machine == nil {
			p.machine, p.now = trial.NewCase(p.kinds, at), at
		}
		err := p.advance(at)
		if err == nil && e.deploy != nil {
			err = p.deploy(e.deploy)
		} else if err == nil {
			c := slices.IndexFunc(p.program.Components, func(c shape.Component) bool { return FirstName(c.Name) == e.input })
			p.stirred, p.causer = p.now, nil
			err = cmp.Or(p.machine.Send(c, component.Int(e.value)), p.collect())
		}
		if err != nil {
			return err
		}
	}
	return p.advance(time.Unix(0, p.log.Time))
}

func (p *calmPlay) advance(until time.Time) error {
	for due, any := p.machine.Due(); any && !due.After(until); due, any = p.machine.Due() {
		if due.After(p.now) {
			p.now = due
		}
		p.stirred = p.now
		if err := cmp.Or(p.machine.Advance(p.now), p.collect()); err != nil {
			return err
		}
	}
	if until.After(p.now) {
		p.now = until
	}
	return p.machine.Advance(p.now)
}

func (p *calmPlay) deploy(d *Deploy) error {
	if began := time.Unix(0, p.log.Corrected(d.Began)); d.Began.At != 0 && p.stirred.After(began) && p.cut.IsZero() {
		p.cut = began
	}
	_, hadTimers := p.machine.Due()
	if p.causer = d; p.program == nil {
		p.causer = nil // The first deploy has no dry run.
	}
	p.program = d.Program
	err := p.machine.Deploy(d.Program)
	if err == nil {
		p.widen(d.Program.Components, p.machine.Instance, p.moved)
		err = p.collect()
	}
	if hadTimers {
		p.causer = nil
	}
	return err
}

var said = regexp.MustCompile(`door\d+ (-?\d+)`)

// Said returns what the body of a request says, and the answer to it.
func Said(text string) (what, answer string) {
	if found := said.FindStringSubmatch(text); found != nil {
		return found[0], found[1]
	}
	return text, ""
}

// collect takes what has been handed to each output and effect, and answers each request at once.
func (p *calmPlay) collect() error {
	for c := 0; c < len(p.program.Components); c++ {
		described, instance := &p.program.Components[c], p.machine.Instance(c)
		name, handed := FirstName(described.Name), p.machine.Take(c)
		if described.Outbox != "" && described.Broker == nil && p.given[name] == nil {
			p.given[name] = []deed{}
		}
		if len(handed) > 0 && described.Edge == shape.Effect && p.causer != nil && p.cut.IsZero() && p.levels[name] != unknown {
			if p.Tally["effects that a deploy set off"]++; !namesAction(p.causer.DryRun, described.Name) {
				return fmt.Errorf("%s acts after a deploy whose dry run said only %+v", described.Name, p.causer.DryRun)
			}
		}
		for _, v := range handed {
			what, answer := Said(instance.Outbox.Format(v))
			if described.Broker == nil {
				p.given[name] = append(p.given[name], deed{what, p.now})
			}
			if described.Inbox != "" {
				message, err := instance.Inbox.FromJSON(nil, []byte(`{"payload":`+strconv.Quote(answer)+`}`))
				decoded, other := instance.Inbox.Decode(message)
				if err = cmp.Or(err, other); err != nil {
					return err
				}
				if err := p.machine.Send(c, decoded); err != nil {
					return err
				}
			}
		}
		if len(handed) > 0 && described.Inbox != "" {
			c = -1 // Through the broker, an answer can reach an earlier block.
		}
	}
	return nil
}

func namesAction(changes []record.Change, effect string) bool {
	return slices.ContainsFunc(changes, func(c record.Change) bool {
		return c.Name() == effect && slices.ContainsFunc(c.Notes, func(note string) bool { return strings.HasPrefix(note, "it acts ") })
	})
}
