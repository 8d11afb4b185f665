package gateway

import (
	"fmt"
	"slices"
	"testing"

	"github.com/hearthnet/bodyline/internal/core/credit"
	"github.com/hearthnet/bodyline/internal/core/msg"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/service"
	"github.com/hearthnet/bodyline/internal/core/wire"
	"github.com/hearthnet/bodyline/internal/lab/coretest"
)

// sendWave sends one value of each size, from senders 1 and up, and notes the receipts.
func sendWave(g *Gateway, receipts *[]string, sizes ...int) {
	var wave service.Wave
	for i, size := range sizes {
		wave = wave.Add(record.Send{Sender: uint64(i + 1), First: 1, Count: 1, Values: wire.AppendBytes(nil, make([]byte, size))})
	}
	g.Send(wave, func(first, count int, r service.Receipt) {
		outcome := "saved"
		if r.Err != nil {
			outcome = fmt.Sprint(r.Err.Code, " unsure=", r.Err.Unsure)
		}
		*receipts = append(*receipts, fmt.Sprintf("%d+%d %s", first, count, outcome))
	})
}

func expectEqual[T comparable](t *testing.T, what string, got []T, want ...T) {
	t.Helper()
	if !slices.Equal(got, want) {
		t.Fatalf("%s: %v, not %v", what, got, want)
	}
}

func TestAWaveIsOneItemAndOneReceipt(t *testing.T) {
	g, receipts := connected(), []string(nil)
	sendWave(g, &receipts, 1, 1, 1)
	sendWave(g, &receipts, 1, 1)
	expectEqual(t, "items", sentUp(t, g), 1, 4)
	if !g.Answer(1, 5, msg.Reply{}) || g.Answer(2, 1, msg.Reply{}) || g.held != 0 {
		t.Errorf("an answer was not taken exactly once, or %d is still held", g.held)
	}
	expectEqual(t, "receipts", receipts, "0+3 saved", "0+2 saved")
}

func TestABatchOfAWaveIsRefusedOrRepeatedByItself(t *testing.T) {
	g, receipts := connected(), []string(nil)
	sendWave(g, &receipts, 1, 1, 1, 1)
	sentUp(t, g)
	g.Answer(3, 1, msg.Reply{Err: &service.Error{Code: service.Busy}})
	g.Answer(1, 1, msg.Reply{})
	up := g.leaderStream
	g.StreamLost(true)
	g.StreamOpened(up)
	expectEqual(t, "repeated", sentUp(t, g), 2, 4)
	g.Answer(4, 1, msg.Reply{Err: &service.Error{Code: service.Busy}})
	g.Answer(2, 1, msg.Reply{})
	expectEqual(t, "receipts", receipts, "2+1 busy unsure=false", "0+1 saved", "3+1 busy unsure=true", "1+1 saved")
	if !g.gate.Fits(credit.Initial) || g.held != 0 {
		t.Errorf("credit or room was kept: %d", g.held)
	}
}

func TestNoBatchOfAWaveWaitsForAnotherSendersBulk(t *testing.T) {
	g, receipts := connected(), []string(nil)
	sendWave(g, &receipts, 1<<20, 1)
	sendWave(g, &receipts, 1, 1)
	expectEqual(t, "while it is hashed", sentUp(t, g), 2, 4)
	g.member.Env.(*coretest.Env).Finish()
	expectEqual(t, "once it is named", sentUp(t, g), 1, 3)

	g = connected()
	sendWave(g, &receipts, credit.Initial, 10_000, 1)
	expectEqual(t, "short of credit", sentUp(t, g), 1, 3)
}
