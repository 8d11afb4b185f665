package client

import (
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/hearthnet/bodyline/internal/client/protocol"
	"github.com/hearthnet/bodyline/internal/core/graph"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/service"
	"github.com/hearthnet/bodyline/internal/core/wire"
)

// counted is the log's record of a named sender that has saved the ints from 1 to last, but for skipped.
func counted(last uint64, skipped ...record.Range) record.Sender {
	record := record.Sender{ID: 7, Cursor: last, Skipped: skipped, Digest: &record.Digest{TypeTag: graph.TypeTag("int")}}
	for n, d := uint64(1), record.Digest; n <= last; n++ {
		if record.LostAmong(n, n) == nil {
			d.Add(wire.AppendInt(nil, int64(n)))
		}
		if n&(n-1) == 0 {
			d.Marks = append(d.Marks, d.Sum)
		}
	}
	return record
}

func (w watchedSender) sendAll(values ...any) {
	for _, v := range values {
		w.Send(v)
	}
}

func TestANamedSenderThatTheLogHasPartlyForgottenIsNotVouchedFor(t *testing.T) {
	play(t, func(s *stage) {
		record := record.Sender{ID: 7, Cursor: 2, Forgotten: 1, Digest: &record.Digest{TypeTag: graph.TypeTag("int")}}
		sender := s.host("a", true).sender(SenderOptions{Name: "meter"}, record)
		sender.Send(1)
		sender.Send(2)
		sender.expect("1 unknown", "2 unknown")
	})
}

func TestANamedSenderAnswersFromTheLog(t *testing.T) {
	play(t, func(s *stage) {
		h := s.host("a", true)
		sender := h.sender(SenderOptions{Name: "meter"}, counted(5, record.Range{First: 3, Last: 4}))
		sender.sendAll(1, 2, 3, "four", 5, 6)
		six := h.expectBatch(7, 6, 1, false)
		sender.expect("1 saved", "2 saved", "3 lost", "4 refused", "5 saved")
		h.refuse(six, service.Closed, false)
		sender.Send(7)
		sender.expect("6 unknown", "7 unknown")
	})
}

func TestAValueThatWasSavedAsAnotherTypeIsNotCalledRefused(t *testing.T) {
	play(t, func(s *stage) {
		sender := s.host("a", true).sender(SenderOptions{Name: "meter"}, record.Sender{ID: 7, Cursor: 1})
		sender.Send("one")
		sender.expect("1 unknown")
	})
}

func TestAPauseVouchesForNothing(t *testing.T) {
	for third, want := range map[int]string{3: "saved", 30: "unknown"} {
		play(t, func(s *stage) {
			sender := s.host("a", true).sender(SenderOptions{Name: "meter"}, counted(5))
			sender.sendAll(1, 2, third)
			time.Sleep(DefaultTimeout - time.Second)
			sender.expect("1 saved", "2 saved")
			sender.Send(4)
			sender.expect("3 "+want, "4 "+want)
		})
	}
}

func TestABadValueVouchesForNothing(t *testing.T) {
	play(t, func(s *stage) {
		sender := s.host("a", true).sender(SenderOptions{Name: "meter"}, counted(7, record.Range{First: 6, Last: 6}))
		sender.sendAll(1, 2, 3, 4, 50, "six", 7)
		sender.expect("1 saved", "2 saved", "3 saved", "4 saved", "5 unknown", "6 refused", "7 unknown")
	})
}

func TestAFlushVouchesForNothing(t *testing.T) {
	play(t, func(s *stage) {
		sender := s.host("a", true).sender(SenderOptions{Name: "meter"}, counted(5))
		sender.sendAll(1, 2, 30)
		if err := sender.Flush(s.Context()); err != nil {
			t.Fatal(err)
		}
		sender.expect("1 saved", "2 saved", "3 unknown")
	})
}

func TestACallerInLockstepWaitsOnlyOnceEvenOnAnIdleClient(t *testing.T) {
	play(t, func(s *stage) {
		h := s.host("a", true)
		sender := h.sender(SenderOptions{Name: "meter", Timeout: 5 * tick}, counted(6))
		sender.sendAll(1, 2)
		h.idle()
		sender.Send(3)
		time.Sleep(8 * tick)
		sender.Send(4)
		sender.expect("1 saved", "2 saved", "3 unknown", "4 saved")
		sender.Send(5)
		time.Sleep(3 * tick)
		sender.expect("5 unknown")
	})
}

// tally is a Printer that notes where each stretch of like outcomes begins, and every line's number.
type tally struct {
	stretches []string
	lines     []uint64
	last      Fate
}

func (p *tally) Flush() error { return nil }

func (p *tally) Print(o Outcome) error {
	if p.lines = append(p.lines, o.N); o.Outcome != p.last {
		p.stretches, p.last = append(p.stretches, fmt.Sprint(len(p.lines), " ", o.Outcome)), o.Outcome
	}
	return nil
}

func (s *stage) rerun(record record.Sender, text io.Reader) *tally {
	go s.host("a", true).answer(protocol.Reply{Sender: &record, Type: "int"})
	var printed tally
	if err := s.client.SendLines(s.Context(), "in", SenderOptions{Name: "meter"}, text, &printed); err != nil {
		s.Fatal(err)
	}
	return &printed
}

func TestALongRerunWaitsForItsSum(t *testing.T) {
	const count = 4*linesAhead - 1
	for changed, want := range map[int][]string{0: {"1 saved"}, 2*linesAhead + 1: {"1 saved", "65537 unknown"}} {
		play(t, func(s *stage) {
			var text strings.Builder
			var lines []uint64
			for n, line := 1, 1; n <= count; n++ {
				value, blanks := n, n/1000%3*(n%7/5)
				if n == changed {
					value = -n
				}
				fmt.Fprint(&text, value, strings.Repeat("\n", 1+blanks))
				lines, line = append(lines, uint64(line)), line+1+blanks
			}
			printed := s.rerun(counted(count), strings.NewReader(text.String()))
			if !slices.Equal(printed.stretches, want) || !slices.Equal(printed.lines, lines) {
				t.Errorf("with value %d changed: %q for %d lines, want %q", changed, printed.stretches, len(printed.lines), want)
			}
		})
	}
}

// oneTurn is text of which one large line may be held at a time.
type oneTurn struct {
	io.Reader
	turn chan struct{}
}

func (o oneTurn) AwaitTurn(context.Context) (func(), error) {
	o.turn <- struct{}{}
	return func() { <-o.turn }, nil
}

func TestAHeldLineGivesUpItsTurn(t *testing.T) {
	play(t, func(s *stage) {
		text := strings.ReplaceAll("1\n2\n3\n4\n", "\n", strings.Repeat(" ", 2*protocol.LargeBytes)+"\n")
		printed := s.rerun(counted(4), oneTurn{strings.NewReader(text), make(chan struct{}, 1)})
		if !slices.Equal(printed.stretches, []string{"1 saved"}) || len(printed.lines) != 4 {
			t.Errorf("got %q for %d lines", printed.stretches, len(printed.lines))
		}
	})
}

func TestEvenlySpacedLinesAreOnlyCounted(t *testing.T) {
	n := numbering{shrunk: newSignal()}
	for line := range uint64(2 * linesAhead) {
		n.add(t.Context(), label{number: 2*line + 1}, true)
	}
	if len(n.stretches) != 1 || n.tryAdd(label{number: 5 * linesAhead}, false) {
		t.Errorf("%d lines take %d stretches, or leave room for a new value", n.lines, len(n.stretches))
	}
}

func TestALineAtASkippedNumberIsLostOnlyIfALaterSumVouchesForIt(t *testing.T) {
	play(t, func(s *stage) {
		sender := s.host("a", true).sender(SenderOptions{Name: "meter"}, counted(6, record.Range{First: 3, Last: 4}))
		sender.sendAll(1, 2, 5, 6) // The two that were refused have been deleted.
		if err := sender.Flush(s.Context()); err != nil {
			t.Fatal(err)
		}
		sender.expect("1 saved", "2 saved", "3 unknown", "4 unknown")
	})
}

func TestWhatTheLogHasForgottenIsProvedByItsSum(t *testing.T) {
	for second, want := range map[any][]string{
		"two": {"1 saved", "2 refused", "3 saved", "4 saved"},
		2:     {"1 saved", "2 unknown", "3 unknown", "4 unknown"},
	} {
		play(t, func(s *stage) {
			h, record := s.host("a", true), counted(4, record.Range{First: 2, Last: 2})
			record.Skipped, record.Forgotten = nil, 2
			sender := h.sender(SenderOptions{Name: "meter"}, record)
			sender.sendAll(1, second, 3, 4, 5)
			h.expectBatch(7, 5, 1, false)
			sender.expect(want...)
		})
	}
}

func TestARerunMatchesASumWithOrWithoutTheSignOfAZero(t *testing.T) {
	negative := math.Copysign(0, -1)
	for _, summed := range []float64{0, negative} {
		play(t, func(s *stage) {
			h, d := s.host("a", true), &record.Digest{TypeTag: graph.TypeTag("float"), UnsignedFrom: 3}
			for _, f := range []float64{0, summed, 0} {
				d.Add(binary.LittleEndian.AppendUint64(nil, math.Float64bits(f)))
			}
			go h.answer(protocol.Reply{Sender: &record.Sender{ID: 7, Cursor: 3, Digest: d}, Type: "float"})
			var got []Outcomes
			sender, err := s.client.Sender(s.Context(), "in", SenderOptions{Name: "garden", OnOutcomes: func(o Outcomes) { got = append(got, o) }})
			if err != nil {
				t.Fatal(err)
			}
			Queue(sender, []float64{0, negative, negative})
			if err := sender.Flush(s.Context()); err != nil || !slices.Equal(got, []Outcomes{{First: 1, Last: 3, Outcome: Saved}}) {
				t.Errorf("summed with %v, the outcomes are %v (%v)", summed, got, err)
			}
		})
	}
}

func TestARerunIsNotTurnedDownForAnUpgradeBetweenTwoNegativeZeros(t *testing.T) {
	play(t, func(s *stage) {
		negative := math.Copysign(0, -1)
		h, d := s.host("a", true), &record.Digest{TypeTag: graph.TypeTag("float"), UnsignedFrom: 3}
		for _, f := range []float64{negative, 0} {
			d.Add(binary.LittleEndian.AppendUint64(nil, math.Float64bits(f)))
		}
		go h.answer(protocol.Reply{Sender: &record.Sender{ID: 7, Cursor: 2, Digest: d}, Type: "float"})
		var got []Outcomes
		sender, err := s.client.Sender(s.Context(), "in", SenderOptions{Name: "garden", OnOutcomes: func(o Outcomes) { got = append(got, o) }})
		if err != nil {
			t.Fatal(err)
		}
		Queue(sender, []float64{negative, negative})
		if err := sender.Flush(s.Context()); err != nil || len(got) != 1 || got[0].Outcome != Unknown {
			t.Fatalf("the outcomes are %v (%v)", got, err)
		}
		sender.Send(1.5)
		h.expectBatch(7, 3, 1, false)
	})
}
