package leader

import (
	"reflect"
	"slices"

	"github.com/hearthnet/bodyline/internal/core/depot"
	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/core/msg"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/seal"
	"github.com/hearthnet/bodyline/internal/core/view"
)

// shelfItem is a msg.UpShelf that waits for Supply.
type shelfItem struct {
	listing uint64
	payload []byte
}

// Supply keeps a blind holder's blobs up with the saved state, and answers for that holder as one at home does for itself.
// The depot must know of all the blobs that this state has gained.
func (l *Leader) Supply(home *depot.Home, ownMissing msg.Missing) {
	if !l.IsOpen() {
		l.supplyEarly(home)
		return
	}
	i := slices.IndexFunc(l.servers, func(link *streamServer) bool { return link.Peer.Blind })
	if i < 0 || l.broken {
		home.EndSupply()
		return
	}
	link := l.servers[i]
	if l.Pauses(link.Peer.ReplicaID) {
		link.shelved, link.unsupplied = nil, true
		home.EndSupply()
		return
	}
	supply, items := home.Supply(link.Stream), link.shelved
	link.shelved = nil
	// A new stream brings a new listing.
	if link.unsupplied || slices.ContainsFunc(items, func(item shelfItem) bool { return !supply.Take(item.listing, item.payload) }) || supply.Outdated(l.saved) {
		link.hangUp()
		home.EndSupply()
		return
	}
	if h := supply.Poll(l.saved, ownMissing); !reflect.DeepEqual(h, link.holdings) {
		link.takeHoldings(h)
		l.member.WakeAt(l.member.Now)
	}
}

// drawSecrets gives a blind holder's blobs their secret, and the home its countersign. They are drawn only now, since a holder
// that could read has seen all before. After a removal they are drawn again, once the member that has gone can no longer see them.
func (l *Leader) drawSecrets() {
	v := l.speculative.View
	draw := func() ident.Hash { return ident.Hash(seal.DrawSecret(l.member.Env.Random)) }
	for _, member := range v.Members {
		due, countersigns := member.BlobSecret.IsZero() || member.SecretExposed, v.Version >= view.CountersignVersion
		if !member.Blind || !due && (!countersigns || len(v.Countersigns) > 0) {
			continue
		}
		update := &record.Update{Name: member.Name}
		if due {
			update.BlobSecret = draw()
		}
		if countersigns {
			update.Countersign = draw()
		}
		l.decideAudience(record.Command{Update: update})
	}
}

// decideAudience is decide for a command that changes how the entries after it must be sealed.
func (l *Leader) decideAudience(command record.Command) {
	l.member.Replica.SealAfter(command)
	l.decide(command, nil)
}
