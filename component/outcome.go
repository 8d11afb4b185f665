package component

import (
	"errors"
	"time"
)

// An error from Effect.Act that is none of these means that the action may have happened. It
// is tried again if the effect is repeatable, and is otherwise kept as in doubt.
var (
	// ErrNotDone matches errors from NotDone.
	ErrNotDone = errors.New("the action did not happen")
	// ErrFailed matches errors from Failed.
	ErrFailed = errors.New("the action failed for good")
	// ErrInDoubt matches errors from InDoubt.
	ErrInDoubt = errors.New("the action may have happened")
	// ErrUnheeded matches errors from Unheeded.
	ErrUnheeded = errors.New("the action reached nobody")
)

// NotDone marks an error from Effect.Act after which the action has certainly not happened, such
// as a refused connection. The action is tried again, and those behind it wait.
func NotDone(err error) error { return outcomeError{err, ErrNotDone} }

// Unheeded is NotDone for an action that reached nobody, if that may be as intended. The Effect must give it only for a
// limited time. The wait is no trouble, but a value that expires in it goes to the error stream like any other.
func Unheeded(err error) error { return outcomeError{NotDone(err), ErrUnheeded} }

// Failed marks an error from Effect.Act that trying again would not cure. The value goes to the
// error stream.
func Failed(err error) error { return outcomeError{err, ErrFailed} }

// InDoubt marks an error from Effect.Act after which the action may have happened, and trying
// again would tell no more. The value is kept as in doubt, even if the effect is repeatable.
func InDoubt(err error) error { return outcomeError{err, ErrInDoubt} }

// RetryAfter wraps an error from Effect.Act with the device's wish for no actions during Wait. It holds
// wherever the effect runs next, until the effect is edited, and for LongestRetryAfter at most.
// From Prober.Probe, it sets the pause before the next probe, which otherwise doubles from 250 ms to 10 s.
type RetryAfter struct {
	Err  error
	Wait time.Duration
}

// LongestRetryAfter bounds how long one answer can silence an effect.
const LongestRetryAfter = time.Hour

func (r RetryAfter) Error() string { return r.Err.Error() }
func (r RetryAfter) Unwrap() error { return r.Err }

type outcomeError struct {
	error
	outcome error
}

func (e outcomeError) Unwrap() []error { return []error{e.error, e.outcome} }

// Expirer is an Effect whose actions are pointless once they are late. A value that has waited
// longer than Expiry goes to the error stream instead. Zero means that values never expire.
type Expirer interface {
	Expiry() time.Duration
}

// Limited is an Effect that ends each action within Timeout. An action shows as stuck once it has gone on
// for 10 s more than that, or for 10 s in all if its Effect has no limit.
type Limited interface {
	Timeout() time.Duration
}

// MaxParallel bounds the actions of one Effect that are under way at once.
const MaxParallel = 64

// Overlapper is an Effect whose actions need not wait for each other, so that the round trip to its device does not
// bound its rate. Act is called from that many goroutines, and the world may see neighbouring actions in any order.
// Results still return in order.
type Overlapper interface {
	Parallel() int
}

// AheadClaimer is an Effect that may ask its host to claim many values in one save, and not each just before its action.
// That is faster, above all on a slow link, but a host that is lost then leaves values in doubt that it never began.
// A repeatable Effect always claims ahead, since a successor carries those values out.
type AheadClaimer interface {
	ClaimsAhead() bool
}

// Releaser is an Effect or Source that keeps something, such as a connection, between actions or runs. One
// may serve several Bodies at once, so it keeps one for each site's Body and Host.
type Releaser interface {
	// Release is called when the component has stopped running at a site.
	Release(site Site)
}

// Repeater is a Source whose device keeps some readings until they are saved, and gives them to the next
// host otherwise. Those do not count as lost.
type Repeater interface {
	Repeats(v Value) bool
}

// Tenancy is the Site that a Source gets from a Body.
type Tenancy interface {
	Site
	// Tenure identifies the source's present stay on this host, and counts the readings that
	// earlier calls of Run offered during it. Loss reports number readings from 1 in each tenure.
	Tenure() (id, offered uint64)
}
