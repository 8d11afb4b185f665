package client

import (
	"bufio"
	"encoding/json"
	"errors"
	"io"
	"reflect"
	"slices"
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"github.com/hearthnet/bodyline/api"
	"github.com/hearthnet/bodyline/internal/client/protocol"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/service"
)

func (a *actor) receiver(options ReceiverOptions) *Receiver {
	go a.answer(protocol.Reply{Follow: &service.Follow{Component: "out", Outbox: true, Reader: 9, Next: 1, Type: "int"}})
	r, err := a.client.Receiver(a.Context(), "out", options)
	if err != nil {
		a.Fatal(err)
	}
	return r
}

func (a *actor) expectFollow(next uint64) uint64 {
	a.Helper()
	id, follow := expectJSON[service.Follow](a, protocol.KindFollow)
	if follow.Reader != 9 || follow.Next != next {
		a.Fatalf("got %+v, want reader 9 from %d", follow, next)
	}
	return id
}

func (s *stage) expectDelivery(r *Receiver, seq, missed uint64) {
	s.Helper()
	d, err := r.Next(s.Context())
	if err != nil || d.Seq != seq || d.Missed != missed || string(d.Value) != strconv.FormatUint(seq, 10) || d.Host != "writer" || d.Epoch != 3 {
		s.Fatalf("got %+v (%v), want number %d after missing %d", d, err, seq, missed)
	}
}

func TestAReceiverResumesElsewhereAndSeesEachValueOnce(t *testing.T) {
	play(t, func(s *stage) {
		h := s.host("a", true)
		r := h.receiver(ReceiverOptions{})
		h.chunk(h.expectFollow(1), 1, 2)
		s.expectDelivery(r, 1, 0)
		next := s.host("b", true)
		h.conn.Close()
		id := next.expectFollow(3)
		next.chunk(id, 2, 3)
		next.chunk(id, 7, 7)
		s.expectDelivery(r, 2, 0)
		s.expectDelivery(r, 3, 0)
		s.expectDelivery(r, 7, 3)

		next.say(func(out *protocol.Buffer) { out.JSON(protocol.KindFailed, id, service.Error{Code: service.Closed}) })
		_, err := r.Next(s.Context())
		if failure, ok := errors.AsType[*api.Error](err); !ok || failure.Code != service.Closed {
			t.Fatalf("after a takeover: %v", err)
		}
	})
}

// expectAcks answers the next acknowledgements, which must be up to these numbers.
func (a *actor) expectAcks(reply protocol.Reply, want ...uint64) {
	a.Helper()
	frame := a.expect(protocol.KindAcks)
	var got []uint64
	record.Acks(frame.Payload).Each(func(_ int, ack record.Ack) { got = append(got, ack.Seq) })
	if slices.Sort(got); !slices.Equal(got, want) {
		a.Fatalf("acknowledged %v, not %v", got, want)
	}
	a.say(func(out *protocol.Buffer) { out.JSON(protocol.KindReply, frame.ID, reply) })
}

func TestAcknowledgementsAreGatheredAndOnlyARefusedOneComesAgain(t *testing.T) {
	play(t, func(s *stage) {
		h := s.host("a", true)
		for range 3 {
			h.receiver(ReceiverOptions{Handle: func(Delivery) {}})
			id := h.expectFollow(1)
			for seq := uint64(1); seq <= 50; seq++ {
				h.chunk(id, seq, seq)
			}
		}
		h.expectAcks(protocol.Reply{Refused: []int{1}}, 50, 50, 50)
		h.expectAcks(protocol.Reply{}, 50)
		time.Sleep(time.Minute)
		h.expectNothing()
	})
}

type brokenPipe struct{}

func (brokenPipe) Write([]byte) (int, error) { return 0, io.ErrClosedPipe }

func TestDrainAcknowledgesExactlyWhatItFlushed(t *testing.T) {
	for w, want := range map[io.Writer]uint64{io.Discard: 3, brokenPipe{}: 0} {
		play(t, func(s *stage) {
			h := s.host("a", true)
			r := h.receiver(ReceiverOptions{})
			h.chunk(h.expectFollow(1), 1, 10)
			err := r.Drain(s.Context(), 3, true, JSONLines[Delivery]{bufio.NewWriter(w)})
			if (err == nil) != (want > 0) {
				t.Fatalf("Drain: %v", err)
			}
			closed := make(chan error)
			go func() { closed <- r.Close(s.Context()) }()
			h.expect(protocol.KindUnfollow)
			if want > 0 {
				if call := h.answer(protocol.Reply{}); call.Ack.Seq != want {
					t.Fatalf("acknowledged %d", call.Ack.Seq)
				}
			}
			if err := <-closed; err != nil {
				t.Fatal(err)
			}
			h.expectNothing()
		})
	}
}

func TestHandWrittenJSONMatchesTheTags(t *testing.T) {
	outcome := Outcome{N: 1, Outcome: Lost, Epoch: 2, Reason: "a \"reason\"\n"}
	delivery := Delivery{Seq: 1, Epoch: 2, Host: "kü\\che", Body: "b", Connection: "a->b", Missed: 3, Value: json.RawMessage(`{"a":1}`)}
	var gotOutcome Outcome
	var gotDelivery Delivery
	err := errors.Join(json.Unmarshal(outcome.AppendJSON(nil), &gotOutcome), json.Unmarshal(delivery.AppendJSON(nil), &gotDelivery))
	if err != nil || gotOutcome != outcome || !reflect.DeepEqual(gotDelivery, delivery) {
		t.Fatalf("got %+v and %+v (%v)", gotOutcome, gotDelivery, err)
	}
}

func TestAHandleThatWaitsInSendStopsNeitherReceiptsNorClose(t *testing.T) {
	play(t, func(s *stage) {
		h := s.host("a", true)
		sender := h.sender(SenderOptions{Window: 1}, record.Sender{ID: 7})
		h.receiver(ReceiverOptions{Handle: func(d Delivery) { sender.SendJSON(d.Value) }})
		h.chunk(h.expectFollow(1), 1, 3)
		go h.say(func(out *protocol.Buffer) { out.Receipt(h.expectBatch(7, 1, 1, false), 1, service.Receipt{}) })
		time.Sleep(time.Second)
		sender.expect("1 saved")
		h.expectBatch(7, 2, 1, false)
		s.client.Close()
		sender.expect("2 unknown", "3 refused")
	})
}

func TestOneReceiversBacklogDoesNotHoldUpAnothersFirstValue(t *testing.T) {
	play(t, func(s *stage) {
		const chunks, each = 5, creditBytes / 2
		h, calls := s.host("a", true), make(chan string)
		follow := func(name string) uint64 {
			h.receiver(ReceiverOptions{HandleAll: func(Deliveries) { calls <- name }})
			return h.expectFollow(1)
		}
		first, second, busy, quiet := follow("first"), follow("second"), follow("busy"), follow("quiet")
		h.chunk(first, 1, 1)
		synctest.Wait()
		h.chunk(second, 1, 1)
		h.chunk(busy, 1, each)
		synctest.Wait()
		<-calls
		synctest.Wait() // The rest arrives while the busy one waits for its turn behind the second.
		for i := uint64(1); i < chunks; i++ {
			h.chunk(busy, 1+i*each, (i+1)*each)
		}
		h.chunk(quiet, 1, 1)
		synctest.Wait()
		var order []string
		for range chunks + 2 {
			order = append(order, <-calls)
		}
		if slices.Index(order, "quiet") > 2 {
			s.Fatalf("the calls were for %v", order)
		}
	})
}

// See journal/bugs/handle-acknowledges-late.md.
func TestHandleAcknowledgesEachValueOfALongChunk(t *testing.T) {
	play(t, func(s *stage) {
		h, done := s.host("a", true), make(chan struct{})
		defer close(done)
		h.receiver(ReceiverOptions{Handle: func(d Delivery) {
			if d.Seq == 4 {
				<-done
			}
		}})
		h.chunk(h.expectFollow(1), 1, 10)
		h.expectAcks(protocol.Reply{}, 3)
	})
}
