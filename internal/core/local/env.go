package local

import (
	"time"

	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/core/wire"
)

// Env is everything that a Member knows of the world. Whoever provides it calls the Member from
// one goroutine at a time, its loop, and calls Poll after each batch of other calls.
type Env interface {
	// Now reads a clock that never goes back and that counts time spent suspended.
	Now() time.Duration
	// Wall reads the calendar clock, which may be wrong.
	Wall() time.Time
	Random() uint64
	// Send passes a message to a peer without blocking. The caller lets go of it, and the Env may give it to wire.GiveBack.
	// Between PeerUp and PeerDown, the messages of each lane arrive in order.
	Send(to ident.Key, message []byte, lane wire.Lane)
	// Unsent returns the bytes in a lane that the link to a peer has yet to take.
	Unsent(to ident.Key, lane wire.Lane) int
	// RoundTrip is that of the direct link to a peer, however busy either host is, or 0 if there is none.
	RoundTrip(to ident.Key) time.Duration
	// Connected says for how long a peer's host has been connected to this one, even if it has yet to open this Body.
	Connected(to ident.Key) (age time.Duration, connected bool)
	// Go runs work off the loop, then runs then on it.
	Go(work, then func())
	// Apart is Go for a component's work, which may never end. Nothing waits for it, and it gets
	// only a share of the host. It may call Now.
	Apart(work, then func())
	// Called says how many values components have just taken, which is what a simulated loop spends its time on.
	Called(times int)
	// Turn says how long the loop has spent on this member since it last served another, and how long a piece of work may keep those waiting.
	Turn() (spent, slice time.Duration)
	// Post runs f on the loop, in order of posting. It may be called from any goroutine.
	Post(f func())
	// Changed says that Member.View or Member.Program has changed.
	Changed()
	// Restart asks for this Member to be dropped and a new one made. If storage caused it, err
	// is the storage's error. The Member does nothing more.
	Restart(err error)
	// Log records an event for the operator, with alternating keys and values.
	Log(message string, attrs ...any)
}
