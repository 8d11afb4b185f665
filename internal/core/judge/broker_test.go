package judge

import (
	"slices"
	"testing"

	"github.com/hearthnet/bodyline/internal/core/graph"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/shape"
	"github.com/hearthnet/bodyline/internal/core/version"
	"github.com/hearthnet/bodyline/internal/core/wire"
)

type chunkShelf struct {
	Storage
	chunks []record.Chunk
}

func (s *chunkShelf) WriteBroker(record.BrokerStep) {}
func (s *chunkShelf) AddChunk(_ int, chunk record.Chunk, _ []byte) {
	s.chunks = append(s.chunks, chunk)
}

func withAnInput(t *testing.T) (*Metadata, *chunkShelf) {
	g, err := graph.Decode(graph.EncodeProgram(&shape.Program{Components: []shape.Component{
		{Name: "in", Kind: "mqtt_in", Edge: shape.Source, Inbox: shape.BrokerInbox, Broker: &shape.BrokerUse{}},
	}}))
	if err != nil {
		t.Fatal(err)
	}
	shelf := &chunkShelf{}
	b := New(shelf)
	b.Graph, b.Flows, b.View.Version = g, make([]StreamProgress, len(g.Streams)), version.Newest
	return &b, shelf
}

// journal/bugs/broker-outage-keeps-old-command.md
func TestLateMessagesShareChunksAndKeepTheirOwnAges(t *testing.T) {
	b, shelf := withAnInput(t)
	type entry struct{ value, time, age, seq int64 }
	var step record.BrokerStep
	var want, got []entry
	for n := range int64(2000) {
		feed := record.BrokerFeed{Inbox: b.Graph.Nodes[0].Inbox, Count: int(1 + n%2), Time: 100 + n/1000, Age: n % 7}
		for range feed.Count {
			feed.Values = wire.AppendBytes(feed.Values, wire.AppendInt(nil, n))
			want = append(want, entry{n, feed.Time, feed.Age, int64(len(want) + 1)})
		}
		step.Feeds = append(step.Feeds, feed)
	}
	if _, rejection := b.Judge(1, step.Record()); rejection != nil {
		t.Fatal(rejection)
	}
	for _, chunk := range shelf.chunks {
		values := wire.NewReader(chunk.Values)
		for count, first := range chunk.Runs() {
			for i := range uint64(count) {
				origin, value := first.After(i), wire.NewReader(values.Bytes())
				got = append(got, entry{value.Int(), origin.Time, origin.Time - origin.Birth.At, origin.Seq})
			}
		}
	}
	if !slices.Equal(got, want) {
		t.Errorf("the %d values are not the %d that were fed, with their times and ages", len(got), len(want))
	}
	if len(shelf.chunks) > 4 {
		t.Errorf("they take %d chunks", len(shelf.chunks))
	}
}

func TestTheValuesOfAFeedKeepTheirOwnTimes(t *testing.T) {
	b, shelf := withAnInput(t)
	judge := func(gaps ...byte) *record.Rejection {
		feed := record.BrokerFeed{Inbox: b.Graph.Nodes[0].Inbox, Count: 4, Values: make([]byte, 4), Time: 100, Age: 3, Gaps: gaps}
		_, rejection := b.Judge(1, (&record.BrokerStep{Feeds: []record.BrokerFeed{feed}}).Record())
		return rejection
	}
	if judge(8, 0) == nil || judge(8, 0, 16, 0) == nil {
		t.Error("a feed has too few or too many gaps")
	}
	if rejection := judge(8, 0, 16); rejection != nil || len(shelf.chunks) != 1 {
		t.Fatal(rejection, shelf.chunks)
	}
	var got [][3]int64
	for count, first := range shelf.chunks[0].Runs() {
		for i := range uint64(count) {
			got = append(got, [3]int64{first.After(i).Seq, first.Time, first.Birth.At})
		}
	}
	if want := [][3]int64{{1, 100, 97}, {2, 108, 105}, {3, 108, 105}, {4, 124, 121}}; !slices.Equal(got, want) {
		t.Errorf("the numbers, times and births are %v, want %v", got, want)
	}
	if b.View.Version = 5; judge(8, 0, 16) == nil {
		t.Error("an earlier version took gaps")
	}
}

// See journal/bugs/commands-vanish-unreported.md.
func TestReportsThatQuoteValuesAreKeptHoweverManyCameBefore(t *testing.T) {
	b, _ := withAnInput(t)
	step := record.BrokerStep{Reports: append(slices.Repeat([]string{"counted"}, 2*KeptRefusals), "quoting", "unsure"), Quoting: []int{2 * KeptRefusals}, Unsure: []int{2*KeptRefusals + 1}}
	if _, rejection := b.Judge(1, step.Record()); rejection != nil || b.Flows[graph.ErrorStream].Head != KeptRefusals+1 {
		t.Errorf("the error stream has %d reports (%v)", b.Flows[graph.ErrorStream].Head, rejection)
	}
	b.View.Version = 6
	if _, rejection := b.Judge(2, step.Record()); rejection == nil {
		t.Error("a Body at version 6 takes such a report")
	}
}
