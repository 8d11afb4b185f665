package body

import (
	"slices"
	"testing"
	"time"

	"github.com/hearthnet/bodyline/internal/core/graph"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/view"
	"github.com/hearthnet/bodyline/internal/core/wire"
)

// floodValues of floodBytes each fail, and take three times the room that the error stream has.
const floodValues, floodBytes = 40, 10_000

// flooded has two maps that fail on texts of floodBytes, and has sent floodValues of those to the first.
func flooded(t *testing.T) *solo {
	s := newSolo(t, `input "in" { type = string }
		map "broken" {
		  from = in
		  to   = div(1, length(value) - 10000)
		}
		input "other" { type = string }
		map "sound" {
		  from = other
		  to   = div(1, length(value) - 1)
		}`)
	s.trickle("in", floodValues, floodBytes)
	return s
}

// trickle sends texts of a length one by one. All must be saved.
func (s *solo) trickle(input string, count uint64, length int) {
	sender := s.submit(record.Command{OpenSender: &record.OpenSender{Input: input, Nonce: uint64(s.now)}}).Sender.ID
	for n := range count {
		send := record.Send{Sender: sender, TypeTag: graph.TypeTag("string"), First: n + 1, Count: 1, Values: wire.AppendBytes(nil, text(length))}
		s.member.Send(Wave{}.Add(send), func(_, _ int, receipt Receipt) {
			if receipt.Err != nil {
				s.t.Fatalf("value %d for %s: %v", n+1, input, receipt.Err)
			}
		})
		s.run(10 * time.Millisecond)
	}
	s.run(time.Second)
}

func TestAFullErrorStreamPausesOnlyWhatFillsItAndDropsNothing(t *testing.T) {
	s := flooded(t)
	saved := s.member.local.Saved()
	paused := func(t record.Trouble) bool { return t.Kind == record.Paused && t.Component == "broken" }
	if unread := saved.Backlog(graph.ErrorStream); unread > smallLimit/6 || !slices.ContainsFunc(s.member.Status().Troubles, paused) {
		t.Fatalf("the error stream has %d bytes, and the troubles are %+v", unread, s.member.Status().Troubles)
	}
	s.trickle("other", 1, 1)
	if s.trickle("other", 20, 5000); saved.Traffic()["sound"].Out != 20 {
		t.Fatalf("a component that failed once has %+v", saved.Traffic()["sound"])
	}
	for range floodValues {
		if dropped := saved.DroppedFailures(); dropped > 0 {
			t.Fatalf("%d failures were dropped", dropped)
		}
		s.submit(record.Command{OpenReader: &record.OpenReader{Output: "errors", Reader: 1, After: new(saved.Flows[graph.ErrorStream].Head)}})
	}
	if failed := saved.Traffic()["broken"].Failed; failed != floodValues || slices.ContainsFunc(s.member.Status().Troubles, paused) {
		t.Errorf("%d values have failed, and the troubles are %+v", failed, s.member.Status().Troubles)
	}
}

func TestAKeepLetsAFloodGoOnAndCountsWhatItDrops(t *testing.T) {
	s := flooded(t)
	s.submit(record.Command{Settings: &view.Settings{LimitBytes: smallLimit, ErrorsKeep: view.Keep{Count: 5}}})
	s.run(10 * time.Second)
	if troubles := s.member.Status().Troubles; !slices.Contains(troubles, record.Trouble{Kind: record.Dropped, Count: floodValues - 5}) {
		t.Errorf("the troubles are %+v", troubles)
	}
}

func TestABacklogThatFailsStaysNearTheBoundOfTheErrorStream(t *testing.T) {
	s := flooded(t)
	s.trickle("in", 60, floodBytes)
	saved := s.member.local.Saved()
	s.submit(record.Command{OpenReader: &record.OpenReader{Output: "errors", Reader: 1, After: new(saved.Flows[graph.ErrorStream].Head)}})
	s.run(time.Minute)
	paused := saved.Backlog(graph.ErrorStream)
	s.member.leader.Replan("a test", 0)
	if s.run(time.Minute); paused > smallLimit/2 || saved.Backlog(graph.ErrorStream) != paused {
		t.Errorf("the error stream had %d bytes, and has %d after a new plan", paused, saved.Backlog(graph.ErrorStream))
	}
}
