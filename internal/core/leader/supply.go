package leader

import (
	"reflect"
	"slices"

	"github.com/hearthnet/bodyline/internal/core/depot"
	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/core/msg"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/seal"
)

// shelfItem is a msg.UpShelf that waits for Supply.
type shelfItem struct {
	listing uint64
	payload []byte
}

// Supply keeps a blind holder's blobs up with the saved state, and answers for that holder as one at home does for itself.
// The depot must know of all the blobs that this state has gained.
func (l *Leader) Supply(home *depot.Home, ownMissing msg.Missing) {
	i := slices.IndexFunc(l.servers, func(link *streamServer) bool { return link.Peer.Blind })
	if i < 0 || l.broken {
		home.EndSupply()
		return
	}
	link := l.servers[i]
	supply, items := home.Supply(link.Stream), link.shelved
	link.shelved = nil
	for _, item := range items {
		if !supply.Take(item.listing, item.payload) {
			link.hangUp()
			home.EndSupply()
			return
		}
	}
	if h := supply.Poll(l.saved, ownMissing); !reflect.DeepEqual(h, link.holdings) {
		link.takeHoldings(h)
		l.member.WakeAt(l.member.Now)
	}
}

// drawBlobSecret gives a blind holder's blobs their secret. That is drawn only now, since a holder that could read has seen all before.
func (l *Leader) drawBlobSecret() {
	for _, member := range l.speculative.View.Members {
		if member.Blind && member.BlobSecret.IsZero() {
			secret := ident.Hash(seal.DrawSecret(l.member.Env.Random))
			l.decide(record.Command{Update: &record.Update{Name: member.Name, BlobSecret: secret}}, nil)
		}
	}
}
