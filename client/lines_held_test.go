package client

import (
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/hearthnet/bodyline/internal/client/protocol"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/service"
)

type heldBackLines struct{ lines chan string }

func (p heldBackLines) Print(o Outcome) error      { p.lines <- string(o.Outcome); return nil }
func (p heldBackLines) PrintHeldBack(string) error { p.lines <- "held back"; return nil }
func (heldBackLines) Flush() error                 { return nil }

func TestLinesTellOfRefusalsBehindADoubtAtOnce(t *testing.T) {
	play(t, func(s *stage) {
		h, out := s.host("a", false), heldBackLines{make(chan string, 8)}
		text, typed := io.Pipe()
		defer typed.Close()
		go func() { _ = s.client.SendLines(s.Context(), "in", SenderOptions{}, text, out) }()
		h.answer(protocol.Reply{Sender: &record.Sender{ID: 7}, Type: "int"})
		_, _ = io.WriteString(typed, "1\n")
		h.refuse(h.expectBatch(7, 1, 1, false), service.Unavailable, true)
		_, _ = io.WriteString(typed, "2\n")
		time.Sleep(time.Second)
		if synctest.Wait(); len(out.lines) != 1 || <-out.lines != "held back" {
			t.Fatal("nothing told of the refusal")
		}
		time.Sleep(DefaultTimeout)
		if first, second := <-out.lines, <-out.lines; first != "unknown" || second != "refused" {
			t.Fatalf("the outcomes are %s and %s", first, second)
		}
	})
}

func TestLinesTellOfRefusalsInEachOutage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, out := &feed{labels: numbering{shrunk: newSignal()}, decided: newSignal()}, heldBackLines{make(chan string, 8)}
		go func() { _ = f.print(out, nil) }()
		defer close(f.decided)
		for n := uint64(1); n <= 2; n++ {
			refusal := Outcomes{First: n, Last: n, Outcome: Refused, Reason: "no majority"}
			f.labels.tryAdd(label{number: n}, false)
			f.holdBack(refusal)
			if synctest.Wait(); len(out.lines) != 1 || <-out.lines != "held back" {
				t.Fatalf("nothing told of outage %d", n)
			}
			f.decide(refusal)
			<-out.lines
		}
	})
}
