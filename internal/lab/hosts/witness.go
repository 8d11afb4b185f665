package hosts

import (
	"context"
	"sync"
	"time"

	"github.com/hearthnet/bodyline"
	"github.com/hearthnet/bodyline/internal/lab"
	"github.com/hearthnet/bodyline/internal/lab/history"
)

// Witness asks one host what it believes, and tells the checker.
type Witness struct {
	// Client reaches only that host.
	Client  *bodyline.Client
	Checker *history.Checker
	// Boot returns a number that changes whenever the host may have restarted.
	Boot func() uint64

	mutex sync.Mutex
	// The plan and the chain are asked for once in each epoch.
	epoch uint64
	live  []string
}

const askLimit = 2 * time.Second

// Ask returns the host's status.
func (w *Witness) Ask(ctx context.Context) (*bodyline.Status, error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	ctx, cancel := context.WithTimeout(ctx, askLimit)
	defer cancel()
	asked, boot := lab.Now(), w.Boot()
	status, err := w.Client.Status(ctx)
	if err != nil || w.Checker == nil {
		return status, err
	}
	claim := history.Claim{
		Host: status.Host, Boot: boot, Body: status.Body, Majority: status.Majority,
		Epoch: status.Epoch, Placement: status.Placement, Refused: status.Refused,
		Holders: status.Holders, Outgoing: status.Outgoing,
	}
	if now := w.Boot(); now != boot {
		claim.Boot = ^now // either boot may have answered
	}
	if status.Epoch != w.epoch {
		w.epoch, w.live = status.Epoch, nil
		if plan, err := w.Client.Plan(ctx); err == nil && plan.Epoch == status.Epoch {
			w.live = plan.Hosts
		}
		w.readChain(ctx, status.Host)
	}
	claim.Live = w.live
	w.Checker.Claimed(claim, asked)
	return status, nil
}

// readChain checks the chain's hashes itself, rather than take the product's word for them.
func (w *Witness) readChain(ctx context.Context, host string) {
	chain, err := w.Client.History(ctx)
	if err != nil {
		return
	}
	links := make([]history.Link, len(chain.Records))
	for i, record := range chain.Records {
		links[i] = history.Link{Height: record.Height, Hash: record.Hash, Record: record.Record}
	}
	w.Checker.Chain(host, chain.Body, links)
}
