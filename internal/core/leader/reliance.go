package leader

import (
	"github.com/hearthnet/bodyline/internal/core/planner"
	"github.com/hearthnet/bodyline/internal/core/query"
)

// reliance is worked out only when somebody asks, from what the members have said anyway.
func (l *Leader) reliance() *query.Reliance {
	r, links := &query.Reliance{}, l.employable()
	input := planner.Input{Components: l.speculative.Graph.Components, Previous: l.previous(links), Showable: l.showable()}
	for _, link := range links {
		member := l.speculative.View.Member(link.host.Member)
		if input.Candidates = append(input.Candidates, link.abilities(member)); link.hello.Condition.MQTT && l.broker != nil && l.broker.InUse() {
			r.MQTT = append(r.MQTT, member.Name)
		}
	}
	r.Soles = planner.Soles(input)
	return r
}
