package stream

import (
	"bufio"
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/hearthnet/bodyline/api"
	"github.com/hearthnet/bodyline/internal/client/protocol"
	"github.com/hearthnet/bodyline/internal/core/body"
	"github.com/hearthnet/bodyline/internal/core/graph"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/wire"
	"github.com/hearthnet/bodyline/internal/host/access"
	"github.com/hearthnet/bodyline/internal/lang/value"
)

func TestAWrongBatchIsRefusedAndTheRestOfItsWaveGoesOn(t *testing.T) {
	s := &session{grant: access.Grant{Role: api.Use}, types: map[uint32]*value.Type{}, wake: func() {}, heartbeat: newHeartbeat(func(time.Duration) {})}
	s.room = sync.NewCond(&s.mu)
	if err := s.learnType("bool"); err != nil {
		t.Fatal(err)
	}
	good := record.Send{Sender: 1 << 62, TypeTag: graph.TypeTag("bool"), First: 1, Count: 1, Values: wire.AppendBytes(nil, "\x01")}
	malformed, unnamed, ofSource := good, good, good
	malformed.Values, unnamed.TypeTag, ofSource.Sender = wire.AppendBytes(nil, "\x02"), 1, 1
	wave, released := body.Wave{}.Add(good).Add(good).Add(malformed).Add(unnamed).Add(good).Add(ofSource).Add(good), 0
	if err := s.takeWave(protocol.Frame{Kind: protocol.KindSend, ID: 10, Payload: wave.Sends}, func() { released++ }); err != nil {
		t.Fatal(err)
	}
	for _, r := range s.gathered {
		count := 0
		for rec := range wire.Each(r.wave.Sends) {
			if count++; !bytes.Equal(rec, good.Append(nil)) {
				t.Errorf("the Body was given %v", rec)
			}
		}
		r.run.answered(0, count, body.Receipt{})
	}
	var written bytes.Buffer
	if err := s.out.Flush(&written); err != nil {
		t.Fatal(err)
	}
	var got []string
	for in := bufio.NewReader(&written); ; {
		frame, err := protocol.ReadFrame(in)
		if err != nil {
			break
		}
		count, receipt, _ := protocol.ReadReceipt(frame.Payload)
		got = append(got, fmt.Sprintf("%d+%d %s", frame.ID, count, cmp.Or(receipt.Err, &body.Error{Code: "saved"}).Code))
	}
	want := []string{"10+2 saved", "12+1 rejected", "13+1 early", "14+1 saved", "15+1 forbidden", "16+1 saved"}
	if slices.Sort(got); !slices.Equal(got, want) || s.owed != 0 || released != 1 {
		t.Errorf("the receipts are %q, with %d owed and %d releases", got, s.owed, released)
	}
}
