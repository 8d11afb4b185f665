package former

import (
	"fmt"
	"slices"
	"testing"

	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/wire"
)

func TestRetriesAreSplitOutOfAJoinedChunk(t *testing.T) {
	stored := record.Chunk{First: 7, Count: 5, Epoch: 9}
	for _, value := range "abcde" {
		stored.Values = wire.AppendBytes(stored.Values, string(value))
	}
	stored.Origins = (&record.SavedOrigin{Origin: record.Origin{Time: 1}}).AppendRun(nil, 2)
	stored.Origins = (&record.SavedOrigin{Origin: record.Origin{Seq: retrySeq, Tie: 3, Depth: 1}}).AppendRun(stored.Origins, 1)
	stored.Origins = (&record.SavedOrigin{Origin: record.Origin{Seq: retrySeq, Tie: 3, Depth: 2}}).AppendRun(stored.Origins, 1)
	var got []string
	for _, piece := range SplitRetries(stored) {
		seq := piece.First
		for value := range wire.Each(piece.Values) {
			got, seq = append(got, fmt.Sprint(string(value), seq, piece.FirstAttempt(seq))), seq+1
		}
	}
	if want := []string{"a7 {9 7}", "b8 {9 8}", "c9 {3 1}", "d10 {3 2}", "e11 {9 11}"}; !slices.Equal(got, want) {
		t.Errorf("got %q, want %q", got, want)
	}
}

func TestOriginsAreTranslated(t *testing.T) {
	// Of three runs, the first is coarse and has been passed in part.
	runs := []byte{2, 2, 0, 0, 0, 1, 2, 2, 6, 8, 5, 6, 1, 'p', 1, 20, 0, 0, 1, 7, 0, 0}
	r := wire.NewReader(append(wire.AppendBytes([]byte{0, 1}, runs), 7, 3, 9, 1, 4))
	var got []record.SavedOrigin
	for count, origin := range ReadChunkFields(&r).SavedRuns() {
		got = append(got, slices.Repeat([]record.SavedOrigin{origin}, count)...)
	}
	want := []record.SavedOrigin{
		{Origin: record.Origin{Time: 1, Now: 1}},
		{Origin: record.Origin{Time: 1, Now: 2, Seq: 4, Tie: 5, Depth: 6, Path: "p"}, Former: record.FormerAge{Fresh: 3}},
		{Origin: record.Origin{Time: 10, Now: 10, Seq: record.TimerSeq, Tie: 7}},
	}
	if r.Err() != nil || !slices.Equal(got, want) {
		t.Errorf("got %v, %v; want %v", got, r.Err(), want)
	}
}
