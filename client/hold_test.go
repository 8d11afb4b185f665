package client

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/hearthnet/bodyline/internal/client/protocol"
	"github.com/hearthnet/bodyline/internal/core/credit"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/service"
	"github.com/hearthnet/bodyline/internal/core/timing"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

// duringAHold plays a script that begins as two senders have each had a value saved, in one wave.
func duringAHold(t *testing.T, script func(s *stage, h *actor, sender watchedSender)) {
	play(t, func(s *stage) {
		h := s.host("a", true)
		one, other := h.sender(SenderOptions{}, record.Sender{ID: 7}), h.sender(SenderOptions{}, record.Sender{ID: 8})
		h.say(func(out *protocol.Buffer) {
			out.JSON(protocol.KindHello, 0, protocol.Hello{Host: "a", Leader: "a", Majority: true, Gap: 2 * time.Millisecond, Hold: 300 * time.Millisecond})
		})
		synctest.Wait()
		Queue(one.Sender, []int{1})
		Queue(other.Sender, []int{1})
		s.client.Dispatch()
		saved := service.Receipt{Credit: credit.Exactly(1 << 20)}
		h.receipt(h.expectBatch(7, 1, 1, false), saved)
		h.receipt(h.expectBatch(8, 1, 1, false), saved)
		one.expect("1 saved")
		script(s, h, one)
	})
}

func TestHeldValuesLeaveTogetherWhenTheHoldEnds(t *testing.T) {
	testkit.Long(t)
	duringAHold(t, func(s *stage, h *actor, sender watchedSender) {
		began := time.Now()
		for range 4 {
			time.Sleep(60 * time.Millisecond)
			sender.Send(2)
			Queue(sender.Sender, []int{3})
			s.client.Dispatch()
			h.expectNothing()
		}
		h.expectBatch(7, 2, 8, false)
		if took := time.Since(began); took < 290*time.Millisecond || took > 310*time.Millisecond {
			s.Errorf("the values left after %v", took)
		}
	})
}

func TestNeitherAFlushNorARepeatWaitsForAHold(t *testing.T) {
	testkit.Long(t)
	duringAHold(t, func(s *stage, h *actor, sender watchedSender) {
		began := time.Now()
		sender.Send(2)
		go func() { _ = sender.Flush(s.Context()) }()
		id := h.expectBatch(7, 2, 1, false)
		h.refuse(id, service.Early, false)
		h.receipt(h.expectBatch(7, 2, 1, false), service.Receipt{})
		if sender.expect("2 saved"); time.Since(began) > 10*time.Millisecond {
			s.Errorf("that took %v", time.Since(began))
		}
	})
}

func TestAHoldLastsUntilItsWaveHasAReceiptButNotForLong(t *testing.T) {
	for answerAfter, want := range map[time.Duration]time.Duration{700 * time.Millisecond: 700 * time.Millisecond, time.Hour: 2 * time.Second} {
		duringAHold(t, func(s *stage, h *actor, sender watchedSender) {
			h.hold.Store(int64(300 * time.Millisecond))
			other := h.sender(SenderOptions{}, record.Sender{ID: 9})
			time.Sleep(time.Second)
			Queue(sender.Sender, []int{2})
			Queue(other.Sender, []int{1})
			s.client.Dispatch()
			id := h.expectBatch(7, 2, 1, false)
			h.expectBatch(9, 1, 1, false)
			began := time.Now()
			sender.Send(3)
			if answerAfter == want {
				time.Sleep(answerAfter)
				h.receipt(id, service.Receipt{Credit: credit.Exactly(1 << 20)})
			}
			if h.expectBatch(7, 3, 1, false); (time.Since(began) - want).Abs() > 20*time.Millisecond {
				s.Errorf("the next wave left after %v, not %v", time.Since(began), want)
			}
		})
	}
}

func TestAClientThatRestsAlsoCountsAQueueThatItsHostCannotSee(t *testing.T) {
	duringAHold(t, func(s *stage, h *actor, sender watchedSender) {
		h.hold.Store(int64(300 * time.Millisecond))
		sender.Send(2)
		h.rest(h.expectBatch(7, 2, 1, false), 400*time.Millisecond)
		sender.Send(3)
		id, began := h.expectBatch(7, 3, 1, false), time.Now()
		time.Sleep(400 * time.Millisecond)
		h.receipt(id, service.Receipt{Credit: credit.Exactly(1 << 20)})
		sender.Send(4)
		if h.expectBatch(7, 4, 1, false); time.Since(began) < 550*time.Millisecond {
			s.Errorf("the next wave left after %v", time.Since(began))
		}
	})
}

// rest answers a batch as a crowded host does.
func (h *actor) rest(id uint64, rest time.Duration) {
	h.say(func(out *protocol.Buffer) { out.Numbers(protocol.KindBeat, 1, 1000, 0, uint64(rest.Milliseconds())) })
	h.receipt(id, service.Receipt{Credit: credit.Exactly(1 << 20)})
}

// One late answer may be a burst that is over, so it costs no value. See journal/stricter-checks.md.
func TestAFirstRestSpacesTheWavesButLeavesNoValueOut(t *testing.T) {
	play(t, func(s *stage) {
		h := s.host("a", true)
		sender, began := h.sender(SenderOptions{RefuseWhenFull: true}, record.Sender{ID: 7}), time.Now()
		sender.Send(1)
		h.rest(h.expectBatch(7, 1, 1, false), 750*time.Millisecond)
		sender.expect("1 saved")
		for range 2 {
			sender.Send(2)
			time.Sleep(200 * time.Millisecond)
			h.expectNothing()
		}
		h.expectBatch(7, 2, 2, false)
		if took := time.Since(began); took < timing.FreshTime || took > timing.FreshTime+50*time.Millisecond {
			s.Errorf("the next wave left after %v", took)
		}
	})
}

func TestAfterARestOnlyASenderThatWaitsSendsItsOldValues(t *testing.T) {
	for _, refuses := range []bool{false, true} {
		play(t, func(s *stage) {
			h := s.host("a", true)
			sender, other := h.sender(SenderOptions{RefuseWhenFull: refuses}, record.Sender{ID: 7}), h.sender(SenderOptions{}, record.Sender{ID: 8})
			other.Send(1)
			h.rest(h.expectBatch(8, 1, 1, false), 750*time.Millisecond) // A first rest only spaces the waves.
			sender.Send(1)
			id, began := h.expectBatch(7, 1, 1, false), time.Now()
			h.rest(id, 750*time.Millisecond)
			sender.expect("1 saved")
			for range 3 {
				sender.Send(2)
				time.Sleep(200 * time.Millisecond)
				h.expectNothing()
			}
			if refuses { // They are 750, 550 and 350 ms old by then.
				h.expectBatch(7, 4, 1, false)
			} else {
				h.expectBatch(7, 2, 3, false)
			}
			if took := time.Since(began); took < 750*time.Millisecond || took > 800*time.Millisecond {
				s.Errorf("the next wave left after %v", took)
			}
			if time.Sleep(tick); refuses {
				sender.expect("2 refused", "3 refused")
			}
		})
	}
}
