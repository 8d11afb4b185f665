package history

import (
	"fmt"
	"maps"
	"slices"
	"sync"

	"github.com/hearthnet/bodyline/internal/core/prefetch"
	"github.com/hearthnet/bodyline/internal/lab/workload"
)

// Rule names what a Violation broke.
type Rule string

// The rules.
const (
	Missing      Rule = "missing"       // a saved value never arrived, or was passed over
	Repeated     Rule = "repeated"      // a value arrived twice, or after a later one
	Phantom      Rule = "phantom"       // a value arrived that was refused, lost, filtered or never sent
	WrongResult  Rule = "wrong-result"  // a value differs from the calculation
	Inconsistent Rule = "inconsistent"  // a value of unknown outcome both entered the Body and did not
	Sequence     Rule = "sequence"      // sequence numbers skipped or went back
	Disagreement Rule = "disagreement"  // two readers saw different values at one sequence number
	Fork         Rule = "fork"          // two plans for an epoch, two records at a height, or two identities
	EpochBack    Rule = "epoch-back"    // an epoch went back
	WrongHost    Rule = "wrong-host"    // a delivery came from where its plan did not put the output
	WrongHolders Rule = "wrong-holders" // an epoch had two sets of holders, or a set lacked one
	Needs        Rule = "needs"         // a component was placed on a host that lacks what it needs
	FalseRefusal Rule = "false-refusal" // a component was refused for a reason that is not true
	Minority     Rule = "minority"      // a side without a majority saved something, or claimed one
	SlowRecovery Rule = "slow-recovery" // an output did not flow again in time
	EffectTwice  Rule = "effect-twice"  // an effect that is not repeatable was repeated
	EffectLost   Rule = "effect-lost"   // an effect was neither done nor reported in doubt
	LateCommand  Rule = "late-command"  // a command reached its device after its expiry
	ReadingLost  Rule = "reading-lost"  // a source's reading neither arrived nor was reported lost
	StaleRead    Rule = "stale-read"    // a read showed an older value than one that was confirmed before it began
	Intruder     Rule = "intruder"      // someone outside the Body was listened to
	Crash        Rule = "crash"         // a host ended by itself
	Stuck        Rule = "stuck"         // a healed Body did not become whole, or did not do as it was asked
)

// Violation is one broken promise.
type Violation struct {
	Rule   Rule   `json:"rule"`
	Detail string `json:"detail"`
}

func (v Violation) String() string { return string(v.Rule) + ": " + v.Detail }

// Summary counts what a Checker has seen, so that a run that checked nothing does not look good.
type Summary struct {
	Sent      int64 `json:"sent"`
	Saved     int64 `json:"saved"`
	Refused   int64 `json:"refused"`
	Lost      int64 `json:"lost"`
	Unknown   int64 `json:"unknown"`
	Delivered int64 `json:"delivered"`
	Tapped    int64 `json:"tapped"`
	// Compared counts the values that were held against another reader's.
	Compared int64 `json:"compared"`
	Claims   int64 `json:"claims"`
	Plans    int64 `json:"plans"`
	Readings int64 `json:"readings"`
	Effects  int64 `json:"effects"`
	// Reads counts the present values that hosts showed.
	Reads int64 `json:"reads"`
	// Requests counts the calls and webhooks that were answered with success.
	Requests int64 `json:"requests"`
	// Queries counts the whole answers of a history block, and Restores the backups that were recovered.
	Queries  int64 `json:"queries,omitempty"`
	Traces   int64 `json:"traces,omitempty"`
	Restores int64 `json:"restores,omitempty"`
	// HeldBehind counts the outputs that were excused from a recovery only because a source must keep its order with another's stuck values,
	// and HeldLate those of them that were then seen to be late. See journal/shared-connections.md.
	HeldBehind int64 `json:"held_behind,omitempty"`
	HeldLate   int64 `json:"held_late,omitempty"`

	Violations int64 `json:"violations"`
	// ByRule counts them all, of which First lists some.
	ByRule map[Rule]int64 `json:"violations_by_rule,omitempty"`
	// First holds the earliest violations of each kind. Later ones are mostly their consequences.
	First []Violation `json:"first_violations,omitempty"`
}

// Checker follows one Body that runs one generated program from its first value. Its methods,
// and those of what it hands out, may be called from any goroutine.
type Checker struct {
	mutex   sync.Mutex
	program *workload.Program
	summary Summary
	// reported counts the violations of each kind, which goes by their format, and for a Cut by their host too.
	reported map[string]int

	// oneCursor is set while the program is of a language in which a source waits behind another on any connection.
	oneCursor bool

	senders []*Sender
	outputs []*output // in the order of Program.Outputs
	// outputAt and ports are by position in Program.Components, and mostly nil.
	outputAt []*output
	ports    []*port
	anyPorts bool

	sending, telling, delivering waves
	replaying                    prefetch.Habit

	claims claims
	cut    *cut
	watch  *Recovery
	edges  edges
}

// New returns a Checker for a Body that runs program.
func New(program *workload.Program) *Checker {
	c := &Checker{
		program:  program,
		reported: map[string]int{},
		outputAt: make([]*output, len(program.Components)),
		ports:    make([]*port, len(program.Components)),
		claims:   newClaims(),
		edges:    newEdges(),
	}
	for _, at := range program.Outputs {
		o := &output{at: at, name: program.Components[at].Name, oracle: program.Oracle(at), lanes: map[laneKey]*lane{}}
		c.outputs, c.outputAt[at] = append(c.outputs, o), o
	}
	c.shareCommonPorts()
	return c
}

// Finish makes the checks that wait for the end. Call it once the Body is healed and has had time
// to deliver everything, which is when Outstanding is zero.
func (c *Checker) Finish() Summary {
	c.mutex.Lock()
	for _, s := range c.senders {
		s.finish()
	}
	c.finishPorts()
	c.finishEdges()
	c.mutex.Unlock()
	return c.Summary()
}

// Summary returns the counts and violations so far.
func (c *Checker) Summary() Summary {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	summary := c.summary
	summary.First, summary.ByRule = slices.Clone(summary.First), maps.Clone(summary.ByRule)
	return summary
}

// Report records a violation that the caller found for itself.
func (c *Checker) Report(rule Rule, format string, args ...any) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.violate(rule, format, args...)
}

func (c *Checker) violate(rule Rule, format string, args ...any) {
	c.violateAs(string(rule)+format, rule, format, args...)
}

// violateAs counts a violation, and lists it if it is among the first of its kind.
func (c *Checker) violateAs(kind string, rule Rule, format string, args ...any) {
	const keptPerKind = 5
	c.summary.Violations++
	c.summary.count(rule, 1)
	if c.reported[kind]++; c.reported[kind] <= keptPerKind {
		c.summary.First = append(c.summary.First, Violation{rule, fmt.Sprintf(format, args...)})
	}
}

func (s *Summary) count(rule Rule, n int64) {
	if s.ByRule == nil {
		s.ByRule = map[Rule]int64{}
	}
	s.ByRule[rule] += n
}

// Violated is the summary of one violation that no Checker saw.
func Violated(rule Rule, detail string) Summary {
	s := Summary{Violations: 1, First: []Violation{{rule, detail}}}
	s.count(rule, 1)
	return s
}

// position finds a component that the caller names, which must be in the program.
func (c *Checker) position(name string) int {
	at, ok := c.program.Index(name)
	if !ok {
		panic("history: the program has no component " + name)
	}
	return at
}

// Add counts in another Body's summary.
func (s *Summary) Add(other Summary) {
	const keptPerRule = 100
	s.Sent += other.Sent
	s.Saved += other.Saved
	s.Refused += other.Refused
	s.Lost += other.Lost
	s.Unknown += other.Unknown
	s.Delivered += other.Delivered
	s.Tapped += other.Tapped
	s.Compared += other.Compared
	s.Claims += other.Claims
	s.Plans += other.Plans
	s.Readings += other.Readings
	s.Effects += other.Effects
	s.Reads += other.Reads
	s.Requests += other.Requests
	s.Queries += other.Queries
	s.Traces += other.Traces
	s.Restores += other.Restores
	s.HeldBehind += other.HeldBehind
	s.HeldLate += other.HeldLate
	s.Violations += other.Violations
	for rule, n := range other.ByRule {
		s.count(rule, n)
	}
	kept := map[Rule]int{}
	s.First = slices.DeleteFunc(append(s.First, other.First...), func(v Violation) bool {
		kept[v.Rule]++
		return kept[v.Rule] > keptPerRule
	})
}
