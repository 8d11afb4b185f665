package client

import (
	"slices"
	"time"

	"github.com/hearthnet/bodyline/internal/client/protocol"
	"github.com/hearthnet/bodyline/internal/core/record"
)

// resume spares a batch's next frame what the host has kept of it. It needs Client.mu.
func (l *link) resume(batch record.Send) {
	if at := slices.IndexFunc(l.stumps, func(s protocol.Stump) bool { return s.Sender == batch.Sender && s.First == batch.First }); at >= 0 {
		l.out.Resume(l.stumps[at], batch.Sender, batch.First, batch.Values)
		l.stumps = slices.Delete(l.stumps, at, at+1)
	}
}

// readFrames appends the frames that came together. A large one comes alone.
func (l *link) readFrames(frames []protocol.Frame) ([]protocol.Frame, error) {
	size, err := protocol.FrameSize(l.frames)
	if err != nil {
		return frames, err
	} else if size <= protocol.LargeBytes {
		return protocol.ReadFrames(frames, l.frames)
	}
	large, err := protocol.BeginLarge(l.frames, size)
	if err != nil {
		return frames, err
	}
	omitted := l.omitted
	if l.omitted = (protocol.Stump{}); large.Bytes > 0 {
		r, earlier := l.receiverOf(large)
		if r == nil {
			_, err := l.frames.Discard(large.Bytes - omitted.Have)
			return frames, err
		}
		if omitted.Have != 0 {
			if err := large.Resume(omitted, earlier); err != nil {
				return frames, err
			}
		}
		r.begin(large)
	}
	return append(frames, large.Frame), large.Finish(l.frames)
}

// receiverOf returns nil if nobody wants the chunk any more.
func (l *link) receiverOf(large *protocol.Large) (r *Receiver, earlier *protocol.Large) {
	c := l.client
	c.mu.Lock()
	defer c.mu.Unlock()
	if r = l.follows[large.Follow]; r == nil || c.link != l {
		return nil, nil
	}
	c.bulkAt = time.Now()
	return r, r.arriving
}

// begin keeps a chunk from its first byte on, since the next link may ask for the rest before this one has failed.
func (r *Receiver) begin(large *protocol.Large) {
	r.client.mu.Lock()
	defer r.client.mu.Unlock()
	if r.err == nil {
		r.arriving = large
	}
}

// following is the request for the values that have not arrived. It needs Client.mu.
func (r *Receiver) following() protocol.Follow {
	follow := protocol.Follow{Follow: r.follow}
	if r.arriving != nil {
		follow.Stump = r.arriving.Stump()
	}
	return follow
}
