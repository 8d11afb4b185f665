package report

import (
	"context"
	"slices"
	"time"

	"github.com/hearthnet/bodyline/api"
	"github.com/hearthnet/bodyline/internal/core/body"
	"github.com/hearthnet/bodyline/internal/core/news"
	"github.com/hearthnet/bodyline/internal/core/query"
	"github.com/hearthnet/bodyline/internal/core/view"
	"github.com/hearthnet/bodyline/internal/host"
	"github.com/hearthnet/bodyline/internal/host/access"
)

// reliancePatience bounds the wait for the leader, since a status is most wanted when that has just gone.
const reliancePatience = 500 * time.Millisecond

// explainStops asks the leader, which alone knows what each member can run.
func explainStops(ctx context.Context, report *api.Status, s body.Status, b *host.Body) {
	if !report.Majority {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, reliancePatience)
	defer cancel()
	answer, _ := access.Ask(ctx, b, body.Question{Current: true, Reliance: true}) // The report says if there is none.
	describeStops(report, s, answer.Reliance)
}

func describeStops(report *api.Status, s body.Status, reliance *query.Reliance) {
	if report.StopsUnknown = reliance == nil; reliance == nil {
		reliance = &query.Reliance{}
	}
	s.Up = slices.Concat(s.Up, upByHearsay(s))
	for i := range report.Members {
		m := &report.Members[i]
		if !m.Up {
			continue
		}
		stops := api.Stops{Majority: !outlives(s, s.View.Members[i].ID)}
		moves := false
		if a := report.Address; a != nil {
			moves = slices.ContainsFunc(a.Members, func(other api.AddressMember) bool { return other.Able && other.Name != m.Name })
			stops.Address = !moves && (a.Owner == m.Name || a.Answers == m.Name)
		}
		stops.MQTT = !moves && slices.Contains(reliance.MQTT, m.Name)
		for _, sole := range reliance.Soles {
			if sole.Candidate == m.Name && len(s.Up) > 1 { // Of a lone member, the majority says it all.
				stops.Components = append(stops.Components, api.Stopping{Names: sole.Components, Why: news.OneLine(sole.Why)})
			}
		}
		if stops.Majority || stops.Address || stops.MQTT || len(stops.Components) > 0 {
			m.Stops = &stops
		}
	}
}

// outlives reports whether a majority would meet without one member, which may also be all that joins the holders.
func outlives(s body.Status, lost view.MemberID) bool {
	var left []*view.Member
	for _, id := range s.Up {
		if id != lost {
			left = append(left, s.View.Member(id))
		}
	}
	return majorityMeets(s, left)
}

// describeWait returns nil unless holders that have rebooted wait for others.
func describeWait(s body.Status) *api.Wait {
	if !s.Vouchable || !s.Waits || s.Disk != "" {
		return nil
	}
	wait := &api.Wait{For: []string{}, Off: s.SilentKeepers}
	for _, holder := range s.View.Roster().All() {
		if !slices.Contains(s.Up, holder.Member) || slices.Contains(s.Unfit, holder.Member) && s.Disks[holder.Member] != "" {
			wait.For = append(wait.For, holder.Name)
		}
	}
	return wait
}
