package sim

import (
	"github.com/hearthnet/bodyline/internal/client/protocol"
	"github.com/hearthnet/bodyline/internal/core/body"
	"github.com/hearthnet/bodyline/internal/core/record"
)

// wave is the batches that a process has been given and has yet to take. All its senders share it, as those of one client do.
type wave struct {
	body.Wave
	receivers []func(body.Receipt)
}

func (p *process) send(batch record.Send, retry bool, received func(body.Receipt)) {
	w := p.wave
	if w == nil || w.Retry != retry || len(w.Sends)+len(batch.Values) > protocol.MaxBatchBytes {
		w = &wave{Wave: body.Wave{Retry: retry}}
		p.wave = w
		p.do(func() { p.takeWave(w) })
	}
	w.Wave, w.receivers = w.Add(batch), append(w.receivers, received)
}

func (p *process) takeWave(w *wave) {
	if p.wave == w {
		p.wave = nil
	}
	p.member.Send(w.Wave, func(first, count int, receipt body.Receipt) {
		for i, received := range w.receivers[first:][:count] {
			if w.receivers[first+i] = nil; received == nil {
				p.fail("%s answered a batch twice", p.name)
				return
			}
			received(receipt)
		}
	})
}
