package ledger

import (
	"maps"
	"strings"
	"testing"

	"github.com/hearthnet/bodyline/internal/core/blob"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

// thinCopy gives a follower the leader's state, without the segments that it has never had.
func (h *darkHouse) thinCopy(f *follower) {
	h.checkpoint()
	disk := maps.Clone(h.disk)
	image, err := Open(disk, 0)
	testkit.Must(h, err)
	changes, _ := image.LeaveOut(f.Heads())
	testkit.Must(h, disk.Write(changes))
	h.reopen(f, disk)
}

// fill passes a portion of what one ledger wants from another, and reports whether there was any.
func (h *darkHouse) fill(f *follower, source *Ledger) bool {
	supplied := map[uint64][]record.Chunk{}
	for _, want := range f.Wants() {
		supplied[want.Flow] = append(supplied[want.Flow], source.Supply(want, 1+h.random.IntN(200))...)
	}
	testkit.Must(h, source.Err())
	h.finishWriting(f)
	filling := f.BeginFilling(supplied)
	if filling == nil {
		return false
	}
	if h.random.IntN(4) == 0 {
		f.writing = f.BeginCheckpoint()
	}
	testkit.Must(h, filling.Write(f.disk))
	f.EndFilling(filling)
	return true
}

// The sources are ahead or behind, lack segments themselves, and have the values in queues, outboxes or on loan.
func TestSegmentsReadAlikeWhoeverSuppliedThem(t *testing.T) {
	testkit.Long(t)
	fills, lent := 0, 0
	for seed := range uint64(25) {
		h := newDarkHouse(t, seed, 3)
		for round := range 500 {
			if h.live(); h.random.IntN(3) == 0 {
				h.checkpoint()
			}
			f := h.followers[h.random.IntN(len(h.followers))]
			switch draw := h.random.IntN(20); {
			case draw < 3:
				h.thinCopy(f)
			case draw < 6:
				h.disturb(f)
			case draw < 12:
				h.fill(f, h.followers[h.random.IntN(len(h.followers))].Ledger)
			}
			if round%40 != 39 {
				continue
			}
			for h.follow(f, h.Index); f.LacksSegments(); fills++ {
				if f.Wants()[0].Outbox != 0 {
					lent++
				}
				if !h.fill(f, h.Ledger) {
					t.Fatalf("seed %d: the leader has none of %+v", seed, f.Wants())
				}
			}
			want(t, f.as(t).inspectAll(), h.inspectAll()...)
			for stream := range h.Flows {
				want(t, f.as(t).values(stream), h.values(stream)...)
				if size, exact := f.Backlog(stream), h.Backlog(stream); size < exact/4 || size > 4*exact+1000 {
					t.Errorf("seed %d: a backlog of %d bytes counts as %d", seed, exact, size)
				}
			}
			testkit.Must(t, f.Err())
		}
		h.requireNothingLeft()
		for _, f := range h.followers {
			if f.disk[string(f.path(segmentsFolder, nil))] != nil {
				t.Fatalf("seed %d: the list of segments is left", seed)
			}
		}
	}
	if fills < 100 || lent < 10 {
		t.Errorf("only %d portions were fetched, %d of them for a loan", fills, lent)
	}
}

// missedBacklog has a follower apply the first 50 of 500 values for dark screens, and then get a thin copy.
func missedBacklog(t *testing.T) (*darkHouse, *follower) {
	h := newDarkHouse(t, 1, 1)
	h.light()
	for i := range 100 {
		if i == 10 {
			h.follow(h.followers[0], h.Index)
		}
		h.emit(5, false)
		h.checkpoint()
	}
	h.thinCopy(h.followers[0])
	return h, h.followers[0]
}

func TestAThinCopyHasWhatItsReceiverHadAndTheLastValues(t *testing.T) {
	h, f := missedBacklog(t)
	want(t, f.Wants(), Want{Flow: h.Flows[h.Graph.Nodes[0].Out].ID, First: 51, Last: 495})
	h.light(screens...)
	h.follow(f, h.Index)
	testkit.Must(t, f.Err())
	want(t, []string{string(f.Glances(Look{})["hall"].Handed)}, h.shown[1][499])
}

func TestARestartNeedsAgainTheSegmentsThatOnlyTheLogHadLetGo(t *testing.T) {
	h, f := missedBacklog(t)
	h.light(screens...)
	for _, c := range screens {
		h.read(c, 300)
	}
	for h.follow(f, h.Index); f.LacksSegments(); {
		f.writing = nil
		h.fill(f, h.Ledger)
	}
	h.reopen(f, f.disk)
	want(t, f.Wants(), Want{Flow: h.Flows[h.Graph.Nodes[0].Out].ID, First: 51, Last: 300})
}

func TestLostSegmentsAreCountedAndTheRestKeepTheirNumbers(t *testing.T) {
	h, f := missedBacklog(t)
	testkit.Must(t, f.LoseSegments(f.disk))
	kept, lost := 0, 0
	for _, chunk := range f.Read(h.Graph.Nodes[0].Out, 1, 1<<20, nil) {
		if chunk.First != uint64(kept+lost+1) {
			t.Fatalf("value %d follows %d", chunk.First, kept+lost)
		}
		if ref, named := blob.First(chunk.Values); named && ref.Size == 0 {
			lost += chunk.Count
		} else {
			kept += chunk.Count
		}
	}
	want(t, []int{kept, lost}, 55, 445)
	if reports := strings.Join(f.as(t).values(0), ""); f.LacksSegments() || f.Err() != nil || !strings.Contains(reports, "445 waiting values had not reached") {
		t.Errorf("the error is %v, and the reports are %q", f.Err(), reports)
	}
}

// Release 78350ae1 could leave a disk with both segments and a deploy that reads them.
func TestASalvagedDeployPassesOverTheValuesThatAreLacking(t *testing.T) {
	h, f := missedBacklog(t)
	var read []string
	queues := queueReader{&f.Metadata, f.readQueued, maxQueuedValues, maxQueuedBytes}
	if all := queues.each(f.Graph.Nodes[1].In, func(data []byte) { read = append(read, string(data)) }); !all || f.Err() != nil {
		t.Fatalf("it has read all: %v, with the error %v", all, f.Err())
	}
	want(t, read, h.queued[1][495:]...)
}
