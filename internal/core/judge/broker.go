package judge

import (
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/wire"
)

// applyBrokerStep stores the MQTT broker's keys without reading them, so that no version has to fix MQTT's rules.
func (b *Metadata) applyBrokerStep(r *wire.Reader) *record.Rejection {
	step, ok := record.ReadBrokerStep(r)
	if !ok {
		return record.ErrMalformed
	}
	b.shelf.WriteBroker(&step)
	for _, report := range step.Reports {
		b.noteRefusal(&record.Failure{Component: record.BrokerName, Cause: report})
		b.troubleEdits++
	}
	return nil
}
