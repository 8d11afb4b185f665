package device

import (
	"crypto/sha256"
	"fmt"
	"hash/fnv"
	"math"
	"strconv"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/lang/kinds/device/mqtt"
	"github.com/hearthnet/bodyline/internal/lang/value"
)

// This file is the Processor of mqtt_in. It decides which of a broker's messages are new, and
// notices those that never came.

const (
	// recentPackets is how many saved messages are remembered, in case the broker never heard
	// that they were. It leaves room for gaps among the numbers of a full window.
	recentPackets = 2 * window
	// Packets are numbered from 1 to packetNumbers, and then from 1 again.
	packetNumbers = math.MaxUint16
)

// Notices take their place among the messages, and have none of a device's payload.
const (
	sessionBegun = "session begun"
	sessionLost  = "session lost"
	caughtUp     = "caught up"
	// These say whether what the broker drops leaves gaps in its packet numbers.
	dropsNumbered   = "drops are numbered"
	dropsUnnumbered = "drops are not numbered"
	// Only the numbers of these count. A stray message matches no filter, as after an edit.
	strayMessage   = "stray message"
	versionMessage = "version message"
)

func notice(what string) message { return message{Request: new([]byte(what))} }

func (s *subscriber) Process(ctx component.Context, _ int, v component.Value) error {
	m := messages.Decode(v)
	switch string(orZero(m.Request)) {
	case sessionLost:
		s.loseSession(ctx, "no longer has this input's session, as after a restart")
	case sessionBegun:
		beginSession(ctx)
	case dropsNumbered:
		ctx.Store("numbered", value.Int(1))
	case dropsUnnumbered:
		ctx.Delete("numbered")
		ctx.Delete("last")
	}
	if m.Packet != nil {
		if orZero(m.Duplicate) && load(ctx, packetKey(m)) == packetPrint(ctx, m) {
			return nil // a host saved it, and did not live to acknowledge it
		}
		if load(ctx, "numbered") != 0 {
			s.checkNumber(ctx, m)
		}
		ctx.Store(packetKey(m), value.Int(packetPrint(ctx, m)))
	}
	if m.Request != nil || s.replayed(ctx, m) {
		return nil
	}
	// Failing would undo the record of this message, and its number would then look skipped.
	if err := s.reader.read(ctx, m, value.String(orZero(m.Topic))); err != nil {
		ctx.Report(err.Error())
	}
	return nil
}

// beginSession follows a new start of packet numbers, so that none of the old ones match.
func beginSession(ctx component.Context) {
	ctx.Store("session", value.Int(load(ctx, "session")+1))
	ctx.Delete("last")
}

func (s *subscriber) loseSession(ctx component.Context, how string) {
	ctx.Report(fmt.Sprintf("%s %s: any messages that it held for the input, or took before it subscribed again, are lost", s.url, how))
	beginSession(ctx)
}

// load returns the state under key, or 0.
func load(ctx component.Context, key string) int64 {
	if saved, ok := ctx.Load(key); ok {
		return saved.Int()
	}
	return 0
}

// fingerprint is never 0.
func fingerprint(about string, m message) int64 {
	hash := fnv.New64a()
	_, _ = fmt.Fprintf(hash, "%s %s", about, m.data())
	return int64(max(hash.Sum64(), 1))
}

func packetKey(m message) string { return "packet " + strconv.Itoa(*m.Packet%recentPackets) }

func packetPrint(ctx component.Context, m message) int64 {
	return fingerprint(fmt.Sprintf("%d %d %q", load(ctx, "session"), *m.Packet, orZero(m.Topic)), m)
}

// checkNumber reports what the broker numbered before m and never sent. The state under "last" has the
// number before, and above it how many the broker has spent on copies of that message which it spared.
func (s *subscriber) checkNumber(ctx component.Context, m message) {
	saved := load(ctx, "last")
	last, spared := int(saved&packetNumbers), int(saved>>16)
	gap := (*m.Packet - last - 1 + packetNumbers) % packetNumbers
	back := gap >= packetNumbers-recentPackets
	switch {
	case last == 0 || gap <= spared:
	case back && orZero(m.Duplicate):
		return // it was sent before those that are known
	case *m.Packet == 1 && string(orZero(m.Request)) == versionMessage:
		s.loseSession(ctx, "no longer has this input's session, as after a restart")
	case back:
		s.loseSession(ctx, fmt.Sprintf("has gone back to an older copy of this input's session, or dropped %d messages", gap-spared))
	default:
		about := ""
		if s.overlapping {
			about = "up to "
		}
		ctx.Report(fmt.Sprintf("%s%d messages are lost: %s dropped them, as a broker does when its queue for a client is full (in Mosquitto, max_queued_messages)", about, gap-spared, s.url))
	}
	ctx.Store("last", value.Int(int64(s.spared(m))<<16|int64(*m.Packet)))
}

// spared counts the filters past the first that a live message matches. Each costs a number.
func (s *subscriber) spared(m message) (copies int) {
	if s.overlapping && m.Topic != nil && !orZero(m.Retained) {
		for _, filter := range s.filters {
			if mqtt.Overlap(filter, *m.Topic) {
				copies++
			}
		}
	}
	return max(copies-1, 0)
}

// replayed reports whether m is a retained message that must not count. The broker sends those
// at each subscription, so by default one counts only if it differs from the last on its topic.
func (s *subscriber) replayed(ctx component.Context, m message) bool {
	key := fmt.Sprintf("topic %.16x", sha256.Sum256([]byte(orZero(m.Topic))))
	last, heard := ctx.Load(key)
	if s.retained == "ignore" || s.retained == "always" {
		if heard {
			ctx.Delete(key) // it would be out of date after another edit
		}
		return s.retained == "ignore" && orZero(m.Retained)
	}
	print := fingerprint("", m)
	same := heard && last.Int() == print
	if !same {
		ctx.Store(key, value.Int(print))
	}
	// 0 says that something was heard, but not what.
	return orZero(m.Retained) && heard && (same || last.Int() == 0 || s.retained == "first")
}
