package access

import (
	"bytes"
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/hearthnet/bodyline/api"
	"github.com/hearthnet/bodyline/internal/core/body"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/host"
)

// A member cannot tell at once that it is cut off, or no longer leads. So it calls a credential unknown only
// once a record has been saved after the request came, and its View has caught up with that.
const (
	// refreshEvery and maxRefreshed bound the writes that strangers can cause, and the Bodies that one request disturbs.
	refreshEvery = 500 * time.Millisecond
	maxRefreshed = 16
	// refreshPatience covers the record under way, the next one, and long round trips.
	refreshPatience = 3 * time.Second
)

var errUnheardOf = api.Errorf(body.Unavailable, "this member does not know that token or key, and reaches no majority that might; ask another member")

// mayBeNewIn returns the Bodies that may know a credential though this member does not.
func (c Credential) mayBeNewIn(bodies []*host.Body, bearer api.Bearer) []*host.Body {
	if c.Token.IsZero() && c.Key.IsZero() {
		return nil
	}
	bodies = slices.DeleteFunc(slices.Clone(bodies), func(b *host.Body) bool {
		id := b.ID()
		return !bytes.HasPrefix(id[:], bearer.Body) || b.View().Owner(c.Here) == nil
	})
	issuers := slices.DeleteFunc(slices.Clone(bodies), func(b *host.Body) bool { return b.View().MemberByKey(bearer.Issuer) == nil })
	if len(issuers) == 0 && len(bodies) <= maxRefreshed { // a key has no issuer, and a token's may be new too
		return bodies
	}
	return issuers[:min(len(issuers), maxRefreshed)]
}

// refresh fails unless each Body's View has all that was saved before the call.
func (g *Gate) refresh(ctx context.Context, bodies []*host.Body) error {
	ctx, cancel := context.WithTimeout(ctx, refreshPatience)
	defer cancel()
	var all errgroup.Group
	for _, b := range bodies {
		all.Go(func() error {
			if Stranded(ctx, b) || g.refresherOf(b).await(ctx, b) != nil {
				return errUnheardOf
			}
			return nil
		})
	}
	return all.Wait()
}

func (g *Gate) refresherOf(b *host.Body) *refresher {
	f, _ := g.refreshers.LoadOrStore(b.ID(), &refresher{turn: semaphore.NewWeighted(1)})
	return f.(*refresher)
}

// refresher lets one Body's strangers share a record.
type refresher struct {
	turn *semaphore.Weighted
	// tried is when the last record was asked for, and saved when the last that was saved was.
	tried, saved time.Time
}

func (f *refresher) await(ctx context.Context, b *host.Body) error {
	came := time.Now()
	if err := f.turn.Acquire(ctx, 1); err != nil {
		return err
	}
	defer f.turn.Release(1)
	if f.saved.After(came) {
		return nil
	}
	time.Sleep(refreshEvery - time.Since(f.tried))
	f.tried = time.Now()
	_, err := Submit(ctx, b, record.Command{Barrier: &struct{}{}})
	if err == nil {
		f.saved = f.tried
	}
	return err
}
