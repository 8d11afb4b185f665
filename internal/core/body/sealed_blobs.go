package body

import (
	"github.com/hearthnet/bodyline/internal/core/blind"
	"github.com/hearthnet/bodyline/internal/core/blob"
	"github.com/hearthnet/bodyline/internal/core/depot"
	"github.com/hearthnet/bodyline/internal/core/msg"
	"github.com/hearthnet/bodyline/internal/core/peers"
	"github.com/hearthnet/bodyline/internal/core/wire"
)

// A blind member's own Store has sealed blobs. At home those pass through the depot's, and the two kinds never meet.

// reviewShelf turns the Store over to sealed blobs once this member is blind. The leader then has the readable ones dropped.
func (m *Member) reviewShelf() {
	if m.shelf != nil || !m.blind() {
		return
	}
	for _, p := range m.peers.All {
		m.local.Blobs.Lose(p.Key)
	}
	m.shelf, m.local.Blobs.Matches = depot.NewShelf(m.local), blind.BlobMatches
}

// meetStores says which peers' messages arrive. A blind one's do only once it knows that it is.
func (m *Member) meetStores() {
	m.reviewShelf()
	for _, p := range m.peers.All {
		inTouch := p.Present() && !p.Diverges && m.local.Active()
		if inTouch && !p.Blind {
			m.local.Blobs.Meet(p.Key)
		} else {
			m.local.Blobs.Lose(p.Key)
		}
		if inTouch && p.Blind && p.Greeting.Blind {
			m.depot.Meet(p.Key)
		} else {
			m.depot.Lose(p.Key)
		}
	}
}

func (m *Member) receiveBlobs(p *peers.Peer, kind uint64, in *wire.Reader) {
	m.reviewShelf()
	switch sealed := kind == msg.KindSealedBlobs; {
	case p.Blind && sealed:
		m.depot.Receive(p.Key, in)
	case !p.Blind && sealed == (m.shelf != nil):
		m.local.Blobs.Receive(p.Key, in)
	}
}

// catalog decides what the member's own Store keeps.
type catalog interface {
	blob.Catalog
	Damaged(blob.ID)
}

func (m *Member) catalog() catalog {
	if m.shelf != nil {
		return m.shelf
	}
	return m.custody
}

// sealedOwner is a Member at home as its depot sees it.
type sealedOwner struct{ blobOwner }

func (o sealedOwner) BlobMessage(size int) []byte { return o.peers.Message(msg.KindSealedBlobs, size) }

func (sealedOwner) Needs(blob.ID) bool { return false }

func (sealedOwner) Keeps(blob.ID) bool { return false }
