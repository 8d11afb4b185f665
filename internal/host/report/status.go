package report

import (
	"cmp"
	"context"
	"slices"
	"strings"

	"github.com/hearthnet/bodyline/api"
	"github.com/hearthnet/bodyline/internal/core/body"
	"github.com/hearthnet/bodyline/internal/core/view"
	"github.com/hearthnet/bodyline/internal/host"
	"github.com/hearthnet/bodyline/internal/host/access"
	language "github.com/hearthnet/bodyline/internal/lang/program"
)

// Status reports what this host knows of a Body.
func Status(ctx context.Context, b *host.Body) (*api.Status, error) {
	status, err := access.MemberStatus(ctx, b)
	if err != nil {
		return nil, err
	}
	report := Describe(status, b, b.Program())
	explainAbsences(report, status, b, b.Allowance().Open || access.IsOperator(ctx, b))
	explainStops(ctx, report, status, b)
	return report, nil
}

// Describe turns a member's status into a report. program may be nil.
func Describe(s body.Status, links dials, program *body.Program) *api.Status {
	v, roster := s.View, s.View.Roster()
	s.Up = slices.Concat(s.Up, upByHearsay(s))
	s = heedCopies(s, links)
	report := &api.Status{
		Body: v.Body.String(), Host: access.NameOf(v, s.Self.Member), Epoch: v.Plan.Epoch,
		Majority: s.Majority, Reason: s.Reason, Leader: access.NameOf(v, s.Leader),
		Holders: view.Names(roster.Holders), Outgoing: view.Names(roster.Outgoing), Standbys: []string{}, Placement: map[string]string{}, Refused: map[string]string{},
		Paused: paused(s.Troubles), Disk: s.Disk, Vouchable: s.Vouchable, Version: max(v.Version, s.Needs), Upgrade: describeRollout(s),
	}
	if !v.Ancestor.IsZero() {
		report.Ancestor = v.Ancestor.String()
	}
	if s.CopyTotal > 0 {
		report.Copy = &api.Progress{Bytes: s.Copied, Total: s.CopyTotal}
	}
	report.Fetching, report.Address, report.Screens = s.LacksBytes, describeAddress(s), describeScreens(s)
	known := knownSleepers(s)
	for _, m := range v.Members {
		member := api.MemberStatus{
			Name: m.Name, Key: m.Key.String(), Offers: append([]string{}, m.Offers...), Addrs: append([]string{}, m.Addrs...),
			Up: slices.Contains(s.Up, m.ID), Role: "member", Retiring: m.Retiring, Declines: m.Declines, Disk: string(s.Disks[m.ID]),
			Via: s.Via[m.ID], Sleeper: known.Sleeps(known.Member(m.ID)), Remote: m.Remote, Blind: m.Blind, Unconfirmed: m.Unconfirmed, Version: s.Rollout.Newest[m.ID],
		}
		if slices.ContainsFunc(roster.All(), func(h view.Holder) bool { return h.Member == m.ID }) {
			if member.Role = "holder"; !v.Needed().Votes(m.ReplicaID) {
				member.Disk = cmp.Or(member.Disk, "being refilled")
			}
		} else if m.ReplicaID != 0 {
			member.Role, report.Standbys = "standby", append(report.Standbys, m.Name)
		}
		if end, known := s.LogEnds[m.Name]; known {
			member.Log = new(api.LogEnd(end))
		}
		report.Members = append(report.Members, member)
	}
	planned := program != nil && program.Hash == v.Plan.Program
	if planned {
		if report.Program = program.Name; program.HasBypasses() { // Finding them takes several walks through the program.
			report.Undecided = language.UndecidedJoins(program.Program)
		}
		places, reasons := Places(s, program)
		for c, reason := range reasons {
			report.Refused[program.Components[c].Name] = reason
		}
		for c, place := range places {
			report.Placement[program.Components[c].Name] = place
		}
	}
	report.Survives, report.Advice = advise(s, links)
	report.SleepRisk, report.DiskRisk, report.Wait = SleepRisk(known), diskRisk(s), describeWait(s)
	report.SealedCopy = describeSealedCopy(s)
	report.Troubles = troubles(s, links, program)
	if planned || v.Program.IsZero() {
		report.Settled = settled(s, false)
		report.PlanLags = !report.Settled && len(v.Plan.Refusals) == 0 && settled(s, true)
	}
	return report
}

// upByHearsay goes by the plan for the members that this one can never hear from itself, because
// both only dial out.
func upByHearsay(s body.Status) (up []view.MemberID) {
	dialsOnly := func(id view.MemberID) bool {
		member := s.View.Member(id)
		return member != nil && len(member.Addrs) == 0
	}
	for _, h := range s.View.Plan.Hosts {
		if s.Majority && dialsOnly(s.Self.Member) && dialsOnly(h.Member) && !slices.Contains(s.Up, h.Member) {
			up = append(up, h.Member)
		}
	}
	return up
}

// Plan reports where a Body's components run, and why.
func Plan(ctx context.Context, b *host.Body) (*api.Plan, error) {
	ctx, cancel := context.WithTimeout(ctx, access.CatchUp)
	defer cancel()
	var v *view.View
	var program *body.Program
	err := access.UntilBuilt(ctx, b, func() bool {
		v, program = b.View(), b.Program()
		return v.Program.IsZero() || program != nil && program.Hash == v.Plan.Program
	})
	if err != nil {
		return nil, api.Errorf(body.Unavailable, "this host has no plan for the deployed program yet")
	}
	plan := &v.Plan
	report := &api.Plan{
		Body: v.Body.String(), Epoch: plan.Epoch, Cause: plan.Cause, Leader: access.NameOf(v, plan.Leader),
		Hosts: []string{}, Components: []api.Placed{},
	}
	for _, h := range plan.Hosts {
		report.Hosts = append(report.Hosts, access.NameOf(v, h.Member))
	}
	status, _ := access.MemberStatus(ctx, b) // A member that does not run knows of no open screen.
	status.View = v
	places, reasons := Places(status, program)
	for c := range plan.Placement {
		component := &program.Components[c]
		placed := api.Placed{Name: component.Name, Kind: component.Kind, From: access.Sources(program, component), Needs: component.Needs, Why: reasons[c]}
		if placed.Host = places[c]; placed.Host != "" {
			placed.Why = explain(plan, program, c)
			if status.Screens.Holder(component.Name) != nil {
				placed.Why = "that screen is open, and offers " + strings.Join(component.Needs, ", ")
			}
		}
		report.Components = append(report.Components, placed)
	}
	return report, nil
}

// explain gives the facts about a placement that the planner goes by.
func explain(plan *view.Plan, program *body.Program, c int) string {
	component := &program.Components[c]
	why := "needs nothing"
	if len(component.Needs) > 0 {
		why = "its host offers " + strings.Join(component.Needs, ", ")
	}
	for _, link := range component.From {
		if plan.Placement[link.Component] == plan.Placement[c] {
			return why + "; beside " + program.Components[link.Component].Name
		}
	}
	return why
}
