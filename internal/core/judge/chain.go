package judge

import (
	"cmp"
	"slices"

	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/view"
)

// keptNonces is far more commands than an owner gives while one is being retried.
const keptNonces = 64

// extendChain applies a continuity record to a copy of the View, and adopts the copy if it holds.
func (b *Metadata) extendChain(term uint64, c *record.Command, rec, program []byte) (record.Result, *record.Rejection) {
	if c.Prev != b.View.Head {
		return record.Result{}, record.Reject(record.Invalid, "the record does not follow the chain's head")
	}
	if c.Nonce != 0 && slices.Contains(b.Nonces, c.Nonce) {
		return record.Result{}, nil
	}
	if rejection := checkRaise(b.View, c); rejection != nil {
		return record.Result{}, rejection
	}
	if rejection := b.checkForward(c); rejection != nil {
		return record.Result{}, rejection
	}
	next := *b.View
	next.Height, next.Head = next.Height+1, ident.Sum(rec)
	next.Members = slices.Clone(next.Members)

	var result record.Result
	var rejection *record.Rejection
	switch {
	case c.Found != nil:
		rejection = applyFound(&next, c.Found)
	case c.Reconfiguration != nil && c.Plan != nil:
		if rejection = applyReconfiguration(&next, c.Reconfiguration); rejection == nil {
			rejection = b.adoptPlan(&next, term, c.Plan)
		}
	case c.Plan != nil:
		rejection = b.adoptPlan(&next, term, c.Plan)
	case c.Reconfiguration != nil:
		if rejection = applyReconfiguration(&next, c.Reconfiguration); rejection == nil && !next.RosterHolds() {
			rejection = record.Reject(record.Invalid, "the holders change only with a new plan")
		}
	case c.Remove != nil:
		if rejection = applyRemove(&next, *c.Remove); c.Founder != nil {
			next.Founder = c.Founder
		}
	case c.Invite != nil:
		rejection = applyInvite(&next, c.Invite, b.Time)
	case c.Join != nil:
		rejection = applyJoin(&next, c.Join, b.Time)
	case c.Update != nil:
		rejection = applyUpdate(&next, WithSeals(*c.Update, program))
	case c.Retire != nil:
		if rejection = applyRetire(&next, c.Retire); rejection == nil && c.Retire.Ending != nil {
			rejection = b.endIssuer(&next, view.Issuer{Member: next.MemberByName(c.Retire.Name).ID}, c.Retire.Ending)
		}
	case c.Grant != nil:
		rejection = applyGrant(&next, c.Grant)
	case c.Revoke != nil:
		next.Tokens = slices.DeleteFunc(slices.Clone(next.Tokens), func(t view.Token) bool { return t.Name == *c.Revoke })
	case c.End != nil:
		rejection = b.endIssuer(&next, view.Issuer{Token: c.End.Secret}, c.End)
	case c.Release != nil:
		b.release(&next)
	case c.Label != nil:
		rejection = applyLabels(&next, c.Label)
	case c.Renews != 0 && c.Renews != b.View.Height:
		rejection = record.Reject(record.Invalid, "the Body has changed since its relays agreed to the new pass")
	case c.Settings != nil:
		next.Settings = *c.Settings
		copy(next.Settings.RelaySecret[:], program)
		next.Settings.RelayPass = b.View.Settings.RelayPass
		next.Settings.Holders = cmp.Or(next.Settings.Holders, b.View.Settings.Holders)
		if next.Settings.Relays == "" {
			next.Settings.RelayPass = view.PassSound
		} else if c.Renews != 0 {
			next.Settings.RelayPass = next.Settings.RelayPass.Next()
		}
	case c.BackupSchedule != nil:
		applyBackupSchedule(&next, c.BackupSchedule, b.Time)
	case c.BackupAttempt != nil:
		rejection = applyBackupAttempt(&next, c.BackupAttempt)
	case c.Deploy != nil:
		result.Changes, rejection = b.deploy(&next, c.Deploy, program)
	case c.Lost != nil:
		rejection = b.countLoss(c.Lost, false)
	case c.Settle != nil:
		rejection = b.settle(c.Settle)
	case c.Dismiss != nil:
		result.Dismissed = b.dismiss(c.Dismiss)
	}
	if rejection == nil && (c.Settings != nil || c.BackupSchedule != nil) {
		rejection = noteKeyIssuers(&next, b.View, c.KeyIssuer)
	}
	if rejection != nil {
		return result, rejection
	}
	if c.Rules > next.Rules {
		b.adoptRules(&next)
	}
	if next.Version < record.StampsSince && c.Raise >= record.StampsSince && !next.Program.IsZero() {
		next.OldStamps = true
	}
	next.Version = max(next.Version, c.Raise)
	if c.Legacy != nil {
		b.noteLegacy(c.Legacy)
	}
	if c.Overrules {
		b.reportRepair()
	}
	b.View = &next
	if len(c.Forward) > 0 {
		b.forward(c.Forward)
	}
	b.clearStalls()
	if c.Nonce != 0 {
		b.Nonces = append(slices.Clone(b.Nonces[max(0, len(b.Nonces)+1-keptNonces):]), c.Nonce)
	}
	b.shelf.AddLink(record.Link{Height: next.Height, Time: b.Time, Hash: next.Head, Record: rec})
	return result, nil
}

func (b *Metadata) adoptPlan(next *view.View, term uint64, plan *view.Plan) *record.Rejection {
	if plan.Epoch != next.Plan.Epoch+1 || plan.Term != term || plan.Program != next.Program {
		return record.Reject(record.Invalid, "the plan does not follow epoch %d", next.Plan.Epoch)
	}
	if len(plan.Placement) != len(b.Graph.Components) ||
		slices.ContainsFunc(plan.Placement, func(on byte) bool { return int(on) > len(plan.Hosts) }) ||
		slices.ContainsFunc(plan.Hosts, func(h view.Host) bool { return next.Member(h.Member) == nil }) {
		return record.Reject(record.Invalid, "the plan does not fit the program and the members")
	}
	if last := &b.View.Plan; plan.Continues != 0 && (plan.Continues != last.RunnersEpoch() || !b.Live(term) || !plan.MovesNothing(last)) {
		return record.Reject(record.Invalid, "the runners of epoch %d cannot work on under this plan", plan.Continues)
	}
	if next.Plan = *plan; !next.RosterHolds() {
		return record.Reject(record.Invalid, "the plan does not name the true holders")
	}
	if plan.Retiming != nil {
		next.Clock, b.Time = next.Clock.After(plan), b.Time+plan.Retiming.By
	}
	b.followPlan(next)
	b.beginVersions(plan)
	b.Void = false
	return nil
}
