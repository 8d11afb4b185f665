package web

import (
	"cmp"
	"encoding/json"
	"slices"
	"strings"

	"github.com/dustin/go-humanize/english"

	"github.com/hearthnet/bodyline/api"
	"github.com/hearthnet/bodyline/internal/core/body"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/view"
)

// event is one line of the timeline.
type event struct {
	Time    int64  `json:"time"`
	Kind    string `json:"kind"`
	Summary string `json:"summary"`
	Detail  string `json:"detail,omitempty"`
}

// routine records would crowd out those that say how the Body has changed shape.
var routine = []string{"token", "revoke", "invite", "holders", "loss", "backup"}

// timeline lists the latest events, newest first.
func timeline(records []api.Record, v *view.View, program *body.Program) []event {
	records = slices.DeleteFunc(records, func(r api.Record) bool { return slices.Contains(routine, r.Kind) })
	var events []event
	var before *view.Plan
	for _, rec := range records[max(0, len(records)-listed):] {
		e := event{Time: rec.Time.UnixMilli(), Kind: rec.Kind, Summary: rec.Summary}
		var command record.Command
		if json.Unmarshal([]byte(rec.Record), &command) == nil && command.Plan != nil {
			if before != nil {
				e.Summary, e.Detail = difference(before, command.Plan, v, program), rec.Summary
			}
			before = command.Plan
		}
		events = append(events, e)
	}
	slices.Reverse(events)
	return events
}

// difference says what a plan changed, which its cause does not: a new leader knows only who is up.
func difference(before, after *view.Plan, v *view.View, program *body.Program) string {
	var changes []string
	compare := func(these, those *view.Plan, verb string) {
		for _, h := range these.Hosts {
			if member := v.Member(h.Member); member != nil && !slices.ContainsFunc(those.Hosts, func(o view.Host) bool { return o.Member == h.Member }) {
				changes = append(changes, member.Name+verb)
			}
		}
	}
	compare(before, after, " dropped out")
	compare(after, before, " came in")
	var placed, moved, refused []int
	for c := range after.Placement {
		was, wasPlaced := before.HostOf(c)
		switch is, isPlaced := after.HostOf(c); {
		case !isPlaced:
			refused = append(refused, c)
		case !wasPlaced || before.Program != after.Program:
			placed = append(placed, c)
		case is.Member != was.Member:
			moved = append(moved, c)
		}
	}
	count := func(components []int, verb string) {
		if len(components) == 0 {
			return
		}
		change := english.Plural(len(components), "component", "") + " " + verb
		if program != nil && program.Hash == after.Program {
			change += " (" + namesOf(components, program) + ")"
		}
		changes = append(changes, change)
	}
	count(placed, "placed")
	count(moved, "moved")
	count(refused, "refused")
	return cmp.Or(strings.Join(changes, ", "), "nothing moved")
}

func namesOf(components []int, program *body.Program) string {
	const most = 5
	var names []string
	for _, c := range components[:min(len(components), most)] {
		names = append(names, program.Components[c].Name)
	}
	if len(components) > most {
		names = append(names, "…")
	}
	return strings.Join(names, ", ")
}
