package judge

import (
	"cmp"
	"slices"

	"github.com/hearthnet/bodyline/internal/core/graph"
	"github.com/hearthnet/bodyline/internal/core/shape"
	"github.com/hearthnet/bodyline/internal/core/view"
)

// scopesSince is the first language whose deploys keep a token's scope from passing to another component.
const scopesSince = 6

// Narrowing returns what a deploy makes of a scope. That loses each name whose component goes, or which another takes.
func (b *Metadata) Narrowing(k *Carry) func(*view.Scope) *view.Scope {
	if k.Graph.Language < scopesSince {
		return func(scope *view.Scope) *view.Scope { return scope }
	}
	heirs := map[string]string{}
	for c, old := range k.Components {
		if old == graph.None {
			continue
		}
		before, after := &b.Graph.Components[old], &k.Graph.Components[c]
		if before.Edge == after.Edge && before.History == after.History {
			heirs[before.Name] = after.Name
		}
	}
	heirs[shape.Errors] = shape.Errors
	return func(scope *view.Scope) *view.Scope {
		next := new(view.Scope)
		keep := func(names []string) (kept []string) {
			for _, name := range names {
				heir := heirs[cmp.Or(scope.Renamed[name], name)]
				if _, taken := k.Graph.Index(name); heir == "" || heir != name && taken {
					continue
				}
				kept = append(kept, name)
				if heir != name {
					next.NoteRename(name, heir)
				}
			}
			return kept
		}
		next.Inputs, next.Outputs = keep(scope.Inputs), keep(scope.Outputs)
		return next
	}
}

// HookRole is that of a token whose name is its input's.
const HookRole = "hook"

// hooksSince is the first language whose deploys keep such a token from passing to another input.
const hooksSince = 7

// HookFate is what a deploy does to a hook token.
type HookFate struct {
	// Was and Is are the names of its input before and after. Was is empty if the token was issued ahead of one, and Is also if that goes.
	Was, Is string
	// Taken is set if another input gets the token's name.
	Taken, Ends bool
}

// HookFate ends a token whose input goes or leaves its name to another. A rename leaves it, so that it works again if that is undone.
func (b *Metadata) HookFate(k *Carry, token view.Token) (fate HookFate) {
	if old, exists := b.Graph.Index(cmp.Or(token.Moved, token.Name)); exists && b.Graph.Components[old].TakesSends() {
		fate.Was = b.Graph.Components[old].Name
		if c := slices.Index(k.Components, old); c >= 0 && k.Graph.Components[c].TakesSends() {
			fate.Is = k.Graph.Components[c].Name
		}
	}
	c, exists := k.Graph.Index(token.Name)
	fate.Taken = exists && k.Graph.Components[c].TakesSends() && fate.Is != token.Name
	fate.Ends = k.Graph.Language >= hooksSince && fate.Was != "" && (fate.Is == "" || fate.Taken)
	return fate
}

// tokensAfter returns View.Tokens as a deploy leaves them. One that loses its last name ends.
func (b *Metadata) tokensAfter(k *Carry) (tokens []view.Token) {
	if !slices.ContainsFunc(b.View.Tokens, func(t view.Token) bool { return t.Scope != nil || t.Role == HookRole }) {
		return b.View.Tokens
	}
	narrow := b.Narrowing(k)
	for _, token := range b.View.Tokens {
		if token.Role == HookRole && k.Graph.Language >= hooksSince {
			fate := b.HookFate(k, token)
			if fate.Ends {
				continue
			}
			if token.Moved = fate.Is; fate.Is == token.Name {
				token.Moved = ""
			}
		}
		if scope := token.Scope; scope != nil {
			token.Scope = narrow(scope)
			if token.Scope != scope && len(token.Scope.Names()) == 0 {
				continue
			}
		}
		tokens = append(tokens, token)
	}
	return tokens
}
