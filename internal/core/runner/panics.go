package runner

import (
	"fmt"

	"github.com/hearthnet/bodyline/internal/lang/value"
)

func guard(f func() error) (err error) {
	defer catch(&err)
	return f()
}

// refusal is the panic by which a Context method stops a call that breaks a limit.
type refusal struct{ error }

func refuse(format string, args ...any) { panic(refusal{fmt.Errorf(format, args...)}) }

// panicked is the error of a call that ended in any other panic.
type panicked struct{ error }

func catch(err *error) {
	switch cause := recover().(type) {
	case nil:
	case refusal:
		*err = cause.error
	default:
		if *err = (panicked{fmt.Errorf("panic: %v", cause)}); cause == any(value.ErrTooManyItems) { // a conversion's limit
			*err = value.ErrTooManyItems
		}
	}
}

// noteDefect reports whether a call's error ends the Runner. A panic in a standard kind is a bug of Bodyline's, and may
// come from what only this Runner has in memory. See journal/bugs/own-panic-fails-a-value.md.
func (u *unit) noteDefect(err error) bool {
	r := u.runner
	if _, is := err.(panicked); !is || u.instance.Unchecked || !r.Retries { //nolint:errorlint // to unwrap would run a kind's code
		return false
	}
	u.held = true
	r.defect = fmt.Errorf("%s: %w", r.graph.Components[u.index].Name, err)
	return true
}

// Defect, unless nil, is why the Runner has stopped. Another must start from the log.
func (r *Runner) Defect() error { return r.defect }
