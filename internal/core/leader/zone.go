package leader

import (
	"github.com/hearthnet/bodyline/internal/core/view"
	"github.com/hearthnet/bodyline/internal/lang/zone"
)

// zoneRules returns those for the next plan: the last plan's, unless this build's are newer. See journal/bugs/zone-depends-on-host.md.
func (l *Leader) zoneRules() *view.ZoneRules {
	v, name := l.speculative.View, l.speculative.Graph.Zone
	last := v.Plan.Zone
	switch built := l.member.Program(); {
	case name != "":
	case last != nil && v.Plan.Program == v.Program:
		name = last.Name
	case built != nil && built.Hash == v.Program:
		name = built.ZoneName()
	}
	if name == "" || name == "UTC" {
		return nil
	}
	if last != nil && last.Name != name {
		last = nil
	}
	if last == nil || last.Release < zone.Release() {
		if rules, err := zone.Rules(name); err == nil {
			return &view.ZoneRules{Name: name, Release: zone.Release(), TZif: rules, Since: v.Plan.Epoch + 1}
		}
	}
	return last
}
