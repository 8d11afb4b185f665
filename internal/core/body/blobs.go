package body

import (
	"time"

	"github.com/hearthnet/bodyline/internal/core/blob"
	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/core/msg"
	"github.com/hearthnet/bodyline/internal/core/unpack"
	"github.com/hearthnet/bodyline/internal/core/wire"
)

func (m *Member) openBlobs() (err error) {
	tuning := m.local.Tuning
	config := blob.Config{Owner: blobOwner{owner{m}}, Files: blob.Files{PieceBytes: tuning.PieceBytes}, FlightBytes: tuning.FlightBytes, Arrears: m.config.Arrears}
	if m.config.Storage != nil {
		config.Disk = m.config.Storage.Blobs
	}
	m.local.Blobs, err = blob.Open(config)
	m.local.Unpack = &unpack.Set{Store: m.local.Blobs, WindowBytes: tuning.WindowBytes, FlightBytes: tuning.FlightBytes}
	return err
}

// pollBlobs moves blobs along, and passes on those that have come.
func (m *Member) pollBlobs() {
	for _, p := range m.peers.All {
		if p.Present() && !p.Diverges && m.local.Active() && !p.Blind && !m.blind() {
			m.local.Blobs.Meet(p.Key)
		} else {
			m.local.Blobs.Lose(p.Key)
		}
	}
	if m.custody.Poll(); m.streamClient.leaderStream != nil {
		m.streamClient.holdings = m.custody.Tell(m.streamClient.leaderStream, m.streamClient.holdings)
	}
	m.local.Blobs.ShareBytes = m.local.Condition.Memory.Of(m.local.Tuning.FlightBytes)
	m.local.Blobs.Poll()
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

func (o blobOwner) BlobMessage(size int) []byte { return o.peers.Message(msg.KindBlobs, size) }

func (o blobOwner) SendBlobs(to ident.Key, message []byte, lane wire.Lane) {
	if p := o.peers.ByKey(to); p != nil {
		o.peers.Send(p, message, lane)
	}
}

func (o blobOwner) Unsent(to ident.Key) int { return o.local.Env.Unsent(to, wire.Pieces) }

func (o blobOwner) DiskFailed(err error) { o.restart(err) }

func (o blobOwner) Damaged(id blob.ID) {
	o.local.Env.Log("a large value is damaged on this disk, and is fetched again", "blob", id.Hash.Short())
	o.custody.Damaged(id)
}

func (o blobOwner) Needs(id blob.ID) bool { return o.custody.Needs(id) }

func (o blobOwner) Keeps(id blob.ID) bool { return o.custody.Keeps(id) }
