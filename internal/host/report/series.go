package report

import (
	"context"
	"errors"
	"io"
	"time"

	"github.com/hearthnet/bodyline/api"
	"github.com/hearthnet/bodyline/client"
	"github.com/hearthnet/bodyline/internal/core/blob"
	"github.com/hearthnet/bodyline/internal/core/body"
	"github.com/hearthnet/bodyline/internal/core/handover"
	"github.com/hearthnet/bodyline/internal/core/ledger"
	"github.com/hearthnet/bodyline/internal/host"
	"github.com/hearthnet/bodyline/internal/host/access"
	"github.com/hearthnet/bodyline/internal/lang/kinds/history"
)

// replicaPatience is how long a query waits for this member's replica to catch up.
const replicaPatience, replicaPoll = 500 * time.Millisecond, time.Millisecond

// ErrNoCopy is the failure of OwnSeries at a member that has nothing to answer from.
var ErrNoCopy = api.Errorf(body.Unavailable, "this member has no current copy of the history; a holder in reach can answer")

// Found is the answer to a query, with its points apart.
type Found struct {
	api.Series
	Each history.Points
}

// Series answers a query of a history block. The answer has all that the block had saved before the call,
// unless it is Stale. A member without a copy asks one that has.
func Series(ctx context.Context, b *host.Body, q api.Query) (*Found, error) {
	if found, err := OwnSeries(ctx, b, q); !errors.Is(err, ErrNoCopy) {
		return found, err
	}
	var series api.Series
	err := AskHolder(ctx, b, q, client.ReadSeries(&series))
	return &Found{series, history.Listed(series.Points)}, err
}

// AskHolder gives read the JSON of a member that has a copy. It asks as a client with this host's key.
func AskHolder(ctx context.Context, b *host.Body, q api.Query, read func(io.Reader) error) error {
	others, err := client.Connect(client.Options{Dir: b.Host().Dir(), Body: b.ID().String()})
	if err != nil {
		return ErrNoCopy
	}
	defer others.Close()
	return client.QueryCopy(ctx, others, q, read)
}

// OwnSeries is Series from this member's replica alone. The work is done off the loop.
func OwnSeries(ctx context.Context, b *host.Body, q api.Query) (*Found, error) {
	latest, err := access.Ask(ctx, b, body.Question{})
	if err != nil {
		return nil, err
	}
	program, err := access.Deployed(ctx, b)
	if err != nil {
		return nil, err
	}
	c, found := program.Index(q.History)
	if !found || !program.Components[c].History {
		return nil, api.Errorf(body.Rejected, "the program has no history named %q", q.History)
	} else if err := program.Instances[c].Err; err != nil {
		return nil, api.Errorf(body.Unavailable, "this host cannot build %s: %v", q.History, err)
	}
	now, err := access.BodyTime(ctx, b)
	if err != nil {
		return nil, err
	}
	search, err := q.Parse(now, program.Instances[c].Zone)
	if err != nil {
		return nil, api.Errorf(body.Rejected, "%v", err)
	}
	frozen := freeze(ctx, b, program, c, latest.Index)
	if frozen == nil {
		return nil, ErrNoCopy
	}
	defer frozen.Close()
	answer, points, err := search.Run(unwrapped(ctx, b, frozen.Scan))
	if errors.Is(err, history.ErrTooManyFields) {
		return nil, err
	} else if err != nil { // Another member may do better.
		return nil, api.Errorf(body.Unavailable, "this member could not read %s: %v", q.History, err)
	}
	return &Found{api.Series{Staleness: api.Staleness{Stale: latest.Own}, Answer: answer}, points}, nil
}

// freeze returns nil unless this member has a replica that soon reaches the index.
func freeze(ctx context.Context, b *host.Body, program *body.Program, c int, index uint64) *ledger.Frozen {
	type outcome struct {
		frozen *ledger.Frozen
		behind bool
	}
	for deadline := time.Now().Add(replicaPatience); ; time.Sleep(replicaPoll) {
		// A caller that left before the answer would leave the snapshot open. An error leaves the zero outcome.
		got, _ := access.OnLoop(context.WithoutCancel(ctx), b, func(m *body.Member, done func(outcome, *body.Error)) {
			frozen, behind := m.Freeze(program.Hash, c, index)
			done(outcome{frozen, behind}, nil)
		})
		if !got.behind || ctx.Err() != nil || time.Now().After(deadline) {
			return got.frozen
		}
	}
}

// unwrapped turns stored forms into binary ones, and ends a scan once its caller has gone.
func unwrapped(ctx context.Context, b *host.Body, state history.State) history.State {
	return func(from, to string, visit func(string, []byte) bool) (failure error) {
		err := state(from, to, func(name string, stored []byte) bool {
			if _, large := blob.Read(stored); large {
				var whole []ledger.Pair
				if whole, failure = wholeStates(ctx, b, []ledger.Pair{{Value: stored}}); failure != nil {
					return false
				}
				stored = whole[0].Value
			}
			_, data := handover.Unmark(stored)
			failure = ctx.Err()
			return failure == nil && visit(name, data)
		})
		return errors.Join(err, failure)
	}
}
