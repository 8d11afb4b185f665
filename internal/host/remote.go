package host

import (
	"maps"
	"slices"
	"sync/atomic"

	"github.com/hearthnet/bodyline/internal/core/blind"
	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/core/view"
)

var seats, remoteSeats atomic.Int64

// Seats counts the running members in this process.
func Seats() int { return int(seats.Load()) }

// RemoteSeats counts the running members in this process that are remote holders.
func RemoteSeats() int { return int(remoteSeats.Load()) }

// ViewFor returns what another host may know of the newest view.
func (b *Body) ViewFor(host ident.Key) *view.View {
	return blind.ViewFor(b.View(), host, (*env)(nil).Random)
}

// takeSeat counts a member for as long as it is supervised. The calls of a remote holder's home wait for its start.
func (b *Body) takeSeat() (leave func()) {
	seats.Add(1)
	b.started = func() {}
	if remote, _ := b.View().RemoteHolder(); remote != b.host.Key() {
		return func() { seats.Add(-1) }
	}
	remoteSeats.Add(1)
	b.started = b.host.transport.Expect(slices.Collect(maps.Keys(peersOf(b.View(), nil, b.host.Key()))))
	return func() {
		b.started()
		remoteSeats.Add(-1)
		seats.Add(-1)
	}
}
