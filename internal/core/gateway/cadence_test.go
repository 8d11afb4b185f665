package gateway

import (
	"testing"
	"time"

	"github.com/hearthnet/bodyline/internal/core/credit"
	"github.com/hearthnet/bodyline/internal/core/msg"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/service"
	"github.com/hearthnet/bodyline/internal/core/wire"
	"github.com/hearthnet/bodyline/internal/lab/coretest"
)

// answerLate sends a wave of one value, has the leader save it after 600 ms if it gets there, and returns the receipt.
func answerLate(t *testing.T, g *Gateway, size int, retry bool, epoch uint64) (receipt service.Receipt) {
	send := record.Send{Sender: 1, First: 1, Count: 1, Values: wire.AppendBytes(nil, make([]byte, size))}
	g.Send(service.Wave{Retry: retry}.Add(send), func(_, _ int, r service.Receipt) { receipt = r })
	for _, id := range sentUp(t, g) {
		pass(g, 600*time.Millisecond)
		g.Answer(id, 1, msg.Reply{Receipt: &service.Receipt{Epoch: epoch}})
	}
	return receipt
}

func pass(g *Gateway, span time.Duration) {
	g.member.Now += span
	g.member.Env.(*coretest.Env).Clock = g.member.Now
}

func TestACrowdedHostTurnsAwayAClientThatDoesNotRest(t *testing.T) {
	const heavy, light = 60_000, 10
	g := connected()
	g.member.Condition.Crowded = true
	answerLate(t, g, light, false, 1)
	answerLate(t, g, light, false, 1)
	if r := answerLate(t, g, heavy*2, false, 1); r.Err != nil || r.Rest == 0 {
		t.Fatalf("a late wave got %+v", r)
	}
	refusal := answerLate(t, g, heavy, false, 1).Err
	if refusal == nil || refusal.Code != service.Overloaded || refusal.Unsure || g.held != 0 {
		t.Fatalf("the next got %+v, and %d is held", refusal, g.held)
	}
	if pass(g, refusal.RetryAfter); answerLate(t, g, heavy*2, false, 1).Err != nil {
		t.Error("a wave was refused after the wait that was named")
	}
	if r := answerLate(t, g, heavy*2, true, 1); r.Err != nil {
		t.Errorf("a repeat got %v", r.Err)
	}
	if r := answerLate(t, g, light, false, 1); r.Err != nil || r.Rest != 0 {
		t.Errorf("a light wave beside the flood got %+v", r)
	}
}

func TestASmallWaveCostsARestUnlessItIsATrickle(t *testing.T) {
	for size, rests := range map[int]bool{100: false, 3000: true} {
		g := connected()
		g.member.Condition.Crowded = true
		for range 3 {
			answerLate(t, g, 10, false, 1)
		}
		if r := answerLate(t, g, size, false, 1); r.Err != nil || r.Rest > 0 != rests {
			t.Errorf("a late wave of %d bytes got %+v", size, r)
		}
	}
}

func TestOnlyACrowdsQueueCostsARest(t *testing.T) {
	alone, replanned := connected(), connected()
	replanned.member.Condition.Crowded = true
	for epoch := range uint64(5) {
		if r := answerLate(t, alone, 120_000, false, 1); r.Err != nil || r.Rest != 0 {
			t.Errorf("a Body with hosts of its own got %+v", r)
		}
		if r := answerLate(t, replanned, 120_000, false, epoch+1); r.Err != nil || r.Rest != 0 {
			t.Errorf("a wave that waited for a plan got %+v", r)
		}
	}
}

func TestACrowdedHostPassesAWaveWhole(t *testing.T) {
	g, receipts := connected(), []string(nil)
	g.member.Condition.Crowded = true
	sendWave(g, &receipts, credit.Initial, credit.Initial, credit.Initial)
	expectEqual(t, "items", sentUp(t, g), 1)
}
