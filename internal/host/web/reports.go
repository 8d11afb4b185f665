package web

import (
	"context"
	"slices"
	"time"

	"github.com/hearthnet/bodyline/api"
	"github.com/hearthnet/bodyline/internal/host"
	"github.com/hearthnet/bodyline/internal/host/report"
)

// reports holds the newest of the chain's records, the possible losses and the doubts.
type reports struct {
	Events []event      `json:"events"`
	Losses []api.Loss   `json:"losses"`
	Unseen []api.Unseen `json:"unseen"`
	Doubts []doubt      `json:"doubts"`
	// AllLosses and AllDoubts also count those that are not listed.
	AllLosses int `json:"all_losses"`
	AllDoubts int `json:"all_doubts"`

	height      uint64
	lossesStale time.Time
}

type doubt struct {
	api.Doubt
	Text string `json:"text"`
}

// refresh keeps what it has of any report that is out of reach.
func (r *reports) refresh(ctx context.Context, b *host.Body, height uint64) {
	if height != r.height && ctx.Err() == nil {
		if history, err := report.History(ctx, b); err == nil {
			r.height, r.lossesStale = height, time.Time{}
			r.Events = timeline(history.Records, b.View(), b.Program())
		}
	}
	if time.Now().Before(r.lossesStale) || ctx.Err() != nil {
		return
	}
	losses, err := report.Losses(ctx, b)
	if err != nil {
		return
	}
	r.lossesStale = time.Now().Add(lossesLife)
	// The certain ones are among the troubles.
	losses.Losses = slices.DeleteFunc(losses.Losses, func(l api.Loss) bool { return l.Exact })
	r.AllLosses, r.AllDoubts = len(losses.Losses), len(losses.Doubts)
	r.Losses, r.Doubts = slices.Clone(losses.Losses[max(0, r.AllLosses-listed):]), nil
	slices.Reverse(r.Losses)
	r.Unseen = losses.Unseen
	for _, d := range losses.Doubts[:min(r.AllDoubts, listed)] {
		text := clip(string(d.Value))
		d.Value = nil
		r.Doubts = append(r.Doubts, doubt{d, text})
	}
}
