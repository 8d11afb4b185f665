package ledger

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/hearthnet/bodyline/internal/core/blob"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/shape"
	"github.com/hearthnet/bodyline/internal/core/view"
	"github.com/hearthnet/bodyline/internal/core/wire"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

// screens are the components that read the first in a program of twoScreens.
var screens = []int{1, 2}

func twoScreens(input string, keep uint64) *shape.Program {
	from := []shape.Link{{Component: 0}}
	return &shape.Program{Edit: &shape.Edit{}, Components: []shape.Component{
		{Name: input, Kind: "input", Edge: shape.Input, Inbox: "string", Ports: []shape.Port{{Type: "string"}}},
		{Name: "hall", Kind: "output", Edge: shape.Output, Outbox: "string", From: from},
		{Name: "kitchen", Kind: "display", Edge: shape.Output, Outbox: "string", From: from, KeepCount: keep},
	}}
}

// darkHouse has two screens that come and go, and knows which values each must show.
type darkHouse struct {
	randomBody
	packer blob.Packer
	sender uint64
	// queued and shown are by component. shown has every value that its outbox has had.
	queued, shown [3][]string
	// labels has the epoch and time of each value that has been forwarded.
	labels [3]map[uint64][2]int64
}

func newDarkHouse(t *testing.T, seed uint64, followers int) *darkHouse {
	h := &darkHouse{randomBody: randomBody{rig: newRig(t), random: rand.New(rand.NewPCG(seed, 0))}, packer: blob.Packer{PieceBytes: 12}}
	h.restart()
	h.base, h.labels = h.Index, [3]map[uint64][2]int64{1: {}, 2: {}}
	for range followers {
		f := &follower{}
		h.reopen(f, maps.Clone(h.disk))
		h.followers = append(h.followers, f)
	}
	h.rewire(0)
	return h
}

// rewire gives the screens a new input, which discards their queue and keeps their outboxes.
func (h *darkHouse) rewire(keep uint64) {
	h.nonce++
	input := fmt.Sprint("in", h.nonce)
	h.deploy(twoScreens(input, keep))
	h.sender = h.order(record.Command{OpenSender: &record.OpenSender{Input: input, Nonce: h.nonce}}).Sender.ID
	h.queued = [3][]string{}
}

func (h *darkHouse) planFor(lit []int) *view.Plan {
	plan := &view.Plan{Epoch: h.View.Plan.Epoch + 1, Term: h.term, Program: h.View.Program, Hosts: []view.Host{h.host}, Placement: []byte{1, 0, 0}}
	for _, c := range lit {
		plan.Placement[c] = 1
	}
	return plan
}

// light places only some screens, and forwards what the speculative state allows.
func (h *darkHouse) light(lit ...int) {
	forward := slices.DeleteFunc(h.speculative.Forwardable(0), func(c int) bool { return !slices.Contains(lit, c) })
	h.mustPropose(h.speculative.Encode(record.Command{Plan: h.planFor(lit), Forward: forward}))
	for _, c := range forward {
		for _, value := range h.queued[c] {
			h.shown[c] = append(h.shown[c], value)
			h.labels[c][uint64(len(h.shown[c]))] = [2]int64{int64(h.View.Plan.Epoch), h.Time}
		}
		h.queued[c] = nil
	}
}

func (h *darkHouse) mustPropose(rec []byte) {
	h.Helper()
	if _, accepted := h.propose(rec); !accepted {
		h.Fatal("a record was rejected")
	}
}

// pass has one component take some values of its queue, and emit them.
func (h *darkHouse) pass(c int, values []string) {
	node := h.Graph.Nodes[c]
	s := &record.Step{
		Epoch: h.View.Plan.Epoch, Host: h.host, Version: h.HostVersions[0][0], Takes: []record.Take{{Edge: node.In, Count: len(values)}},
		Emissions: []record.Emission{{Stream: node.Out, Count: len(values), Written: len(values), Values: pack(values...)}},
	}
	s.Pack(&h.packer, nil)
	h.mustPropose(s.Append(nil))
}

func (h *darkHouse) emit(count int, large bool) {
	var values []string
	for i := range count {
		if values = append(values, fmt.Sprint(h.Index, ".", i)); large && h.random.IntN(3) == 0 {
			values[i] = text(values[i])
		}
	}
	h.mustPropose(sendRecord(h.sender, h.Senders[h.sender].Cursor+1, make([]string, count)...))
	h.pass(0, values)
	for _, c := range screens {
		h.queued[c] = append(h.queued[c], values...)
	}
}

func (h *darkHouse) read(c int, through uint64) {
	h.order(record.Command{OpenReader: &record.OpenReader{Output: h.Graph.Components[c].Name, Reader: 1, After: &through}})
}

func (h *darkHouse) live() {
	h.speculative.Time += h.random.Int64N(1e9)
	c := screens[h.random.IntN(2)]
	switch draw := h.random.IntN(40); {
	case draw == 0:
		h.rewire(h.random.Uint64N(2) * 30)
	case draw < 8:
		h.light([][]int{nil, nil, {1}, {2}, screens}[h.random.IntN(5)]...)
	case draw < 11:
		outbox := h.Graph.Nodes[c].Outbox
		h.read(c, min(h.Gone(outbox)+h.random.Uint64N(40), h.Flows[outbox].Head))
	case draw < 20 && !h.Unplaced(c) && len(h.queued[c]) > 0:
		count := 1 + h.random.IntN(len(h.queued[c]))
		h.pass(c, h.queued[c][:count])
		h.shown[c], h.queued[c] = append(h.shown[c], h.queued[c][:count]...), h.queued[c][count:]
	default:
		h.emit(1+h.random.IntN(6), h.random.IntN(4) == 0)
	}
}

// requireShown reads an outbox as a reader would, in portions of a random size.
func (h *darkHouse) requireShown(l *Ledger, c int) {
	outbox := l.Graph.Nodes[c].Outbox
	least := 0
	for next := l.Gone(outbox) + 1; next <= uint64(len(h.shown[c])); {
		chunks := l.Read(outbox, next, 1+h.random.IntN(300), nil)
		if len(chunks) == 0 {
			h.Fatalf("value %d is missing: %v", next, l.Err())
		}
		for _, chunk := range chunks {
			label, forwarded := h.labels[c][next]
			if chunk.First != next || chunk.Member != h.host.Member || forwarded && (label[0] != int64(chunk.Epoch) || label[1] > chunk.Time) {
				h.Fatalf("value %d, with the label %v, comes in %+v", next, label, chunk)
			}
			if ref, large := blob.First(chunk.Values); large {
				if !l.UsesBlob(ref.ID) {
					h.Fatalf("the blob of value %d is not in use", next)
				}
				chunk.Values = record.Expand(ref, h.packer.Blobs[slices.IndexFunc(h.packer.Blobs, func(b blob.Blob) bool { return b.ID == ref.ID })].Data)
			}
			for value := range wire.Each(chunk.Values) {
				if string(value) != h.shown[c][next-1] {
					h.Fatalf("value %d is %q, not %q", next, value, h.shown[c][next-1])
				}
				next, least = next+1, least+len(value)
			}
		}
	}
	if size := l.Backlog(outbox); l.Flows[outbox].Head != uint64(len(h.shown[c])) || size < int64(least) || least == 0 && size != 0 {
		h.Fatalf("the outbox ends at %d of %d, and counts %d bytes for %d", l.Flows[outbox].Head, len(h.shown[c]), size, least)
	}
	if handed := l.heard[outbox]; len(handed) > 0 && string(handed) != h.shown[c][len(h.shown[c])-1] {
		h.Fatalf("the last value is said to be %q", handed)
	}
}

func (f *follower) as(t testing.TB) *rig { return &rig{TB: t, Ledger: f.Ledger, disk: f.disk} }

func (h *darkHouse) finishWriting(f *follower) {
	if f.writing != nil {
		testkit.Must(h, f.writing.Write(f.disk))
		f.EndCheckpoint(f.writing)
		f.writing = nil
	}
}

func TestForwardedValuesReadAlikeWhereverTheyLie(t *testing.T) {
	testkit.Long(t)
	loans, orphans := 0, 0
	for seed := range uint64(25) {
		h := newDarkHouse(t, seed, 2)
		for round := range 400 {
			h.live()
			f := h.followers[h.random.IntN(len(h.followers))]
			if h.disturb(f); h.random.IntN(8) == 0 {
				h.finishWriting(f)
				f.writing = f.BeginCheckpoint()
			}
			if round%10 != 9 {
				continue
			}
			h.follow(f, h.Index)
			for _, c := range screens {
				h.requireShown(h.Ledger, c)
				h.requireShown(f.Ledger, c)
				for _, n := range f.stockOf(f.Graph.Nodes[c].Outbox).Loans {
					if loans++; slices.Contains(f.dropped, n.folder()) {
						orphans++
					}
				}
			}
			want(t, f.as(t).inspectAll(), h.inspectAll()...)
			want(t, f.as(t).values(f.Graph.Nodes[0].Out), h.values(h.Graph.Nodes[0].Out)...)
		}
		h.requireNothingLeft()
	}
	if loans < 100 || orphans < 10 {
		t.Errorf("only %d loans were met, %d of them from discarded queues", loans, orphans)
	}
}

// requireNothingLeft has everything read, which must free every value and blob.
func (h *darkHouse) requireNothingLeft() {
	h.light()
	h.light(screens...)
	for _, c := range screens {
		h.read(c, uint64(len(h.shown[c])))
	}
	for _, f := range h.followers {
		h.follow(f, h.Index)
		h.finishWriting(f)
		f.as(h).checkpoint()
		for key := range f.disk {
			if key[1] == chunkKeys {
				h.Fatalf("the disk still has %q", key)
			}
		}
		if f.StoredBytes() != 0 || f.UsesBlobs() || len(f.sharing.repeats)+len(f.sharing.streams) > 0 {
			h.Fatalf("%d bytes and the blobs %v are left", f.StoredBytes(), f.Blobs())
		}
	}
}

func TestForwardingWritesNoStoredValueAgain(t *testing.T) {
	h := newDarkHouse(t, 1, 0)
	h.light()
	for range 100 {
		h.emit(5, false)
	}
	h.restart()
	queue := h.Backlog(h.Graph.Nodes[0].Out)
	h.light(screens...)
	if outbox := h.Backlog(h.Graph.Outbox("hall")); h.Unstored() > 1000 || outbox != queue || queue < 2500 {
		t.Errorf("a checkpoint would write %d bytes, and the outbox counts %d of the queue's %d", h.Unstored(), outbox, queue)
	}
	h.restart()
	h.requireShown(h.Ledger, 1)
	want(t, []string{string(h.Glances(Look{})["hall"].Handed)}, h.shown[1][499])
}

func TestAMissingValueOnLoanIsDamage(t *testing.T) {
	h := newDarkHouse(t, 1, 0)
	h.light()
	h.emit(5, false)
	h.restart()
	h.light(screens...)
	maps.DeleteFunc(h.disk, func(key string, _ []byte) bool { return key[1] == chunkKeys })
	if found := h.Read(h.Graph.Outbox("hall"), 1, 100, nil); len(found) > 0 || h.Err() == nil {
		t.Errorf("a read gives %v, and the error %v", found, h.Err())
	}
}

func TestOnlyAnOutputThatThePlanPlacesIsForwarded(t *testing.T) {
	h := newDarkHouse(t, 1, 0)
	for what, command := range map[string]record.Command{
		"an input":         {Plan: h.planFor(screens), Forward: []int{0}},
		"no component":     {Plan: h.planFor(screens), Forward: []int{3}},
		"a negative one":   {Plan: h.planFor(screens), Forward: []int{-1}},
		"one with no host": {Plan: h.planFor([]int{1}), Forward: []int{2}},
		"one with no plan": {Label: map[string]string{"a": "b"}, Forward: []int{1}},
	} {
		if _, rejection := h.command(command); rejection == nil {
			t.Errorf("%s was forwarded", what)
		}
	}
}

func TestARunnerFromBeforeAForwardingCannotStep(t *testing.T) {
	h := newDarkHouse(t, 1, 0)
	h.light()
	h.emit(2, false)
	before := h.Steps
	h.light(screens...)
	if h.step(&record.Step{Epoch: h.View.Plan.Epoch, Host: h.host, Version: before, Parts: []record.Part{{Component: 1}}}) == nil {
		t.Error("a step was accepted from a runner that has the old cursors")
	}
}

func TestValuesThatNeedConvertingAreNotForwarded(t *testing.T) {
	h := newDarkHouse(t, 1, 0)
	h.light()
	h.emit(2, false)
	want(t, h.speculative.Forwardable(1), screens...)
	want(t, h.speculative.Forwardable(2))
	wider := twoScreens("in1", 0)
	wider.Components[0].Inbox, wider.Components[0].Ports[0].Type = "optional(string)", "optional(string)"
	wider.Components[1].Outbox, wider.Components[2].Outbox = "optional(string)", "optional(string)"
	h.deploy(wider)
	h.light()
	if !h.HasWaiting(h.Graph.Nodes[1].In) {
		t.Fatal("the deploy discarded the queue")
	}
	want(t, h.speculative.Forwardable(0))
}

func TestForwardedValuesAreHeldWrittenAndCountedOnce(t *testing.T) {
	for _, discarded := range []bool{false, true} {
		h := newDarkHouse(t, 1, 0)
		outputs := h.wall(50, 0)
		for i := range 100 {
			if h.emit(5, false); i == 20 {
				h.checkpoint()
			}
		}
		h.Tidy()
		values, held, stored := h.values(h.Graph.Nodes[0].Out), h.Held(), h.StoredBytes()
		h.place(outputs[:20])
		want(t, []int64{h.StoredBytes()}, stored)
		h.place(outputs[20:])
		if discarded {
			next := &shape.Program{Edit: &shape.Edit{}, Components: slices.Clone(h.Graph.Components)}
			next.Components[0].Name = "other"
			h.deploy(next)
		}
		if h.Tidy(); h.Held()-h.fresh.bytes > held || h.StoredBytes() != stored {
			t.Errorf("%d bytes are held and %d stored, after %d and %d", h.Held()-h.fresh.bytes, h.StoredBytes(), held, stored)
		}
		want(t, h.values(h.Graph.Nodes[50].Outbox), values...)
		h.restart()
		var written int64
		for key, row := range h.disk {
			if key[1] == chunkKeys {
				written += int64(len(row))
			}
		}
		if written > 2*stored || h.StoredBytes() != stored {
			t.Errorf("%d bytes of values take %d on disk, and count as %d", stored, written, h.StoredBytes())
		}
		for _, c := range outputs {
			want(t, h.values(h.Graph.Nodes[c].Outbox), values...)
		}
	}
}
