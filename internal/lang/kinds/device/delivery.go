package device

import (
	"crypto/sha256"
	"fmt"
	"hash/fnv"
	"math"
	"strconv"

	"github.com/hearthnet/bodyline/component"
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
	// countedRun is how many packet numbers in a row show that a broker counts them up.
	countedRun = 64
)

// Notices take their place among the messages, and have none of a device's payload.
const (
	sessionBegun = "session begun"
	sessionLost  = "session lost"
	// strayMessage stands for one that matches no filter, as after an edit. Only its number counts.
	strayMessage = "stray message"
)

func notice(what string) message { return message{Request: new([]byte(what))} }

func (s *subscriber) Process(ctx component.Context, _ int, v component.Value) error {
	m := messages.Decode(v)
	switch what := string(orZero(m.Request)); what {
	case sessionLost:
		ctx.Report(fmt.Sprintf("%s no longer has this input's session, as after a restart: any messages that it held for the input, or took before it subscribed again, are lost", s.url))
		fallthrough
	case sessionBegun:
		// Packet numbers start again, so none of the old ones may match.
		ctx.Store("session", value.Int(load(ctx, "session")+1))
		ctx.Delete("numbering")
		return nil
	}
	if m.Packet != nil {
		if redelivered(ctx, m) {
			return nil
		}
		// With overlapping filters, Mosquitto also skips a number for each copy that it spares.
		spared, about := 0, ""
		if s.overlapping {
			spared, about = len(s.filters)-1, "up to "
		}
		if count := skipped(ctx, *m.Packet, spared); count > 0 {
			ctx.Report(fmt.Sprintf("%s%d messages are lost: %s dropped them, as a broker does when its queue for a client is full (in Mosquitto, max_queued_messages)", about, count, s.url))
		}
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

// redelivered reports whether m was saved before, by a host that did not live to acknowledge it.
func redelivered(ctx component.Context, m message) bool {
	key := "packet " + strconv.Itoa(*m.Packet%recentPackets)
	print := fingerprint(fmt.Sprintf("%d %d %q", load(ctx, "session"), *m.Packet, orZero(m.Topic)), m)
	if orZero(m.Duplicate) && load(ctx, key) == print {
		return true
	}
	ctx.Store(key, value.Int(print))
	return false
}

// skipped returns how many messages the broker numbered before this packet and never sent.
// Mosquitto numbers a message before it finds the queue full. MQTT does not require any order,
// so a gap counts only once the broker has shown that it counts up, and if it is over spared.
func skipped(ctx component.Context, packet, spared int) (count int) {
	saved := load(ctx, "numbering")
	last, run := int(saved&packetNumbers), saved>>16
	switch gap := (packet - last - 1 + packetNumbers) % packetNumbers; {
	case gap <= spared:
		run = min(run+1, countedRun)
	case run < countedRun || gap >= packetNumbers-recentPackets: // a small step back
		run = 1
	default:
		count = gap
	}
	ctx.Store("numbering", value.Int(run<<16|int64(packet)))
	return count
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
