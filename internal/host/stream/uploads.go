package stream

import (
	"bufio"
	"slices"
	"sync"
	"time"

	"github.com/hearthnet/bodyline/api"
	"github.com/hearthnet/bodyline/internal/client/protocol"
	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/core/timing"
	"github.com/hearthnet/bodyline/internal/host/access"
)

// uploads holds a host's large frames until they are answered, so that a client whose connection breaks sends only the rest.
// Those of sessions that have ended are kept for timing.BlobPatience, and take at most frameRoom and spare between them.
type uploads struct {
	spare int

	mu sync.Mutex
	// all has the oldest first.
	all []upload
}

type upload struct {
	*protocol.Large
	by *source
}

// source is the session that an upload came on. uploads.mu guards ended.
type source struct {
	client clientID
	cut    func()
	ended  bool
}

// clientID is the same for all sessions of one client. Nothing is kept for one that gives no name.
type clientID struct {
	body       ident.Body
	credential access.Credential
	name       string
}

// source is nameless for a client that may not send.
func (in Intake) source(grant access.Grant, cut func()) *source {
	if grant.Allow(api.Use) != nil {
		return &source{cut: cut}
	}
	return &source{client: clientID{grant.Body.ID(), grant.Credential, in.Client}, cut: cut}
}

// of lists what a client's sessions have read.
func (u *uploads) of(client clientID) []upload {
	u.mu.Lock()
	defer u.mu.Unlock()
	return slices.DeleteFunc(slices.Clone(u.all), func(up upload) bool { return up.by.client != client })
}

func (u *uploads) stumps(client clientID) (stumps []protocol.Stump) {
	for _, up := range u.of(client) {
		stumps = append(stumps, up.Stump())
	}
	return stumps
}

// takeOver returns what the client has sent of some values, or nil. It ends the session that was reading them,
// which may not have noticed the break, and would keep its turn.
func (u *uploads) takeOver(by *source, place protocol.Place) *protocol.Large {
	for _, up := range u.of(by.client) {
		if up.Place == place && up.by != by {
			up.by.cut()
			return up.Large
		}
	}
	return nil
}

// add puts a frame in place of earlier ones with the same values.
func (u *uploads) add(by *source, large *protocol.Large) {
	if by.client.name == "" || large.Bytes == 0 {
		return
	}
	u.drop(func(up upload) bool { return up.by.client == by.client && up.Place == large.Place })
	u.mu.Lock()
	defer u.mu.Unlock()
	u.all = append(u.all, upload{large, by})
}

func (u *uploads) drop(unwanted func(upload) bool) {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.all = slices.DeleteFunc(u.all, unwanted)
}

// end notes that a session is over. The oldest that others have left make room for what it leaves, except
// the one that has come furthest. So however many clients keep breaking, one of them always gains.
func (u *uploads) end(by *source) {
	u.mu.Lock()
	defer u.mu.Unlock()
	own := func(up upload) bool { return up.by == by }
	if by.ended = true; !slices.ContainsFunc(u.all, own) {
		return
	}
	time.AfterFunc(timing.BlobPatience, func() { u.drop(own) })
	furthest := u.furthest()
	room := frameRoom + u.spare - len(furthest.Payload)
	for i, up := range slices.Backward(u.all) {
		switch size := len(up.Payload); {
		case !up.by.ended || up.Large == furthest:
		case size > room:
			u.all = slices.Delete(u.all, i, i+1)
		default:
			room -= size
		}
	}
}

// furthest returns the unfinished upload of an ended session of which most has come, and the oldest among equals. It is empty if there is none.
func (u *uploads) furthest() *protocol.Large {
	best := new(protocol.Large)
	for _, up := range u.all {
		if up.by.ended && up.Got() < up.Bytes && up.Got() > best.Got() {
			best = up.Large
		}
	}
	return best
}

// readLarge waits for a frame's turn, which lasts until done is called.
func (s *session) readLarge(in *bufio.Reader, size int) (_ protocol.Frame, done func(), err error) {
	uploads, omitted := s.intake.uploads, s.omitted
	var earlier *protocol.Large
	if s.omitted = (protocol.Stump{}); omitted.Have != 0 {
		earlier = uploads.takeOver(s.source, omitted.Place)
	}
	endTurn, err := s.awaitTurn(size)
	if err != nil {
		return protocol.Frame{}, nil, err
	}
	s.in.hasTurn = true
	large, err := protocol.BeginLarge(in, size)
	if err == nil && omitted.Have != 0 {
		err = large.Resume(omitted, earlier) // If that is gone, the next connection is offered nothing.
	}
	if err == nil {
		uploads.add(s.source, large)
		err = large.Finish(in)
	}
	if s.in.hasTurn = false; err != nil {
		endTurn()
		return protocol.Frame{}, nil, err
	}
	place := large.Place
	return large.Frame, func() {
		if endTurn(); s.ctx.Err() == nil { // Otherwise the client gets no receipt, and will ask again.
			uploads.drop(func(up upload) bool { return up.by == s.source && up.Place == place })
		}
	}, nil
}
