package ledger

import (
	"bytes"
	"runtime"
	"slices"
	"strings"
	"testing"

	"github.com/hearthnet/bodyline/internal/core/former"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/wire"
)

func (r *rig) accept(rejection *record.Rejection) {
	if r.Helper(); rejection != nil {
		r.Fatal(rejection)
	}
}

// piece applies one as format 1 wrote it.
func (r *rig) piece(p former.Piece) *record.Rejection {
	q := p.Quote
	head := wire.AppendUints(nil, former.KindPiece, uint64(r.host.Member), 7, uint64(p.Size), uint64(p.Offset), q.Epoch, uint64(q.Stream), q.Seq)
	_, rejection := r.record(append(head, p.Data...))
	return rejection
}

// ship adds a record in pieces of four bytes, and calls between after each.
func (r *rig) ship(rec []byte, between func()) {
	r.Helper()
	offset := 0
	for data := range slices.Chunk(rec, 4) {
		r.accept(r.piece(former.Piece{Size: len(rec), Offset: offset, Data: data}))
		offset += len(data)
		between()
	}
}

func (r *rig) unwrap() *record.Rejection {
	_, rejection := r.record(wire.AppendUints(nil, former.KindUnwrap, uint64(r.host.Member)))
	return rejection
}

func TestAParcelOutlastsRestartsAndCountsWhereItIsUnwrapped(t *testing.T) {
	r := newRig(t)
	large, small, inbox := r.open("", 1), r.open("", 2), r.Graph.Nodes[in].Inbox
	r.ship(sendRecord(large, 1, "a value in many pieces"), r.restart)
	r.accept(r.send(small, 1, "passes"))
	r.accept(r.unwrap())
	r.restart()
	want(t, r.values(inbox), "passes", "a value in many pieces")
	for key := range r.disk {
		if key[1] == parcelKeys {
			t.Errorf("the piece %q is still stored", key)
		}
	}
	if r.unwrap() == nil {
		t.Error("the parcel was unwrapped twice")
	}
}

func TestAPlanAmongThePiecesFencesTheirStep(t *testing.T) {
	r := newRig(t)
	r.accept(r.send(r.open("", 1), 1, "a"))
	r.ship(r.longRecord(r.through("a")), func() {})
	r.replan()
	if rejection := r.unwrap(); rejection == nil || rejection.Kind != record.Superseded {
		t.Errorf("the old epoch's step gave %v", rejection)
	}
	if _, rejection := r.record(r.Parcels[0].Discard()); rejection != nil || len(r.Parcels) != 0 {
		t.Error("the parcel was not discarded")
	}
}

func TestAPieceQuotesOnlyAValueThatStillWaits(t *testing.T) {
	r := newRig(t)
	r.accept(r.send(r.open("", 1), 1, "first", "second"))
	r.accept(r.step(r.through("first")))
	r.restart() // so that the value is read from the disk
	epoch, inbox, outbox := r.View.Plan.Epoch, r.Graph.Nodes[in].Inbox, r.Graph.Nodes[lamp].Outbox
	for _, q := range []former.Quote{{Epoch: epoch, Stream: inbox, Seq: 1}, {Epoch: epoch, Stream: inbox, Seq: 3}, {Epoch: epoch - 1, Stream: inbox, Seq: 2}, {Epoch: epoch, Stream: outbox, Seq: 1}, {Epoch: epoch, Stream: 99, Seq: 1}} {
		if r.piece(former.Piece{Size: 100, Quote: q}) == nil {
			t.Errorf("%+v was accepted", q)
		}
	}
	rec := r.longRecord(r.through("second"))
	before, after, _ := bytes.Cut(rec, []byte("second"))
	r.accept(r.piece(former.Piece{Size: len(rec), Data: before}))
	r.accept(r.piece(former.Piece{Size: len(rec), Offset: len(before), Quote: former.Quote{Epoch: epoch, Stream: inbox, Seq: 2}}))
	r.accept(r.piece(former.Piece{Size: len(rec), Offset: len(rec) - len(after), Data: after}))
	r.accept(r.unwrap())
	want(t, r.values(outbox), "first", "second")
}

func TestAPieceThatDoesNotFitChangesNothing(t *testing.T) {
	r := newRig(t)
	two := []byte{former.KindUnwrap, byte(r.host.Member)}
	r.accept(r.piece(former.Piece{Size: 4, Data: two}))
	for _, p := range []former.Piece{{Size: 4, Offset: 1, Data: two}, {Size: 5, Offset: 2, Data: two}, {Size: 1, Data: two}, {Size: former.MaxParcelBytes + 1}} {
		if r.piece(p) == nil || len(r.Parcels[0].Data) != 2 {
			t.Errorf("%+v was accepted", p)
		}
	}
	if r.unwrap() == nil {
		t.Error("half a parcel was unwrapped")
	}
	if r.accept(r.piece(former.Piece{Size: 2, Data: two})); r.unwrap() == nil {
		t.Error("a parcel unwrapped itself")
	}
}

func TestALargeValueIsStoredInPartsAndDeletedWhole(t *testing.T) {
	r := newRig(t)
	large, inbox := strings.Repeat("0123456", storedPartBytes/2), r.Graph.Nodes[in].Inbox
	sender := r.open("", 1)
	for i, value := range []string{large, "small", large + "!"} {
		r.accept(r.send(sender, uint64(i+1), value))
	}
	r.restart()
	if got := r.values(inbox); !slices.Equal(got, []string{large, "small", large + "!"}) {
		t.Fatalf("%d values came back, not those that were sent", len(got))
	}
	r.accept(r.step(r.through("a", "b")))
	r.restart()
	stored := 0
	for _, value := range r.disk {
		if stored += len(value); len(value) > storedPartBytes+100 {
			t.Errorf("one key has %d bytes", len(value))
		}
	}
	if backlog := int(r.Backlog(inbox)); stored > len(large)+10_000 || backlog < len(large) || backlog > len(large)+100 {
		t.Errorf("with one large value left, %d bytes are stored and the backlog is %d", stored, backlog)
	}
}

func TestACheckpointHoldsNoCopyOfAnUnfinishedParcel(t *testing.T) {
	r := newRig(t)
	const arrived = 4 << 20
	r.accept(r.piece(former.Piece{Size: 2 * arrived, Data: make([]byte, arrived)}))
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	r.BeginCheckpoint()
	runtime.ReadMemStats(&after)
	if allocated := after.TotalAlloc - before.TotalAlloc; allocated > arrived/4 {
		t.Errorf("beginning it allocated %d bytes", allocated)
	}
}
