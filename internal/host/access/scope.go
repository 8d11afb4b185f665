package access

import (
	"github.com/hearthnet/bodyline/api"
	"github.com/hearthnet/bodyline/internal/core/body"
	"github.com/hearthnet/bodyline/internal/core/shape"
	"github.com/hearthnet/bodyline/internal/core/view"
)

// maxScopeNames keeps the View small, which holds every token.
const maxScopeNames = 64

// CheckScope fails unless a new token's role can be confined, and the program has the names.
func CheckScope(s *view.Scope, role api.Role, program *body.Program) error {
	switch {
	case role != api.Use && role != api.Watch:
		return api.Errorf(body.Rejected, "only a use or watch token can name its inputs and outputs")
	case role == api.Watch && len(s.Inputs) > 0:
		return api.Errorf(body.Rejected, "a watch token cannot send, so it names only outputs")
	case len(s.Inputs)+len(s.Outputs) > maxScopeNames || len(s.Inputs)+len(s.Outputs) == 0: // or an empty list would allow all
		return api.Errorf(body.Rejected, "a token that names its inputs and outputs names from 1 to %d", maxScopeNames)
	}
	for _, name := range s.Inputs {
		if c, err := Find(program, name); err != nil || c.Edge != shape.Input {
			return api.Errorf(body.Rejected, "the program has no input named %q", name)
		}
	}
	for _, name := range s.Outputs {
		if c, err := Find(program, name); name != shape.Errors && (err != nil || c.Outbox == "" && !c.History) {
			return api.Errorf(body.Rejected, "the program has no output named %q", name)
		}
	}
	return nil
}

// ErrConfined is the same whether or not what was asked for exists.
var ErrConfined = api.Errorf(api.Forbidden, "this token may only send to the inputs, and receive from the outputs, that it names")
