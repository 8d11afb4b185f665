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
	stored.Origins = record.AppendRun(nil, 2, &record.Origin{Time: 1})
	stored.Origins = record.AppendRun(stored.Origins, 1, &record.Origin{Seq: retrySeq, Tie: 3, Depth: 1})
	stored.Origins = record.AppendRun(stored.Origins, 1, &record.Origin{Seq: retrySeq, Tie: 3, Depth: 2})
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
