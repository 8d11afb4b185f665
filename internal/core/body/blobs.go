package body

import (
	"time"

	"github.com/hearthnet/bodyline/internal/core/blob"
	"github.com/hearthnet/bodyline/internal/core/depot"
	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/core/msg"
	"github.com/hearthnet/bodyline/internal/core/unpack"
	"github.com/hearthnet/bodyline/internal/core/wire"
)

func (m *Member) openBlobs() (err error) {
	tuning := m.local.Tuning
	config := blob.Config{Owner: blobOwner{owner{m}}, Files: blob.Files{PieceBytes: tuning.PieceBytes}, FlightBytes: tuning.FlightBytes, Arrears: m.config.Arrears}
	m.depot = depot.NewHome(m.local, sealedOwner{blobOwner{owner{m}}})
	config.Elsewhere = m.depot.MayHave
	if m.config.Storage != nil {
		config.Disk = m.config.Storage.Blobs
	}
	m.local.Blobs, err = blob.Open(config)
	m.local.Unpack = &unpack.Set{Store: m.local.Blobs, WindowBytes: tuning.WindowBytes, FlightBytes: tuning.FlightBytes}
	return err
}

// pollBlobs moves blobs along, and passes on those that have come.
func (m *Member) pollBlobs() {
	m.meetStores()
	m.depot.Gain(m.custody.Poll())
	switch u := &m.streamClient; {
	case m.shelf != nil:
		m.shelf.Poll(u.leaderStream)
	case u.leaderStream != nil:
		u.holdings = m.custody.Tell(u.leaderStream, u.holdings)
	}
	if m.leader != nil {
		m.leader.Supply(m.depot, m.custody.Missing())
	} else {
		m.depot.EndSupply()
	}
	m.pollSealedBackups()
	m.local.Blobs.ShareBytes = m.local.Condition.Memory.Of(m.local.Tuning.FlightBytes)
	m.local.Blobs.Poll()
	m.depot.Poll()
	m.local.Unpack.Poll()
}

// FetchBlob brings a blob into memory. The caller looks at the result, and cancels it, on the Member's loop.
func (m *Member) FetchBlob(id blob.ID) *blob.Fetch { return m.local.Blobs.Fetch(id) }

// blobOwner is the Member as its blobs see it.
type blobOwner struct{ owner }

func (o blobOwner) WakeAt(at time.Duration) { o.local.WakeAt(at) }

func (o blobOwner) Go(work, then func()) {
	o.local.Env.Go(work, func() {
		if !o.local.Stopped {
			then()
		}
	})
}

func (o blobOwner) BlobMessage(size int) []byte {
	if o.shelf != nil {
		return o.peers.Message(msg.KindSealedBlobs, size)
	}
	return o.peers.Message(msg.KindBlobs, size)
}

func (o blobOwner) SendBlobs(to ident.Key, message []byte, lane wire.Lane) {
	if p := o.peers.ByKey(to); p != nil {
		o.peers.Send(p, message, lane)
	}
}

func (o blobOwner) Unsent(to ident.Key) int { return o.local.Env.Unsent(to, wire.Pieces) }

func (o blobOwner) DiskFailed(err error) { o.restart(err) }

func (o blobOwner) Damaged(id blob.ID) {
	o.local.Env.Log("a large value is damaged on this disk, and is fetched again", "blob", id.Hash.Short())
	o.catalog().Damaged(id)
}

func (o blobOwner) Needs(id blob.ID) bool { return o.catalog().Needs(id) }

func (o blobOwner) Keeps(id blob.ID) bool { return o.catalog().Keeps(id) }
