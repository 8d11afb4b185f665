package judge

import (
	"github.com/hearthnet/bodyline/internal/core/graph"
	"github.com/hearthnet/bodyline/internal/core/record"
)

func (b *Metadata) applyAcks(acks record.Acks) (result record.Result, _ *record.Rejection) {
	if !acks.Each(func(int, record.Ack) {}) {
		return result, record.ErrMalformed
	}
	acks.Each(func(at int, ack record.Ack) {
		// Only its own host confirms an effect's actions, and with a command.
		stream := b.readBy(ack.Component, ack.Reader)
		if stream == graph.None || b.isEffect(stream) || ack.Reader == 0 || ack.Reader != b.Flows[stream].Reader || ack.Seq > b.Flows[stream].Head {
			result.Refused = append(result.Refused, at)
		} else {
			b.Flows[stream].Acked = max(b.Flows[stream].Acked, ack.Seq)
		}
	})
	return result, nil
}
