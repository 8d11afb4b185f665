package leader

import (
	"slices"
	"testing"

	"github.com/hearthnet/bodyline/internal/core/ledger"
	"github.com/hearthnet/bodyline/internal/core/line"
	"github.com/hearthnet/bodyline/internal/core/msg"
	"github.com/hearthnet/bodyline/internal/core/wire"
	"github.com/hearthnet/bodyline/internal/lab/coretest"
)

func TestParcelsEnterTheLogInTheOrderOfTheirPiecesWheneverTheirOffersCome(t *testing.T) {
	const send, step, laterSend = 11, 13, 12
	_, link := looped(coretest.LedgerWithValues(t))
	link.lastOffered = laterSend
	for _, id := range []uint64{send, laterSend} {
		link.expect(&inbound{Parcel: line.Parcel{ID: id}, size: 1, operation: id})
	}
	for _, id := range []uint64{step, send} {
		link.takePiece(ledger.Piece{Parcel: id, Size: 1})
	}
	link.take(msg.UpOfferStep, 1, wire.AppendUints(nil, step, 1))
	var order [][2]uint64
	for _, p := range link.inbound {
		order = append(order, [2]uint64{p.ID, uint64(len(p.Crates))})
	}
	if !slices.Equal(order, [][2]uint64{{step, 1}, {send, 1}, {laterSend, 0}}) {
		t.Errorf("the parcels, with their counts of pieces, are %v", order)
	}
}

func TestALeaderDiscardsAParcelThatNoLineIsBringing(t *testing.T) {
	l := solo(t)
	l.told = l.saved.View
	if !l.logPiece(ledger.Piece{Member: 9, Size: 2, Span: ledger.Span{Data: []byte{0}}}) || len(l.tip.Parcels) != 1 {
		t.Fatal("the piece did not begin a parcel")
	}
	l.pollParcels()
	l.saved.Apply(l.saved.Index+1, 1, l.takeEntry(), l.Applied)
	if l.pollParcels(); len(l.saved.Parcels) > 0 || l.loggedBytes != 0 {
		t.Errorf("the ledger has %d parcels, and %d bytes count as unwritten", len(l.saved.Parcels), l.loggedBytes)
	}
}
