package broker

import (
	"bytes"
	"fmt"
	"time"

	"github.com/hearthnet/bodyline/internal/core/brokerlink"
	"github.com/hearthnet/bodyline/internal/core/judge"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/unpack"
	"github.com/hearthnet/bodyline/internal/core/view"
	"github.com/hearthnet/bodyline/internal/core/wire"
)

// outboxReadBytes of an outbox are read at a time.
const outboxReadBytes = 64 << 10

// hasUnread reports whether an output has published all that it has read, and may read more.
func (b *Broker) hasUnread(p *port) bool {
	meta := b.program.Metadata()
	return p.hasMore(meta) && meta.Graph.IsOutbox(p.stream) && !meta.View.Held && b.program.Readable(p.stream)
}

// hasMore reports whether an output has published all that it has read, but not all that there is.
func (p *port) hasMore(meta *judge.Metadata) bool {
	flow := &meta.Flows[p.stream]
	published := max(flow.Acked, p.took)
	return p.read <= published && published < flow.Head
}

// hasReady reports whether an output has a value to publish, and reads more if it must.
func (b *Broker) hasReady(p *port) bool {
	if b.hasUnread(p) {
		b.readOutbox(p)
	}
	return len(p.chunks) > 0
}

// publishNext publishes that value, unless it must wait. The same step takes it from its outbox, so it is published exactly once.
func (b *Broker) publishNext(s *session) bool {
	p := s.Port
	chunk := &p.chunks[0]
	r := wire.NewReader(chunk.Values)
	if obstacle := b.publishValue(s, chunk, r.Bytes()); obstacle != nil {
		b.holdOutput(s, obstacle)
		return false
	}
	p.retryAt, p.reported, p.reportedCeiling = 0, false, false
	chunk.PassOrigins(1)
	p.fetching.Done(len(chunk.Values) - len(r.Rest()))
	if p.took, chunk.First, chunk.Count, chunk.Values = chunk.First, chunk.First+1, chunk.Count-1, r.Rest(); !r.More() {
		p.chunks[0], p.chunks = record.Chunk{}, p.chunks[1:]
	}
	b.hurry()
	return true
}

// holdOutput leaves an output's next value in its outbox for a while. It reports each wait that lasts until it may, and again at the ceiling.
func (b *Broker) holdOutput(s, obstacle *session) {
	p := s.Port
	if news := !p.reported || p.atCeiling && !p.reportedCeiling; news && b.facts.Now >= s.quietUntil {
		p.reported, p.reportedCeiling = true, p.atCeiling
		report := s.describe() + ": its next message waits, because " + obstacle.describeAsObstacle()
		if p.atCeiling {
			stored, _ := b.bodyBytes()
			report += fmt.Sprintf(", and the Body has grown to four times its limit, at %d KiB; break any loop through the broker, or raise the limit", stored>>10)
		}
		b.reports = append(b.reports, report)
		s.quietUntil = b.facts.Now + reportGap
		b.hurry()
	}
	p.retryAt = b.facts.Now + reclaimGap
}

func (b *Broker) readOutbox(p *port) {
	if p.fetching == nil {
		p.fetching = b.program.NewQueue(unpack.Reader{
			Credit: func(int) {},
			Deliver: func(chunk record.Chunk) {
				p.noteTopics(&chunk)
				p.chunks = append(p.chunks, chunk)
			},
		})
	}
	if p.topics != nil && len(p.chunks) == 0 {
		p.topics = map[string]bool{}
	}
	for _, chunk := range b.program.Read(p.stream, max(b.program.Metadata().Flows[p.stream].Acked, p.took)+1, outboxReadBytes) {
		p.read, chunk.Values, chunk.Origins = chunk.Last(), bytes.Clone(chunk.Values), bytes.Clone(chunk.Origins) // The ledger may reuse their memory.
		p.fetching.Add(chunk)
	}
}

func firstOrigin(chunk *record.Chunk) record.Origin {
	for _, origin := range chunk.Runs() {
		return origin
	}
	return record.Origin{Time: chunk.Time}
}

// readPublication decodes a value of the type shape.BrokerOutbox.
func readPublication(value []byte) (message brokerlink.Message, ok bool) {
	r := wire.NewReader(value)
	if r.Bool() {
		message.Payload, _ = r.Bytes(), r.Bytes()
	} else {
		message.Payload = r.Bytes()
	}
	message.QoS, message.Retain, message.Topic = byte(r.Int()), r.Bool(), string(r.Bytes())
	return message, r.Err() == nil && message.QoS <= 2
}

// publishValue publishes a chunk's first value, unless it returns an obstacle.
func (b *Broker) publishValue(s *session, chunk *record.Chunk, value []byte) (obstacle *session) {
	b.store.effort += brokerlink.Weight(len(value))
	b.noteMoved(len(value))
	message, ok := readPublication(value)
	p, born := s.Port, firstOrigin(chunk).Birth.Noted
	earliest, sure := b.facts.View.Clock.Earliest(born)
	age := time.Duration(b.facts.Time - earliest)
	switch {
	case !ok:
		b.drop(s, "from it, because the saved value was lost or cannot be read")
	case chunk.First <= b.program.Metadata().Flows[s.Port.stream].Doubtful: // These were too many for the release to put in doubt.
		b.drop(s, "from it, because the Body that this one was recovered from may have published them")
	case p.expiry > 0 && age > p.expiry:
		b.dropCommand(s, message, commandDropped, "from it", fmt.Sprintf("it expired: it waited %v, and its expiry is %v", age.Round(time.Millisecond), p.expiry))
	case p.expiry > 0 && !sure:
		b.dropCommand(s, message, commandDropped, "from it", "it expired: it waited through an outage whose length no calendar has shown")
	default:
		if p.deadline = (view.Noted{}); p.expiry > 0 {
			p.deadline = born // in its epoch, since an outage may yet prove to have been longer
			p.deadline.At += int64(p.expiry)
		}
		p.atCeiling, b.movingBacklog = false, b.isDraining(p) || b.facts.Now < p.relayedUntil || -b.until(born) >= backlogAge
		b.backlogFits = b.movingBacklog && b.hasRoomForABacklog()
		if obstacle = b.obstacleTo(s, &message); obstacle == nil {
			b.publish(s, &message, message.Encode())
		} else {
			b.noteMoved(-len(value))
		}
		b.movingBacklog, b.backlogFits = false, false
	}
	return obstacle
}

func (b *Broker) noteMoved(bytes int) {
	b.moved, b.movedNow = b.moved+int64(bytes), b.movedNow+int64(bytes)
}
