package ledger

import (
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/core/wire"
)

// keptLinks is how much recent history stays readable. The rest is folded into the head.
const keptLinks = 1000

// keptNonces is far more commands than an owner gives while one is being retried.
const keptNonces = 64

// Continues reports whether a command becomes a record of the chain.
func (c *Command) Continues() bool {
	return c.LeaderOnly() || c.Invite != nil || c.Join != nil || c.Update != nil || c.Retire != nil ||
		c.Grant != nil || c.Revoke != nil || c.Settings != nil || c.Deploy != nil || c.Lost != nil || c.Settle != nil ||
		c.Dismiss != nil || c.Label != nil || c.End != nil || c.Release != nil
}

// LeaderOnly reports whether a command is one that no member may ask for.
func (c *Command) LeaderOnly() bool {
	return c.Found != nil || c.Plan != nil || c.Reconfiguration != nil || c.Remove != nil || c.Rules != 0
}

// extendChain applies a continuity record to a copy of the View, and adopts the copy if it holds.
func (b *Metadata) extendChain(term uint64, c *Command, record, program []byte) (Result, *Rejection) {
	if c.Prev != b.View.Head {
		return Result{}, reject(Invalid, "the record does not follow the chain's head")
	}
	if c.Nonce != 0 && slices.Contains(b.Nonces, c.Nonce) {
		return Result{}, nil
	}
	next := *b.View
	next.Height, next.Head = next.Height+1, ident.Sum(record)
	next.Members = slices.Clone(next.Members)

	var result Result
	var rejection *Rejection
	switch {
	case c.Found != nil:
		rejection = next.found(c.Found)
	case c.Reconfiguration != nil && c.Plan != nil:
		if rejection = next.reconfigure(c.Reconfiguration); rejection == nil {
			rejection = b.adoptPlan(&next, term, c.Plan)
		}
	case c.Plan != nil:
		rejection = b.adoptPlan(&next, term, c.Plan)
	case c.Reconfiguration != nil:
		if rejection = next.reconfigure(c.Reconfiguration); rejection == nil && !next.rosterHolds() {
			rejection = reject(Invalid, "the holders change only with a new plan")
		}
	case c.Remove != nil:
		rejection = next.remove(*c.Remove)
	case c.Invite != nil:
		rejection = next.invite(c.Invite, b.Time)
	case c.Join != nil:
		rejection = next.join(c.Join, b.Time)
	case c.Update != nil:
		rejection = next.update(c.Update)
	case c.Retire != nil:
		rejection = next.retire(c.Retire)
	case c.Grant != nil:
		rejection = next.grant(c.Grant)
	case c.Revoke != nil:
		next.Tokens = slices.DeleteFunc(slices.Clone(next.Tokens), func(t Token) bool { return t.Name == *c.Revoke })
	case c.End != nil:
		rejection = next.end(Issuer{Token: c.End.Secret}, c.End)
	case c.Release != nil:
		b.release(&next)
	case c.Label != nil:
		rejection = next.label(c.Label)
	case c.Settings != nil:
		next.Settings = *c.Settings
	case c.Deploy != nil:
		result.Changes, rejection = b.deploy(&next, c.Deploy, program)
	case c.Lost != nil:
		rejection = b.countLoss(c.Lost, false)
	case c.Settle != nil:
		rejection = b.settle(c.Settle)
	case c.Dismiss != nil:
		result.Dismissed = b.dismiss(c.Dismiss)
	}
	if rejection != nil {
		return result, rejection
	}
	if c.Rules > next.Rules {
		b.adoptRules(&next)
	}
	if c.Overrules {
		b.reportRepair()
	}
	b.View = &next
	b.clearStalls()
	if c.Nonce != 0 {
		b.Nonces = append(slices.Clone(b.Nonces[max(0, len(b.Nonces)+1-keptNonces):]), c.Nonce)
	}
	link := Link{Height: next.Height, Time: b.Time, Hash: next.Head, Record: record}
	b.shelf.put(folder{kind: historyKeys}, numberKey(link.Height), wire.MustJSON(link))
	if link.Height > keptLinks+1 {
		b.shelf.put(folder{kind: historyKeys}, numberKey(link.Height-keptLinks), nil)
	}
	return result, nil
}

func (b *Metadata) adoptPlan(next *View, term uint64, plan *Plan) *Rejection {
	if plan.Epoch != next.Plan.Epoch+1 || plan.Term != term || plan.Program != next.Program {
		return reject(Invalid, "the plan does not follow epoch %d", next.Plan.Epoch)
	}
	if len(plan.Placement) != len(b.Graph.Components) ||
		slices.ContainsFunc(plan.Placement, func(on byte) bool { return int(on) > len(plan.Hosts) }) ||
		slices.ContainsFunc(plan.Hosts, func(h Host) bool { return next.Member(h.Member) == nil }) {
		return reject(Invalid, "the plan does not fit the program and the members")
	}
	if next.Plan = *plan; !next.rosterHolds() {
		return reject(Invalid, "the plan does not name the true holders")
	}
	if plan.Retiming != nil {
		next.Clock, b.Time = next.Clock.After(plan), b.Time+plan.Retiming.By
	}
	b.followPlan(next)
	b.beginVersions(plan)
	b.Void = false
	return nil
}

// Verify checks that history starts with the record that names the Body, and that each later
// record follows the one before it, apart from the one fold after the first.
func Verify(body ident.Body, history []Link) error {
	if len(history) == 0 || history[0].Height != 1 || history[0].Hash != body {
		return errors.New("the history does not start with this Body's first record")
	}
	for i, link := range history {
		var command Command
		if ident.Sum(link.Record) != link.Hash || json.Unmarshal(link.Record, &command) != nil {
			return fmt.Errorf("record %d does not match its hash", link.Height)
		}
		folded := i == 1 && link.Height > 2
		if i > 0 && !folded && (link.Height != history[i-1].Height+1 || command.Prev != history[i-1].Hash) {
			return fmt.Errorf("record %d does not follow record %d", link.Height, history[i-1].Height)
		}
	}
	return nil
}

// Newest folds a history further, to its first record and about maxBytes of the latest.
func Newest(history []Link, maxBytes int) []Link {
	for i := len(history) - 1; i > 0; i-- {
		if maxBytes -= len(history[i].Record); maxBytes < 0 && i < len(history)-1 {
			return slices.Delete(history, 1, i+1)
		}
	}
	return history
}
