package mqtt

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hearthnet/bodyline/component"
)

// A host learns of a broker's restart only by losing a connection. So it keeps one for as long as it runs an output, however rarely that publishes.

// vigil is the tenures of one account's outputs, which share its idle connections.
type vigil struct {
	// turn is held to open or close those on a tenure's behalf.
	turn chan struct{}
	// mosquitto is what the last probe found. unheard is set from an attempt that nobody heard until the next probe.
	mosquitto, unheard atomic.Bool

	mu      sync.Mutex
	tenures []context.Context
	// since is when the first of an unbroken series of tenures began. A restart before that has not shown.
	since time.Time
}

var vigils sync.Map

func vigilOf(a account) *vigil {
	known, found := vigils.Load(a)
	if !found {
		known, _ = vigils.LoadOrStore(a, &vigil{turn: make(chan struct{}, 1)})
	}
	return known.(*vigil)
}

// inTurn does some work, unless ctx ends first.
func (v *vigil) inTurn(ctx context.Context, work func()) {
	select {
	case v.turn <- struct{}{}:
		defer func() { <-v.turn }()
		work()
	case <-ctx.Done():
	}
}

// begin adds a tenure.
func (v *vigil) begin(tenure context.Context) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if len(v.tenures) == 0 {
		v.since = time.Now()
	}
	v.tenures = append(v.tenures, tenure)
}

// isOver forgets the tenures that have ended, and reports whether none is left.
func (v *vigil) isOver() bool {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.tenures = slices.DeleteFunc(v.tenures, func(tenure context.Context) bool { return tenure.Err() != nil })
	return len(v.tenures) == 0
}

func (v *vigil) age() time.Duration {
	v.mu.Lock()
	defer v.mu.Unlock()
	return time.Since(v.since)
}

// awaitsSubscribers reports whether an outage changes what becomes of a message that nobody gets.
func (p *publisher) awaitsSubscribers() bool { return p.qos > 0 && !p.retain }

// Attend begins a tenure, which lasts as long as ctx.
func (p *publisher) Attend(ctx context.Context, site component.Site) {
	if p.awaitsSubscribers() {
		vigilOf(p.account(site)).begin(ctx)
		go p.keepInTouch(ctx, site)
	}
}

// keepInTouch sees to it that the account has an idle connection. A broker that is away is noted as such.
func (p *publisher) keepInTouch(ctx context.Context, site component.Site) {
	if !p.awaitsSubscribers() {
		return
	}
	account := p.account(site)
	vigilOf(account).inTurn(ctx, func() {
		if client, err := p.connection(ctx, site, account); err == nil {
			idle.put(account, client)
		}
	})
}

// Release closes the account's connections, unless another output relies on them.
func (p *publisher) Release(site component.Site) {
	account := p.account(site)
	v := vigilOf(account)
	v.inTurn(context.Background(), func() {
		if !v.isOver() {
			return
		}
		for client := idle.take(account); client != nil; client = idle.take(account) {
			client.Close()
		}
	})
}
