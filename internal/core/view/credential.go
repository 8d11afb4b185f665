package view

import (
	"reflect"
	"slices"

	"github.com/hearthnet/bodyline/internal/core/ident"
)

// OwnerRole is the Role of a token that may do all that a member may.
const OwnerRole = "owner"

// Credential is what a client has shown: a token's hashed secret, or else a key.
type Credential struct {
	Token ident.Hash `json:"token,omitzero"`
	Key   ident.Key  `json:"key,omitzero"`
}

// Scope is the inputs and outputs to which a token is confined. A nil one confines nothing.
type Scope struct {
	Inputs  []string `json:"inputs,omitempty"`
	Outputs []string `json:"outputs,omitempty"`
	// Renamed gives the present name of each of those that has been renamed. The token does not cover
	// that name, but works again if the rename is undone.
	Renamed map[string]string `json:"renamed,omitempty" since:"6"`
}

// Names lists the inputs and the outputs.
func (s *Scope) Names() []string { return slices.Concat(s.Inputs, s.Outputs) }

// NoteRename adds to Renamed.
func (s *Scope) NoteRename(name, present string) {
	if s.Renamed == nil {
		s.Renamed = map[string]string{}
	}
	s.Renamed[name] = present
}

// HasInput reports whether the token may send to an input.
func (s *Scope) HasInput(name string) bool { return s == nil || slices.Contains(s.Inputs, name) }

// HasOutput reports whether the token may follow an output.
func (s *Scope) HasOutput(name string) bool { return s == nil || slices.Contains(s.Outputs, name) }

// HasToken reports whether the Body has a token that equals this one in every field.
func (v *View) HasToken(token Token) bool {
	return slices.ContainsFunc(v.Tokens, func(t Token) bool { return t.Secret == token.Secret && reflect.DeepEqual(t, token) })
}

// Admits reports whether the credential has any role.
func (v *View) Admits(c Credential) bool {
	role, _ := v.RoleOf(c)
	return role != ""
}

// RoleOf returns "" for a stranger. The role holds only within the scope.
func (v *View) RoleOf(c Credential) (string, *Scope) {
	if v.Owner(c.Key) != nil {
		return OwnerRole, nil
	}
	if token := v.tokenOf(c); token != nil {
		return token.Role, token.Scope
	}
	return "", nil
}

func (v *View) tokenOf(c Credential) *Token {
	for i := range v.Tokens {
		token, shown := &v.Tokens[i], c.Token
		if token.IsKey {
			shown = c.Key
		}
		if !shown.IsZero() && token.Secret == shown {
			return token
		}
	}
	return nil
}
