package ledger

import (
	"slices"
	"strings"
	"testing"

	"github.com/hearthnet/bodyline/internal/core/blob"
	"github.com/hearthnet/bodyline/internal/core/graph"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/wire"
)

// text is a value of type string that is large for a packer with pieces of 12 bytes.
func text(of string) string { return string(wire.AppendBytes(nil, strings.Repeat(of, 100))) }

func (r *rig) sendLarge(p *blob.Packer, sender, first uint64, values ...string) {
	r.Helper()
	send, _ := record.ReadSend(sendRecord(sender, first, values...))
	send.Pack(p)
	_, rejection := r.record(send.Append(nil))
	r.accept(rejection)
}

// passLarge takes values to the lamp, and keeps the first as state.
func (r *rig) passLarge(p *blob.Packer, values ...string) *record.Step {
	step := r.through(values...)
	step.Pack(p, nil)
	return step
}

func (r *rig) expanded(p *blob.Packer, stream int) (values []string) {
	for _, chunk := range r.Read(stream, r.Gone(stream)+1, 1<<20, nil) {
		if ref, ok := blob.First(chunk.Values); ok {
			chunk.Values = record.Expand(ref, p.Blobs[max(slices.IndexFunc(p.Blobs, func(b blob.Blob) bool { return b.ID == ref.ID }), 0)].Data)
		}
		for v := range wire.Each(chunk.Values) {
			values = append(values, string(v))
		}
	}
	return values
}

func (r *rig) checkpoint() {
	c := r.BeginCheckpoint()
	if err := c.Write(r.disk); err != nil {
		r.Fatal(err)
	}
	r.EndCheckpoint(c)
}

func TestABlobIsKeptUntilACheckpointHasNoUseForIt(t *testing.T) {
	r, p := newRig(t), &blob.Packer{PieceBytes: 12}
	r.sendLarge(p, r.open("", 1), 1, text("a"), text("b"), "c")
	a, b := p.Blobs[0].ID, p.Blobs[1].ID
	needs := func(when string, wantA, wantB bool) {
		t.Helper()
		if r.restart(); r.NeedsBlob(a) != wantA || r.NeedsBlob(b) != wantB {
			t.Fatalf("%s, the blobs are needed: %v and %v", when, r.NeedsBlob(a), r.NeedsBlob(b))
		}
	}
	if needs("in the inbox", true, true); r.StoredBytes() < 200 {
		t.Errorf("only %d bytes count as stored", r.StoredBytes())
	}
	step := r.passLarge(p, text("a"), text("b"))
	if unsaved := r.speculative.Unsaved(step.Append(nil)); len(unsaved) > 0 {
		t.Errorf("a step that passes values on waits for %v", unsaved)
	}
	r.accept(r.step(step))
	needs("in the outbox", true, true)
	tenure := r.View.Tenures["lamp"].ID
	r.must(record.Command{Claim: &record.Claim{Component: "lamp", Tenure: tenure, Seq: 2}})
	r.must(record.Command{Ack: &record.Ack{Component: "lamp", Reader: tenure, Seq: 2, Unsure: []uint64{2}}})
	needs("as state and in doubt", true, true)
	r.accept(r.step(r.through("c")))
	if r.NeedsBlob(a) || !r.KeepsBlob(a) {
		t.Error("a blob must be kept until the checkpoint, and no longer needed")
	}
	if r.checkpoint(); r.KeepsBlob(a) {
		t.Error("a blob is kept past the checkpoint")
	}
	r.must(record.Command{Settle: &record.Settle{Component: "lamp", First: 2, Last: 2, Verdict: record.Retry}})
	needs("queued again", false, true)
	want(t, r.expanded(p, r.Graph.Nodes[lamp].Outbox), "c", text("b"))
	without := program()
	without.Components = without.Components[:lamp]
	r.must(record.Command{Deploy: &record.Deploy{Program: without, Discard: []string{"lamp"}}})
	needs("after a deploy has discarded it", false, false)
}

func TestAReservationTakesRoomAndKeepsItsBlob(t *testing.T) {
	r, id := newRig(t), blob.Identify(make([]byte, 1000))
	r.must(record.Command{Reserve: &record.Reserve{Blobs: []blob.ID{id, id}}})
	if r.restart(); !r.NeedsBlob(id) || r.StoredBytes() != 1000 {
		t.Fatalf("%+v take %d bytes", r.Reserved, r.StoredBytes())
	}
	if r.must(record.Command{Unreserve: []uint64{r.Reservation(id)}}); r.NeedsBlob(id) || !r.KeepsBlob(id) {
		t.Error("a blob must be kept until the checkpoint, and no longer needed")
	}
}

func TestManySmallValuesShareABlobAndAreReadFromAnyOfThem(t *testing.T) {
	r, p := newRig(t), &blob.Packer{PieceBytes: 12}
	values := strings.Split(strings.Repeat("one two three ", 10), " ")
	r.accept(r.send(r.open("", 1), 1, values...))
	r.accept(r.step(r.passLarge(p, values...)))
	tenure := r.View.Tenures["lamp"].ID
	r.must(record.Command{Claim: &record.Claim{Component: "lamp", Tenure: tenure, Seq: 4}})
	r.must(record.Command{Ack: &record.Ack{Component: "lamp", Reader: tenure, Seq: 4, Unsure: []uint64{3}}})
	r.must(record.Command{Settle: &record.Settle{Component: "lamp", First: 3, Last: 3, Verdict: record.Retry}})
	if r.checkpoint(); len(r.Blobs()) != 1 {
		t.Fatalf("the values are in %d blobs", len(r.Blobs()))
	}
	want(t, r.expanded(p, r.Graph.Nodes[lamp].Outbox), append(values[4:], "three")...)
}

func TestAWaitingBlobIsWidenedOnceItIsFetched(t *testing.T) {
	r, p := newRig(t), &blob.Packer{PieceBytes: 12}
	r.sendLarge(p, r.open("", 1), 1, text("a"))
	wider := program()
	wider.Components[in].Inbox = "optional(string)"
	r.must(record.Command{Deploy: &record.Deploy{Program: wider}})
	r.restart()
	want(t, r.expanded(p, r.Graph.Nodes[in].Inbox), "\x01"+text("a"))
}

// See journal/bugs/lost-run-counts-as-one.md.
func TestEachWaitingValueOfALostBlobIsCounted(t *testing.T) {
	r, p := newRig(t), &blob.Packer{PieceBytes: 12}
	values := strings.Split(strings.Repeat("one two three ", 10), " ")
	r.accept(r.send(r.open("", 1), 1, values...))
	r.accept(r.step(r.passLarge(p, values...)))
	tenure := r.View.Tenures["lamp"].ID
	r.must(record.Command{Claim: &record.Claim{Component: "lamp", Tenure: tenure, Seq: 4}})
	r.must(record.Command{Ack: &record.Ack{Component: "lamp", Reader: tenure, Seq: 4}})
	if err := r.LoseBlobs(func(blob.ID) bool { return true }); err != nil {
		t.Fatal(err)
	}
	if reports := strings.Join(r.values(graph.ErrorStream), ""); !strings.Contains(reports, "27 small values") || strings.Contains(reports, "large values") {
		t.Errorf("the reports are %q", reports)
	}
}

func TestABodyFromADiskThatLacksBlobsSaysWhatIsLost(t *testing.T) {
	r, p := newRig(t), &blob.Packer{PieceBytes: 12}
	r.sendLarge(p, r.open("", 1), 1, text("a"), text("b"))
	r.accept(r.step(r.passLarge(p, text("a"), text("b"))))
	if err := r.LoseBlobs(func(id blob.ID) bool { return id == p.Blobs[0].ID }); err != nil {
		t.Fatal(err)
	}
	r.restart()
	want(t, r.expanded(p, r.Graph.Nodes[lamp].Outbox), "", text("b"))
	if failures := r.values(graph.ErrorStream); len(failures) != 2 || r.State(count, []byte("k")) != nil || len(r.Blobs()) != 1 {
		t.Errorf("the failures are %q, and %d blobs are in use", failures, len(r.Blobs()))
	}
}
