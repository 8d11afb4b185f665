package client

import (
	"bufio"
	"bytes"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/hearthnet/bodyline/internal/client/protocol"
	"github.com/hearthnet/bodyline/internal/core/credit"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/service"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

type watchedSender struct {
	*Sender
	t        *testing.T
	outcomes chan Outcome
}

// sender opens a sender of ints, of which the log holds record.
func (a *actor) sender(options SenderOptions, record record.Sender) watchedSender {
	w := watchedSender{t: a.T, outcomes: make(chan Outcome, 1024)}
	options.OnOutcome = func(o Outcome) { w.outcomes <- o }
	go a.answer(protocol.Reply{Sender: &record, Type: "int"})
	var err error
	if w.Sender, err = a.client.Sender(a.Context(), "in", options); err != nil {
		a.Fatal(err)
	}
	return w
}

// expect checks the outcomes given since it was last called, as in "1 saved".
func (w watchedSender) expect(want ...string) {
	w.t.Helper()
	synctest.Wait()
	var got []string
	for len(w.outcomes) > 0 {
		o := <-w.outcomes
		got = append(got, fmt.Sprint(o.N, " ", o.Outcome))
	}
	if !slices.Equal(got, want) {
		w.t.Fatalf("outcomes are %q, want %q", got, want)
	}
}

func TestOutcomesComeInOrderAroundABadValue(t *testing.T) {
	play(t, func(s *stage) {
		h := s.host("a", true)
		sender := h.sender(SenderOptions{}, record.Sender{ID: 7})
		sender.Send(1)
		first := h.expectBatch(7, 1, 1, false)
		sender.Send("two")
		sender.Send(3)
		h.receipt(h.expectBatch(7, 3, 1, false), service.Receipt{})
		sender.expect()
		h.refuse(first, service.Busy, false)
		sender.expect("1 refused", "2 refused", "3 saved")
	})
}

func TestOnlyAReceiptDecidesAnUnansweredValue(t *testing.T) {
	play(t, func(s *stage) {
		h := s.host("a", true)
		sender := h.sender(SenderOptions{}, record.Sender{ID: 7})
		sender.Send(1)
		h.expectBatch(7, 1, 1, false)
		sender.Send(2)
		h.expectBatch(7, 2, 1, false)
		next := s.host("b", true)
		h.conn.Close()

		one, two := next.expectBatch(7, 1, 1, true), next.expectBatch(7, 2, 1, true)
		sender.Send(3)
		three := next.expectAfter(2, 3)
		next.refuse(one, service.Busy, false)
		next.refuse(two, service.Busy, false)
		next.refuse(three, service.Early, false)
		sender.expect()
		next.receipt(next.expectBatch(7, 1, 1, true), service.Receipt{Lost: []record.Range{{First: 1, Last: 1}}})
		two, three = next.expectBatch(7, 2, 1, true), next.expectAfter(2, 3)
		next.receipt(two, service.Receipt{})
		next.receipt(three, service.Receipt{})
		sender.expect("1 lost", "2 saved", "3 saved")
	})
}

func TestWithNoHostLeftOnlyUntriedValuesAreRefused(t *testing.T) {
	play(t, func(s *stage) {
		h := s.host("a", true)
		sender := h.sender(SenderOptions{Timeout: 10 * time.Second}, record.Sender{ID: 7})
		sender.Send(1)
		h.expectBatch(7, 1, 1, false)
		h.conn.Close()
		synctest.Wait()
		sender.Send(2)
		time.Sleep(9 * time.Second)
		sender.expect()
		time.Sleep(2 * time.Second)
		sender.expect("1 unknown", "2 refused")
		sender.Send(3)
		sender.expect("3 refused")

		back := s.host("a", true)
		time.Sleep(time.Second)
		sender.Send(4)
		back.receipt(back.expectBatch(7, 4, 1, false), service.Receipt{})
		sender.expect("4 saved")
	})
}

func TestAHostWithoutAMajorityIsLeftBeforeAnythingIsRefused(t *testing.T) {
	for _, unsure := range []bool{false, true} {
		play(t, func(s *stage) {
			h := s.host("a", true)
			sender := h.sender(SenderOptions{}, record.Sender{ID: 7})
			sender.Send(1)
			other := s.host("b", true)
			h.refuse(h.expectBatch(7, 1, 1, false), service.Unavailable, unsure)
			other.receipt(other.expectBatch(7, 1, 1, unsure), service.Receipt{})
			sender.expect("1 saved")
		})
	}
}

func TestNoMajorityAnywhereRefusesAtOnce(t *testing.T) {
	play(t, func(s *stage) {
		h := s.host("a", false)
		sender := h.sender(SenderOptions{}, record.Sender{ID: 7})
		sender.Send(1)
		h.refuse(h.expectBatch(7, 1, 1, false), service.Unavailable, false)
		if o := <-sender.outcomes; o.Outcome != Refused || o.Reason != "it is unavailable" {
			t.Fatalf("got %+v", o)
		}
	})
}

func TestASilentHostIsLeftWithinItsLimit(t *testing.T) {
	testkit.Long(t)
	play(t, func(s *stage) {
		h := s.host("a", true)
		sender := h.sender(SenderOptions{}, record.Sender{ID: 7})
		other := s.host("b", true)
		time.Sleep(time.Minute)
		if host := s.client.Host(); host != "a" {
			t.Fatalf("left a healthy host for %q", host)
		}
		close(h.hush)
		began := time.Now()
		sender.Send(1)
		other.expectBatch(7, 1, 1, true)
		if took := time.Since(began); took > 75*time.Millisecond {
			t.Fatalf("moved after %v", took)
		}
	})
}

func TestAnEvictedSenderNeverResendsWhatIsInDoubt(t *testing.T) {
	play(t, func(s *stage) {
		h := s.host("a", true)
		sender := h.sender(SenderOptions{}, record.Sender{ID: 7})
		sender.Send(1)
		one := h.expectBatch(7, 1, 1, false)
		sender.Send(2)
		h.expectBatch(7, 2, 1, false)
		h.refuse(one, service.Closed, false)
		next := s.host("b", true)
		h.conn.Close()
		next.answer(protocol.Reply{Sender: &record.Sender{ID: 8}, Type: "int"})
		next.receipt(next.expectBatch(8, 1, 1, false), service.Receipt{})
		sender.expect("1 saved", "2 unknown")
		sender.Send(3)
		next.expectBatch(8, 3, 1, false)
	})
}

func TestADeployThatChangesTheTypeRefusesOnlyOldValues(t *testing.T) {
	play(t, func(s *stage) {
		h := s.host("a", true)
		sender := h.sender(SenderOptions{}, record.Sender{ID: 7})
		sender.Send(1)
		h.refuse(h.expectBatch(7, 1, 1, false), service.Closed, false)
		h.answer(protocol.Reply{Sender: &record.Sender{ID: 8}, Type: "string"})
		time.Sleep(2 * tick)
		sender.Send("two")
		h.receipt(h.expectBatch(8, 2, 1, false), service.Receipt{})
		sender.expect("1 refused", "2 saved")
	})
}

func TestAReceiptThatHasForgottenAValueLeavesItUnknown(t *testing.T) {
	play(t, func(s *stage) {
		h := s.host("a", true)
		sender := h.sender(SenderOptions{}, record.Sender{ID: 7})
		for n := range uint64(2) {
			sender.Send(n)
			h.receipt(h.expectBatch(7, n+1, 1, false), service.Receipt{Forgotten: 1})
		}
		sender.expect("1 unknown", "2 saved")
	})
}

func TestTheWindowBoundsWhatIsUndecided(t *testing.T) {
	play(t, func(s *stage) {
		h := s.host("a", true)
		sender := h.sender(SenderOptions{Window: 1, RefuseWhenFull: true}, record.Sender{ID: 7})
		for range 100 {
			sender.Send(1)
		}
		h.receipt(h.expectBatch(7, 1, 1, false), service.Receipt{})
		if len(sender.outcomes) != 100 {
			t.Fatalf("%d outcomes", len(sender.outcomes))
		}
	})
}

func TestLinesWithoutASenderAreRefusedUnlessItIsNamed(t *testing.T) {
	for name, want := range map[string]Fate{"": Refused, "meter": Unknown} {
		play(t, func(s *stage) {
			var printed bytes.Buffer
			text := strings.NewReader("\ufeff1\r\n\r\n  \n2")
			err := s.client.SendLines(s.Context(), "in", SenderOptions{Name: name}, text, JSONLines[Outcome]{bufio.NewWriter(&printed)})
			if err != nil {
				t.Fatal(err)
			}
			decoder := json.NewDecoder(&printed)
			for _, line := range []uint64{1, 4} {
				var o Outcome
				if err := decoder.Decode(&o); err != nil || o.N != line || o.Outcome != want || o.Reason == "" {
					t.Fatalf("line %d: %+v, %v", line, o, err)
				}
			}
		})
	}
}

// expectAfter takes the next frame, which must be a batch from first on that follows after.
func (a *actor) expectAfter(after, first uint64) (attempt uint64) {
	a.Helper()
	frame := a.expect(protocol.KindSend, protocol.KindResend)
	if b, ok := record.ReadSend(frame.Payload); !ok || b.After != after || b.First != first {
		a.Fatalf("got value %d after %d, want %d after %d", b.First, b.After, first, after)
	}
	return frame.ID
}

func TestAPatientSenderWaitsOutOverloadAndKeepsItsOrder(t *testing.T) {
	play(t, func(s *stage) {
		h := s.host("a", true)
		sender := h.sender(SenderOptions{}, record.Sender{ID: 7})
		sender.Send(1)
		one := h.expectAfter(0, 1)
		sender.Send("bad")
		sender.Send(3)
		three := h.expectAfter(1, 3)
		refused := time.Now()
		h.receipt(one, service.Receipt{Err: &service.Error{Code: service.Overloaded, RetryAfter: time.Second}, Credit: credit.Exactly(1)})
		h.refuse(three, service.Early, false)
		one = h.expectAfter(0, 1)
		if waited := time.Since(refused); waited < time.Second {
			t.Errorf("it came back after %v", waited)
		}
		h.expectNothing()
		h.receipt(one, service.Receipt{})
		h.receipt(h.expectBatch(7, 3, 1, false), service.Receipt{})
		sender.expect("1 saved", "2 refused", "3 saved")
	})
}

func TestAValueThatWasGivenUpHoldsBackNoOther(t *testing.T) {
	play(t, func(s *stage) {
		h := s.host("a", true)
		sender := h.sender(SenderOptions{RefuseWhenFull: true}, record.Sender{ID: 7})
		sender.Send(1)
		one := h.expectAfter(0, 1)
		sender.Send(2)
		two := h.expectAfter(1, 2)
		h.refuse(one, service.Overloaded, false)
		h.refuse(two, service.Early, false)
		h.receipt(h.expectAfter(0, 2), service.Receipt{})
		sender.expect("1 refused", "2 saved")
	})
}

func TestRefusalsBehindAValueInDoubtAreHeardOfAtOnce(t *testing.T) {
	play(t, func(s *stage) {
		h, heard := s.host("a", false), make(chan Outcomes, 8)
		sender := h.sender(SenderOptions{OnHeldBack: func(o Outcomes) { heard <- o }}, record.Sender{ID: 7})
		sender.Send(1)
		h.refuse(h.expectBatch(7, 1, 1, false), service.Unavailable, true)
		for n := uint64(2); n <= 3; n++ {
			sender.Send(n)
			time.Sleep(time.Second)
			if synctest.Wait(); len(heard) != 1 {
				t.Fatalf("%d reports came for value %d", len(heard), n)
			}
			if o := <-heard; o.First != n || o.Last != n || o.Outcome != Refused {
				t.Fatalf("for value %d came %+v", n, o)
			}
		}
		sender.expect()
		time.Sleep(DefaultTimeout)
		sender.expect("1 unknown", "2 refused", "3 refused")
	})
}

func TestQueuedValuesLeaveTogetherOnDispatchOrAfterATick(t *testing.T) {
	play(t, func(s *stage) {
		h := s.host("a", true)
		sender := h.sender(SenderOptions{}, record.Sender{ID: 7})
		if first := Queue(sender.Sender, []any{1, 2, "three", 4}); first != 1 {
			t.Fatalf("the first is number %d", first)
		}
		h.expectNothing()
		s.client.Dispatch()
		h.receipt(h.expectBatch(7, 1, 2, false), service.Receipt{})
		h.receipt(h.expectBatch(7, 4, 1, false), service.Receipt{Credit: credit.Exactly(16 << 10)})
		sender.expect("1 saved", "2 saved", "3 refused", "4 saved")
		Queue(sender.Sender, make([]int, 3*groupSize))
		h.expectBatch(7, 5, 3*groupSize, false)
	})
}

func TestASenderNamesItsTypeOnlyUntilItsHostKnowsIt(t *testing.T) {
	play(t, func(s *stage) {
		h := s.host("a", true)
		sender := h.sender(SenderOptions{}, record.Sender{ID: 7})
		expect := func(times int32) uint64 {
			frame := h.expect(protocol.KindSend)
			if named := h.named.Load(); named != times {
				t.Fatalf("the type was named %d times, not %d", named, times)
			}
			return frame.ID
		}
		sender.Send(1)
		h.receipt(expect(1), service.Receipt{})
		sender.Send(2)
		h.refuse(expect(1), service.Early, false)
		h.receipt(expect(2), service.Receipt{})
		sender.expect("1 saved", "2 saved")
	})
}

func TestTheSendersOfAClientShareAWaveAndItsReceipt(t *testing.T) {
	play(t, func(s *stage) {
		h := s.host("a", true)
		var senders []watchedSender
		for id := range uint64(3) {
			sender := h.sender(SenderOptions{}, record.Sender{ID: 7 + id})
			sender.Send(1)
			h.receipt(h.expectBatch(7+id, 1, 1, false), service.Receipt{})
			senders = append(senders, sender)
		}
		for _, sender := range senders {
			Queue(sender.Sender, []int{2})
		}
		s.client.Dispatch()
		first, _, third := h.expectBatch(7, 2, 1, false), h.expectBatch(8, 2, 1, false), h.expectBatch(9, 2, 1, false)
		if waves := h.waves.Load() - 3; waves != 1 {
			t.Errorf("they came in %d waves", waves)
		}
		h.say(func(out *protocol.Buffer) { out.Receipt(first, 2, service.Receipt{}) })
		h.refuse(third, service.Busy, false)
		senders[0].expect("1 saved", "2 saved")
		senders[1].expect("1 saved", "2 saved")
		senders[2].expect("1 saved", "2 refused")
	})
}

// flood sends more than a new sender has credit for, and reports when Send has returned from all.
func (w watchedSender) flood() <-chan struct{} {
	done := make(chan struct{})
	go func() {
		defer close(done)
		Queue(w.Sender, make([]int, 1000))
	}()
	return done
}

func TestSendWaitsForNoCreditOnceValuesAreRefused(t *testing.T) {
	play(t, func(s *stage) {
		h := s.host("a", true)
		done := h.sender(SenderOptions{}, record.Sender{ID: 7}).flood()
		h.expect(protocol.KindSend)
		h.conn.Close()
		select {
		case <-done:
		case <-time.After(5 * time.Second):
			t.Fatal("Send still waits")
		}
	})
}

func TestTheTimeoutOfAValueRunsWhileItWaitsForCredit(t *testing.T) {
	play(t, func(s *stage) {
		sender := s.host("a", true).sender(SenderOptions{Timeout: 2 * time.Second}, record.Sender{ID: 7})
		sender.flood()
		time.Sleep(2500 * time.Millisecond)
		if len(sender.outcomes) != 1000 {
			t.Fatalf("%d of 1000 values have an outcome", len(sender.outcomes))
		}
	})
}
