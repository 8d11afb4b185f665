package api

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/hearthnet/bodyline/internal/client/protocol"
	"github.com/hearthnet/bodyline/internal/core/body"
	"github.com/hearthnet/bodyline/internal/core/ledger"
	"github.com/hearthnet/bodyline/internal/host"
)

// Status reports what this host knows of a Body.
func Status(ctx context.Context, b *host.Body) (*protocol.Status, error) {
	status, err := memberStatus(ctx, b)
	if err != nil {
		return nil, err
	}
	return describe(status, b.Program()), nil
}

func describe(s body.Status, program *body.Program) *protocol.Status {
	view := s.View
	s.Up = slices.Concat(s.Up, upByHearsay(s))
	report := &protocol.Status{
		Body: view.Body.String(), Host: nameOf(view, s.Self.Member), Epoch: view.Plan.Epoch,
		Majority: s.Majority, Reason: s.Reason, Leader: nameOf(view, s.Leader),
		Holders: []string{}, Standbys: []string{}, Placement: map[string]string{}, Refused: map[string]string{},
		Paused: s.Paused, Disk: s.Disk, Vouchable: s.Vouchable,
	}
	if !view.Ancestor.IsZero() {
		report.Ancestor = view.Ancestor.String()
	}
	if s.CopyTotal > 0 {
		report.Copy = &protocol.Progress{Bytes: s.Copied, Total: s.CopyTotal}
	}
	for _, m := range view.Members {
		member := protocol.MemberStatus{
			Name: m.Name, Key: m.Key.String(), Offers: append([]string{}, m.Offers...), Addrs: append([]string{}, m.Addrs...),
			Up: slices.Contains(s.Up, m.ID), Role: "member", Retiring: m.Retiring,
		}
		if view.Needed().Votes(m.Seat) {
			member.Role, report.Holders = "holder", append(report.Holders, m.Name)
		} else if m.Seat != 0 {
			member.Role, report.Standbys = "standby", append(report.Standbys, m.Name)
		}
		report.Members = append(report.Members, member)
	}
	planned := program != nil && program.Hash == view.Plan.Program
	if planned {
		report.Program = program.Name
		for c, reason := range refusals(&view.Plan) {
			report.Refused[program.Components[c].Name] = reason
		}
		for c := range program.Components {
			if on, ok := view.Plan.HostOf(c); ok {
				report.Placement[program.Components[c].Name] = nameOf(view, on.Member)
			}
		}
	}
	report.Survives, report.Advice = margin(s)
	report.Troubles = troubles(s, program)
	report.Settled = settled(s) && (planned || view.Program.IsZero())
	return report
}

// upByHearsay goes by the plan for the members that this one can never hear from itself, because
// both only dial out.
func upByHearsay(s body.Status) (up []ledger.MemberID) {
	dialsOnly := func(id ledger.MemberID) bool {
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

// nameOf is empty for the id 0, and for a member that has been removed.
func nameOf(view *ledger.View, id ledger.MemberID) string {
	if member := view.Member(id); member != nil {
		return member.Name
	}
	return ""
}

func refusals(plan *ledger.Plan) map[int]string {
	reasons := map[int]string{}
	for _, refusal := range plan.Refusals {
		for _, c := range refusal.Components {
			reasons[c] = refusal.Reason
		}
	}
	return reasons
}

// margin counts the holders that can yet be lost, and says how to get one if there is none.
func margin(s body.Status) (survives int, advice string) {
	view := s.View
	var away, unfit []string
	spare := func(seats []uint64) int {
		up := 0
		for _, seat := range seats {
			switch member := view.MemberBySeat(seat); {
			case member == nil:
			case !slices.Contains(s.Up, member.ID):
				away = append(away, member.Name)
			case slices.Contains(s.Unfit, member.ID):
				unfit = append(unfit, member.Name)
			default:
				up++
			}
		}
		return up - (len(seats)/2 + 1)
	}
	survives = spare(view.Holders.Voters)
	if outgoing := view.Needed().Outgoing; len(outgoing) > 0 {
		survives = min(survives, spare(outgoing))
	}
	// Seats are in no order that a person would know.
	away, unfit = slices.Compact(slices.Sorted(slices.Values(away))), slices.Compact(slices.Sorted(slices.Values(unfit)))
	// Holders that only dial out make no majority among themselves.
	dialable := 0
	for _, m := range view.Members {
		if len(m.Addrs) > 0 && view.Holders.Votes(m.Seat) && slices.Contains(s.Up, m.ID) {
			dialable++
		}
	}
	switch missing := 3 - view.Storers(); {
	case s.Removed || s.Forked:
		return 0, ""
	case survives > 0 && dialable == 1:
		return 0, "only one holder can be dialled; let another listen, or offer storage on a member that does in its place"
	case survives > 0 && dialable > 1:
		return min(survives, dialable-1), ""
	case survives > 0:
		return survives, ""
	case len(unfit) > 0 && (len(away) == 0 || s.Majority):
		return 0, fmt.Sprintf("wait until the state is whole and working on %s; `bodyline status` there says more", strings.Join(unfit, " and "))
	case survives < 0 && len(away) > 0:
		return 0, fmt.Sprintf("bring back %s; if they are gone for good, `bodyline recover` founds a new Body from a survivor", strings.Join(away, " or "))
	case len(away) > 0:
		return 0, fmt.Sprintf("bring back %s, or add a member that offers storage", strings.Join(away, " or "))
	case missing == 1:
		return 0, "add 1 more member that offers storage"
	case missing > 1:
		return 0, fmt.Sprintf("add %d more members that offer storage", missing)
	}
	return 0, "wait for the members that offer storage to catch up and become holders"
}

func settled(s body.Status) bool {
	view := s.View
	if !s.Majority || view.Plan.Leader != s.Leader || view.Plan.Program != view.Program || len(view.Needed().Outgoing) > 0 {
		return false
	}
	storers := 0
	for _, m := range view.Members {
		up := slices.Contains(s.Up, m.ID)
		planned := slices.ContainsFunc(view.Plan.Hosts, func(h ledger.Host) bool {
			return h.Member == m.ID && (m.ID != s.Self.Member || h == s.Self)
		})
		if up != planned || m.Retiring || up && m.Stores() && m.Seat == 0 || view.Holders.Votes(m.Seat) && slices.Contains(s.Unfit, m.ID) {
			return false
		}
		if up && m.Stores() {
			storers++
		}
	}
	// Holders come in ones, threes and fives.
	return len(view.Holders.Voters) >= min((storers-1)|1, 5)
}

// Plan reports where a Body's components run, and why.
func Plan(ctx context.Context, b *host.Body) (*protocol.Plan, error) {
	ctx, cancel := context.WithTimeout(ctx, catchUp)
	defer cancel()
	var view *ledger.View
	var program *body.Program
	err := untilBuilt(ctx, b, func() bool {
		view, program = b.View(), b.Program()
		return view.Program.IsZero() || program != nil && program.Hash == view.Plan.Program
	})
	if err != nil {
		return nil, protocol.Errorf(body.Unavailable, "this host has no plan for the deployed program yet")
	}
	plan := &view.Plan
	report := &protocol.Plan{
		Body: view.Body.String(), Epoch: plan.Epoch, Cause: plan.Cause, Leader: nameOf(view, plan.Leader),
		Hosts: []string{}, Components: []protocol.Placed{},
	}
	for _, h := range plan.Hosts {
		report.Hosts = append(report.Hosts, nameOf(view, h.Member))
	}
	reasons := refusals(plan)
	for c := range plan.Placement {
		component := &program.Components[c]
		placed := protocol.Placed{Name: component.Name, Kind: component.Kind, From: sources(program, component), Needs: component.Needs, Why: reasons[c]}
		if on, ok := plan.HostOf(c); ok {
			placed.Host, placed.Why = nameOf(view, on.Member), explain(plan, program, c)
		}
		report.Components = append(report.Components, placed)
	}
	return report, nil
}

// explain gives the facts about a placement that the planner goes by.
func explain(plan *ledger.Plan, program *body.Program, c int) string {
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
