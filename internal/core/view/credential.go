package view

import (
	"github.com/hearthnet/bodyline/internal/core/ident"
)

// OwnerRole is the Role of a token that may do all that a member may.
const OwnerRole = "owner"

// Credential is what a client has shown: a token's hashed secret, or else a key.
type Credential struct {
	Token ident.Hash `json:"token,omitzero"`
	Key   ident.Key  `json:"key,omitzero"`
}

// RoleOf returns "" for a stranger.
func (v *View) RoleOf(c Credential) string {
	if v.Owner(c.Key) != nil {
		return OwnerRole
	}
	for i := range v.Tokens {
		token, shown := &v.Tokens[i], c.Token
		if token.IsKey {
			shown = c.Key
		}
		if !shown.IsZero() && token.Secret == shown {
			return token.Role
		}
	}
	return ""
}
