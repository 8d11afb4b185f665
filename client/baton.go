package client

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/hearthnet/bodyline/internal/host/nonblock"
)

// A turn is brisk if it took under briskWork, after a wait of under briskGap. After briskTurns in a row the next is likely to be.
const (
	briskWork  = 250 * time.Microsecond
	briskGap   = 10 * time.Millisecond
	briskTurns = 4
)

// baton passes work from the link's reader to one other goroutine. While that has many short turns, they run on the
// reader's thread once the reader waits, since waking another would cost more than they do. Longer ones run beside it.
type baton struct {
	passed atomic.Bool
	signal signal
	// polled is set if the reader waits in Go's poller, as it does for a socket.
	polled atomic.Bool
	// listening is set while the taker waits for its bell, and not for the signal.
	listening atomic.Pointer[nonblock.Bell]

	// The rest is the taker's.
	bell  *nonblock.Bell
	taken time.Time
	brisk int
}

func (b *baton) pass() {
	if b.passed.Swap(true) {
		return
	}
	if bell := b.listening.Load(); bell != nil {
		bell.Ring()
	} else {
		b.signal.raise()
	}
}

// serve calls work after each pass, or after several, until ctx ends.
func (b *baton) serve(ctx context.Context, work func()) {
	defer context.AfterFunc(ctx, b.pass)()
	for b.take(); ctx.Err() == nil; b.take() {
		work()
	}
	if b.bell != nil {
		b.bell.Close()
	}
}

func (b *baton) take() {
	began := time.Now()
	if began.Sub(b.taken) >= briskWork || !b.polled.Load() {
		b.brisk = 0
	}
	if b.brisk == briskTurns && b.bell == nil {
		b.bell, _ = nonblock.NewBell() // Without descriptors, the signal serves.
	}
	bell := b.bell
	if b.brisk < briskTurns {
		bell = nil
	}
	for b.listening.Store(bell); !b.passed.Swap(false); {
		if bell != nil {
			bell.Wait()
		} else {
			<-b.signal
		}
	}
	if b.taken, b.brisk = time.Now(), min(b.brisk+1, briskTurns); b.taken.Sub(began) >= briskGap {
		b.brisk = 0
	}
}
