package stream

import (
	"bufio"
	"bytes"
	"context"
	"encoding/binary"
	"io"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/hearthnet/bodyline/client"
	"github.com/hearthnet/bodyline/internal/client/protocol"
	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/core/shape"
	"github.com/hearthnet/bodyline/internal/core/timing"
	"github.com/hearthnet/bodyline/internal/host"
)

// uploader is a client that sends a frame of size bytes, or only its start, and a session that
// reads it. The frame's done goes to read.
func uploader(t *testing.T, in Intake, size int, whole bool, read chan<- func()) io.Writer {
	s, _ := beating(t)
	near, far := io.Pipe()
	s.ctx, s.memberRun, s.intake, s.source = t.Context(), &host.MemberRun{}, in, new(source)
	s.in = guardedReader{Reader: near, cut: func() { near.Close() }}
	context.AfterFunc(t.Context(), s.in.cut)
	go func() {
		if _, _ = far.Write(binary.BigEndian.AppendUint32(nil, uint32(size))); whole {
			_, _ = far.Write(make([]byte, size))
		}
	}()
	go func() {
		if _, done, err := s.readFrames(nil, bufio.NewReader(&s.in)); err == nil {
			read <- done
		}
	}()
	synctest.Wait()
	return far
}

func TestLargeFramesTakeTurnsAndSmallOnesPass(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		in, large, small := NewIntakes(0).of(ident.Body{}), make(chan func(), 5), make(chan func(), 1)
		for range cap(large) {
			uploader(t, in, shape.MaxValueBytes+100, true, large)
		}
		if uploader(t, in, protocol.LargeBytes, true, small); len(small) != 1 {
			t.Error("a batch of small values had to wait")
		}
		for left := cap(large); left > 0; left-- {
			if synctest.Wait(); len(large) != min(left, 2) {
				t.Fatalf("%d of %d large frames are in memory", len(large), left)
			}
			(<-large)()
		}
	})
}

func TestAClientThatStallsLosesItsTurn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		in, read := NewIntakes(0).of(ident.Body{}), make(chan func(), 1)
		for _, whole := range []bool{false, false, true} {
			uploader(t, in, shape.MaxValueBytes, whole, read)
		}
		began := time.Now()
		if (<-read)(); time.Since(began) != timing.LargeTurn {
			t.Errorf("the third client waited %v", time.Since(began))
		}
	})
}

func TestClientsThatTrickleHoldOthersUpOnlyForATurn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		in, read := NewIntakes(0).of(ident.Body{}), make(chan func(), 1)
		for range 2 {
			far := uploader(t, in, shape.MaxValueBytes, false, read)
			go func() {
				for err := error(nil); err == nil; _, err = far.Write([]byte{0}) {
					select {
					case <-time.After(timing.LargeTurn / 2):
					case <-t.Context().Done():
					}
				}
			}()
		}
		uploader(t, in, shape.MaxValueBytes, true, read)
		time.Sleep(longestTurn * timing.LargeTurn)
		if synctest.Wait(); len(read) == 0 {
			t.Fatal("the third client is still waiting")
		}
		(<-read)()
	})
}

func TestLargeLinesTakeTurnsThatLapse(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		in := NewIntakes(0).of(ident.Body{})
		var turns atomic.Int64
		for range 2 * largeLines {
			go func() {
				if _, err := (&lineSource{guardedReader{Reader: &bytes.Buffer{}}, in, client.SenderOptions{Timeout: time.Hour}}).AwaitTurn(t.Context()); err == nil {
					turns.Add(1)
				}
			}()
		}
		synctest.Wait()
		if first, later := turns.Load(), during(longestTurn*timing.LargeTurn, &turns); first != largeLines || later != largeLines {
			t.Errorf("%d lines had a turn at once, and %d later", first, later)
		}
	})
}

func TestOneBodysUploadsKeepNoOtherWaiting(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		all, read := NewIntakes(0), make(chan func(), 1)
		for range 10 {
			uploader(t, all.of(ident.Body{1}), shape.MaxValueBytes, false, read)
		}
		if uploader(t, all.of(ident.Body{2}), shape.MaxValueBytes, true, read); len(read) != 1 {
			t.Fatal("the other Body's client had to wait")
		}
		(<-read)()
		time.Sleep(longestTurn * timing.LargeTurn * 10)
	})
}
