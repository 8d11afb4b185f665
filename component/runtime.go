package component

import (
	"context"
	"net"
	"time"
)

// Inbox is the input number of values that come from outside the Body: what clients send to an
// input, a source's readings, and an effect's results.
const Inbox = -1

// Context is a component's only way to change anything. What one call does through it is saved
// atomically with the value that caused it, or not at all. A call may be abandoned and made
// again, here or on another host, so it must leave no trace elsewhere.
type Context interface {
	// Now is the Body's time at this step, unless the Kind Replays.
	Now() time.Time
	// Stamp turns a time into a form that can be kept in state, and When turns it back.
	Stamp(at time.Time) Stamp
	When(stamp Stamp) time.Time
	// Evaluator computes expressions at Now, more cheaply than Expr.Eval. It is for this call only.
	Evaluator() *Evaluator
	// Emit sends v on one of the component's ports.
	Emit(port int, v Value)
	// Hand puts v in the outbox of an output or effect.
	Hand(v Value)
	// Load returns the state saved under key.
	Load(key string) (Value, bool)
	// Store saves v, which has the component's state type, under key.
	Store(key string, v Value)
	// Delete removes the state under key.
	Delete(key string)
	// SetTimer makes the timer with this name fire once, at or after at. Setting it again for the
	// same time changes nothing, even if a correction of the Body's time has moved it since.
	SetTimer(name string, at time.Time)
	// CancelTimer stops the timer with this name, if it is set.
	CancelTimer(name string)
	// Timer returns when the timer with this name is due.
	Timer(name string) (time.Time, bool)
	// Report writes to the error stream without failing the call, as for a skipped schedule.
	Report(cause string)
}

// Stamp is a moment from which or until which a component measures. When the Body's time is
// corrected, it moves as a timer does, and so keeps its distance from Now. A plain time in state
// is a date, and stays as it is.
type Stamp struct {
	// Nanos is the Unix time as the Body reckoned it in Epoch.
	Nanos, Epoch int64
}

// Processor is a component's behaviour. It keeps nothing between calls except through the
// Context. An error or a panic undoes the call and sends the value to the error stream, as
// does a call of more than 10 s. Calls come one at a time, unless an earlier one was given up.
type Processor interface {
	// Process handles one value. The input is a position in the component's links, or Inbox.
	Process(ctx Context, input int, v Value) error
}

// Beginner is a Processor that acts once when it is first deployed, and again after each edit.
type Beginner interface {
	Begin(ctx Context) error
}

// Waker is a Processor that sets timers.
type Waker interface {
	// Wake handles a timer that was due at due. The timer is no longer set.
	Wake(ctx Context, name string, due time.Time) error
}

// Dated is a Waker whose timers stand for dates. When the Body's time is corrected, other timers
// keep their durations; these keep their dates, and Begin is called again.
type Dated interface {
	Beginner
	KeepsDates()
}

// Site is the host on which a source or effect runs.
type Site interface {
	// Body, Host and Component name what is running, and where.
	Body() string
	Host() string
	Component() string
	// Secret returns a secret that the host's owner stored under name.
	Secret(name string) (string, error)
	// Path resolves a program's file name inside the folders that the host's owner offered.
	Path(name string) (string, error)
	// Dial opens a TCP connection to host:port, if the host's owner lets the Body reach it.
	Dial(ctx context.Context, address string) (net.Conn, error)
	// Command fails unless the host's owner lets the Body run a command that starts with argv.
	Command(argv []string) error
}

// Source brings readings from a device into the Body. It runs on one host at a time.
type Source interface {
	// Run offers readings, which have the inbox type, until ctx ends. It calls offer from one
	// goroutine at a time, and offer blocks while too many readings are unsaved. Unless nil,
	// settled is called later, in order, with whether that reading was saved.
	// If Run fails, the host saves what was offered, and stops offering to run the component for
	// a while. After a run of 10 s or more it first tries again, unless the error is from Failed.
	Run(ctx context.Context, site Site, offer func(v Value, settled func(saved bool))) error
}

// Action is one saved value for an effect to act on.
type Action struct {
	Value Value
	// Token is the same on every attempt at this value, and differs from all others.
	Token string
	// Epoch grows with every plan. A receiver that refuses a lower one is safe from late actions.
	Epoch uint64
	Seq   uint64
	// Handed is the Body's time when the value that led to this one was saved, or its timer was due, and Now is the Body's time now.
	Handed, Now time.Time
	// BeforeOutage is Handed as it was first noted, if the Body has been down since then, and is otherwise zero.
	// Its Epoch is negative if that time was the end of a wait, which came only after the outage.
	BeforeOutage Stamp
	// Lease fails, with ErrNotDone, if another host may have taken over since Act was called, or the value expired before the first call.
	// An effect that must first do something slow, such as connect, calls it just before it acts.
	Lease func() error
}

// Effect acts on the world, only on saved values, in order, on one host at a time.
type Effect interface {
	// Act performs one action. Its results, which have the inbox type, return to the Processor.
	Act(ctx context.Context, site Site, action Action) (results []Value, err error)
}

// Prober is a Source or Effect that can tell whether a host could run it now.
type Prober interface {
	Probe(site Site) error
}

// Shutter is a Processor that can say whether it would pass no value at all, which `bodyline why` reports.
type Shutter interface {
	// Shut is given the state that has no key. If there is none, stored is false.
	Shut(now time.Time, state Value, stored bool) bool
}

// OutageNotice is what a host sends once the Body has had no majority for a while.
type OutageNotice struct {
	After time.Duration
	Send  func(ctx context.Context, site Site, action Action) error
}

// OutageTeller is an Effect that may have such a notice. Only the first in a program counts.
type OutageTeller interface {
	OutageNotice() *OutageNotice
}

// Instance is one component, built and ready to run.
type Instance struct {
	Processor Processor
	// Source or Effect is set if the component is one.
	Source Source
	Effect Effect
	// From and Ports are the types of the component's links and ports, in order.
	From, Ports []*Type
	// Inbox, Outbox and State are nil where the component has none.
	Inbox, Outbox, State *Type
	// Zone is set for an input, where it is that of the times which webhooks give without an offset, and for a history.
	Zone *time.Location
	// Present, unless nil, gives a value of the main port's type. Slots is what Builder.Latest named, by link.
	Present PresentFunc
	Slots   []string
	// KeyRecords fingerprints the records that its key is made from whole, and is 0 if there are none.
	KeyRecords uint64
	// ZeroDigits is how many the key for 0 has, if its keys are numbers to which the first release gave a sign at zero.
	ZeroDigits uint8
	// Unchecked is set if nothing has shown that the values it emits and stores have their types.
	Unchecked bool
	// Apart is set if its calls may take long, or keep the values that they see.
	Apart bool
	// LimitsItself is set if it ends those calls that take too long, so that its host need not give any up.
	LimitsItself bool
	// Live is set if its calls see the present time even in a backlog, and Paced if its timers also space values out.
	Live, Paced bool
	// Retired is set if Err is only a retired setting, and gives its edit.
	Retired bool
	// MemoryBytes is what a host must set aside while it runs there.
	MemoryBytes int64
	// Err says why this host cannot run the component. The other fields are then unset, unless it is Built.
	Err error
}

// Built reports whether the host knows the component's types, and so can read what it has saved.
func (i *Instance) Built() bool { return i.Err == nil || i.Retired }
