package preview

import (
	"fmt"
	"slices"

	"github.com/hearthnet/bodyline/internal/core/judge"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/shape"
	"github.com/hearthnet/bodyline/internal/core/view"
)

// This file asks about what a deploy would do outside the program: to entities at a broker, and to the tokens that apps hold.

func mayLeaveBehind(b *judge.Metadata, program *shape.Program) bool {
	return len(b.EditOf(program).Leftovers)+len(b.EditOf(program).Replays) > 0 ||
		slices.ContainsFunc(b.View.Tokens, func(t view.Token) bool { return t.Scope != nil || t.Role == judge.HookRole })
}

// ofOld returns the change of a component by its name in the old program, until the list's next call.
func (l *changeList) ofOld(name string) *record.Change {
	i := slices.IndexFunc(l.changes, func(c record.Change) bool { return c.Component == name && c.Action != "added" })
	if i < 0 {
		return l.of(name)
	}
	return &l.changes[i]
}

func noteLeftovers(b *judge.Metadata, listed *changeList, k *judge.Carry) {
	for _, left := range k.Edit.Leftovers {
		old, known := b.Graph.Index(left.Component)
		if !known || left.Passing && hasSaidAll(b, old) {
			continue
		}
		change := listed.ofOld(left.Component)
		change.Discards, change.Unfinished = append(change.Discards, left.Risk), change.Unfinished || left.Passing
		change.Notes = append(change.Notes, "to avoid that, "+left.Remedy)
	}
}

// hasSaidAll reports whether a component has begun, and its readers have acted on all that it has emitted.
func hasSaidAll(b *judge.Metadata, c int) bool {
	for edge, link := range b.Graph.Edges {
		if b.Graph.Owner(link.Stream) == c && (b.HasWaiting(edge) || holdsActions(b, link.Reader)) {
			return false
		}
	}
	return b.Accounts[c].Begun
}

// noteTokens asks before a token loses a name, which no rollback gives back.
func noteTokens(b *judge.Metadata, listed *changeList, k *judge.Carry) {
	narrow := b.Narrowing(k)
	for _, token := range b.View.Tokens {
		if token.Role == judge.HookRole {
			noteHook(b, listed, k, token)
		}
		if token.Scope == nil {
			continue
		}
		kept := narrow(token.Scope).Names()
		for _, name := range token.Scope.Names() {
			_, was := b.Graph.Index(name)
			_, is := k.Graph.Index(name)
			switch {
			case slices.Contains(kept, name):
			case was:
				change := listed.ofOld(name)
				change.Discards = append(change.Discards, fmt.Sprintf("the right of the token %s to use it", token.Name))
			case is:
				change := listed.of(name)
				change.Notes = append(change.Notes, fmt.Sprintf("the token %s was for an earlier component of this name, and does not cover it", token.Name))
			}
		}
	}
}

// noteHook asks before a device's webhook is cut off, or its token ends.
func noteHook(b *judge.Metadata, listed *changeList, k *judge.Carry, token view.Token) {
	fate := b.HookFate(k, token)
	if fate.Was == token.Name && fate.Is != token.Name {
		change := listed.ofOld(token.Name)
		change.Discards = append(change.Discards, "the right of its hook token to send to it, so its device needs a new token and address")
	}
	switch {
	case !fate.Taken:
	case fate.Ends:
		change := listed.of(token.Name)
		change.Discards = append(change.Discards, "the hook token of this name, which was for another input")
	default:
		change := listed.of(token.Name)
		change.Notes = append(change.Notes, "the hook token that has this name can send to it")
	}
}
