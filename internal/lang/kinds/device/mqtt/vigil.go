package mqtt

import (
	"context"
	"slices"
	"sync"

	"github.com/hearthnet/bodyline/component"
)

// A host learns of a broker's restart only by losing a connection. So it keeps one for as long as it runs an output, however rarely that publishes.

// vigil is the tenures of one account's outputs, which share its idle connections.
type vigil struct {
	// turn is held to open or close those on a tenure's behalf.
	turn chan struct{}

	mu      sync.Mutex
	tenures []context.Context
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

// count returns how many tenures last, once these have been added.
func (v *vigil) count(begun ...context.Context) int {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.tenures = slices.DeleteFunc(append(v.tenures, begun...), func(tenure context.Context) bool { return tenure.Err() != nil })
	return len(v.tenures)
}

// awaitsSubscribers reports whether an outage changes what becomes of a message that nobody gets.
func (p *publisher) awaitsSubscribers() bool { return p.qos > 0 && !p.retain }

// Attend begins a tenure, which lasts as long as ctx.
func (p *publisher) Attend(ctx context.Context, site component.Site) {
	if p.awaitsSubscribers() {
		vigilOf(p.account(site)).count(ctx)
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
		if v.count() > 0 {
			return
		}
		for client := idle.take(account); client != nil; client = idle.take(account) {
			client.Close()
		}
	})
}
