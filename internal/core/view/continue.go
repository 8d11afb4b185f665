package view

import (
	"cmp"
	"reflect"
)

// RunnersEpoch is the epoch in which the plan's runners started, and which their steps name.
func (p *Plan) RunnersEpoch() uint64 { return cmp.Or(p.Continues, p.Epoch) }

// MovesNothing reports whether a runner of the last plan would do just the same under this one.
func (p *Plan) MovesNothing(last *Plan) bool {
	if p.Term != last.Term || p.Program != last.Program || p.Retiming != nil || !reflect.DeepEqual(p.Zone, last.Zone) {
		return false
	}
	for c := range p.Placement {
		host, _ := p.HostOf(c)
		if before, _ := last.HostOf(c); host != before {
			return false
		}
	}
	return true
}
