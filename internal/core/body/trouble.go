package body

import (
	"slices"
	"time"

	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/timing"
)

// troubles is what the leader last said or, without one, what this member's own state says. It
// leaves out what may yet pass by itself.
func (m *Member) troubles() record.Troubles {
	list := slices.Clone(m.streamClient.troubles)
	if saved := m.local.Saved(); !m.streamClient.welcomed && saved != nil && m.local.Active() {
		list = saved.Troubles()
	}
	return slices.DeleteFunc(list, func(t record.Trouble) bool {
		// The age is negative if the time has been set back since.
		return (t.Kind == record.Stuck || t.Kind == record.Overloaded) && m.Time().Sub(time.Unix(0, t.Since)).Abs() < timing.TroublePatience
	})
}
