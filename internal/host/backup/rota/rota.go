// Package rota takes the scheduled backups that fall to a host.
//
// The schedule and its results are in each Body's View, and view.BackupTakers says whose turn it is. A backup stays due
// until one is on record, so nothing here needs to outlast the process. Two at once only cost a file.
package rota

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/hearthnet/bodyline/internal/host"
)

const (
	tick = time.Second
	// atOnce bounds the backups of a host with many Bodies, and so their memory.
	atOnce = 2
	// After a failure, a member waits from firstPause up to lastPause.
	firstPause, lastPause = 2 * time.Second, 15 * time.Minute
	// closePatience is how long a stopping host waits for a backup to clear up. The next one sweeps what is left.
	closePatience = 2 * time.Second
)

// Rota runs until Close.
type Rota struct {
	host    *host.Host
	stop    context.CancelFunc
	running sync.WaitGroup
	// turns has the Bodies that are being backed up, or whose last backup here failed.
	turns map[*host.Body]*turn
	ended chan *turn
	busy  int
}

// turn is this host's work on one round of a Body's backups.
type turn struct {
	body  *host.Body
	round uint64
	// cancel is set while a backup runs, and failed by that backup.
	cancel context.CancelFunc
	failed bool
	pause  time.Duration
	next   time.Time
}

// Start begins to watch a host's Bodies.
func Start(h *host.Host) *Rota {
	ctx, stop := context.WithCancel(context.Background())
	r := &Rota{host: h, stop: stop, turns: map[*host.Body]*turn{}, ended: make(chan *turn, atOnce)}
	r.running.Go(func() { r.run(ctx) })
	return r
}

// Close gives up the backups that are under way.
func (r *Rota) Close() {
	r.stop()
	done := make(chan struct{})
	go func() {
		r.running.Wait()
		close(done)
	}()
	select {
	case <-done:
	case <-time.After(closePatience):
	}
}

func (r *Rota) run(ctx context.Context) {
	ticker := time.NewTicker(tick)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case t := <-r.ended:
			r.end(t)
		case <-ticker.C:
		}
		r.review(ctx)
	}
}

func (r *Rota) end(t *turn) {
	t.cancel()
	t.cancel, t.pause = nil, min(max(2*t.pause, firstPause), lastPause)
	t.next = time.Now().Add(t.pause)
	if r.busy--; !t.failed {
		delete(r.turns, t.body)
	}
}

func (r *Rota) review(ctx context.Context) {
	for b, t := range r.turns {
		if over := b.View().Backups.Round != t.round || r.host.Body(b.ID()) != b; over && t.cancel != nil {
			t.cancel()
		} else if over {
			delete(r.turns, b)
		}
	}
	now := time.Now()
	waiting := slices.DeleteFunc(r.host.Bodies(), func(b *host.Body) bool { return !r.wants(b, now) })
	// The oldest go first, so that frequent schedules starve no other.
	slices.SortFunc(waiting, func(a, b *host.Body) int {
		return time.Unix(0, a.View().Backups.Last.At).Compare(time.Unix(0, b.View().Backups.Last.At))
	})
	for _, b := range waiting[:min(len(waiting), atOnce-r.busy)] {
		r.begin(ctx, b)
	}
}

func (r *Rota) wants(b *host.Body, now time.Time) bool {
	v := b.View()
	if t := r.turns[b]; v.Held || !v.Backups.Due(now) || t != nil && (t.cancel != nil || now.Before(t.next)) {
		return false
	}
	takers, _ := v.BackupTakers()
	self := v.MemberByKey(r.host.Key())
	return self != nil && slices.Contains(takers, self.ID)
}

func (r *Rota) begin(ctx context.Context, b *host.Body) {
	v := b.View()
	if r.turns[b] == nil {
		r.turns[b] = &turn{body: b, round: v.Backups.Round}
	}
	t := r.turns[b]
	ctx, t.cancel = context.WithCancel(ctx)
	r.busy++
	r.running.Go(func() {
		t.failed = !attempt(ctx, b, v)
		r.ended <- t
	})
}
