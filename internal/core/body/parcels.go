package body

import (
	"slices"

	"github.com/hearthnet/bodyline/internal/core/ledger"
	"github.com/hearthnet/bodyline/internal/core/msg"
	"github.com/hearthnet/bodyline/internal/core/peers"
	"github.com/hearthnet/bodyline/internal/core/wire"
)

// receivePiecesFromLeader takes a message that has come beside this member's own line.
func (m *Member) receivePiecesFromLeader(p *peers.Peer, in *wire.Reader) {
	term, id, number := in.Uint(), in.Uint(), in.Uint()
	to := m.uplink.line
	if to != nil && to.Peer == p && to.Term == term && to.ID == id && !to.Unload(number, in, msg.UpPiecesTaken, m.takePiece) {
		m.hangUp()
	}
}

func (m *Member) takePiece(piece ledger.Piece) bool {
	if piece.Member != 0 {
		m.uplink.line.Keep(piece)
		return true
	}
	u := &m.uplink
	if piece.Offset == 0 {
		u.parcels = append(u.parcels, ledger.Parcel{ID: piece.Parcel})
	}
	return len(u.parcels) > 0 && u.parcels[len(u.parcels)-1].Add(piece)
}

// takeParcel handles the item that a parcel is the payload of. With no kind, it is only dropped.
func (m *Member) takeParcel(number, kind, id uint64) bool {
	u, payload := &m.uplink, []byte(nil)
	if len(u.parcels) > 0 && u.parcels[0].ID == id {
		payload = u.parcels[0].Whole()
		u.parcels = slices.Delete(u.parcels, 0, 1)
	}
	return kind == 0 || payload != nil && m.takeItem(kind, number, payload)
}
