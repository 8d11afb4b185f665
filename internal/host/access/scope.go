package access

import (
	"net/url"
	"slices"
	"strings"

	"github.com/hearthnet/bodyline/internal/client/protocol"
	"github.com/hearthnet/bodyline/internal/core/body"
	"github.com/hearthnet/bodyline/internal/core/shape"
)

// maxScopeNames keeps the View small, which holds every token.
const maxScopeNames = 64

// Scope is the inputs and outputs to which a token is confined. A nil one confines nothing.
//
// It is saved within the token's role, as in "use input=a output=b". Whatever does not read it
// therefore finds a role that allows nothing. journal/apps.md has the alternatives.
type Scope struct{ Inputs, Outputs []string }

// ReadRole takes a saved role apart.
func ReadRole(saved protocol.Role) (protocol.Role, *Scope) {
	role, names, confined := strings.Cut(string(saved), " ")
	if !confined {
		return saved, nil
	}
	query, _ := url.ParseQuery(strings.ReplaceAll(names, " ", "&")) // What cannot be read is not allowed.
	return protocol.Role(role), &Scope{Inputs: query["input"], Outputs: query["output"]}
}

// Confine returns the role to save for a token, once the program is found to have the names.
func (s Scope) Confine(role protocol.Role, program *body.Program) (string, error) {
	switch {
	case role != protocol.Use && role != protocol.Watch:
		return "", protocol.Errorf(body.Rejected, "only a use or watch token can name its inputs and outputs")
	case role == protocol.Watch && len(s.Inputs) > 0:
		return "", protocol.Errorf(body.Rejected, "a watch token cannot send, so it names only outputs")
	case len(s.Inputs)+len(s.Outputs) > maxScopeNames || len(s.Inputs)+len(s.Outputs) == 0: // or an empty list would allow all
		return "", protocol.Errorf(body.Rejected, "a token that names its inputs and outputs names from 1 to %d", maxScopeNames)
	}
	saved := string(role)
	for _, name := range s.Inputs {
		if c, err := Find(program, name); err != nil || c.Edge != shape.Input {
			return "", protocol.Errorf(body.Rejected, "the program has no input named %q", name)
		}
		saved += " input=" + url.QueryEscape(name)
	}
	for _, name := range s.Outputs {
		if c, err := Find(program, name); name != shape.Errors && (err != nil || c.Outbox == "") {
			return "", protocol.Errorf(body.Rejected, "the program has no output named %q", name)
		}
		saved += " output=" + url.QueryEscape(name)
	}
	return saved, nil
}

// ErrConfined is the same whether or not what was asked for exists.
var ErrConfined = protocol.Errorf(protocol.Forbidden, "this token may only send to the inputs, and receive from the outputs, that it names")

// HasInput reports whether the token may send to an input.
func (s *Scope) HasInput(name string) bool { return s == nil || slices.Contains(s.Inputs, name) }

// HasOutput reports whether the token may follow an output.
func (s *Scope) HasOutput(name string) bool { return s == nil || slices.Contains(s.Outputs, name) }
