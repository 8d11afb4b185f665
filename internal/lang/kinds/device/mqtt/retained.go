package mqtt

import (
	"crypto/sha256"
	"fmt"
	"strconv"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/lang/kinds/device"
	"github.com/hearthnet/bodyline/internal/lang/value"
	"github.com/hearthnet/bodyline/internal/lang/wrapped"
)

// noteBreak follows anything by which the session may have missed a message with QoS 1.
func noteBreak(ctx component.Context) { ctx.Store("breaks", value.Int(load(ctx, "breaks")+1)) }

// cameOnSession tells a message of the input's session from one that a guest fetched, which has no duplicate flag.
func cameOnSession(m device.Message) bool { return m.Duplicate != nil }

// isReplay reports whether the broker sent m because it has retained it, and not because it was just published.
func isReplay(ctx component.Context, m device.Message) bool {
	if !device.OrZero(m.Retained) {
		return false
	}
	_, stateless := wrapped.As[interface{ ReadsLastValue() }](ctx)
	return !cameOnSession(m) || !stateless && load(ctx, "flagged") == 0
}

// topicKey is where the state has the fingerprint of a topic's last message.
func topicKey(m device.Message) string {
	return fmt.Sprintf("topic %.16x", sha256.Sum256([]byte(device.OrZero(m.Topic))))
}

// keptPrint stands for a message as the one that the broker retains. A broker that loses the session loses that message too.
func keptPrint(ctx component.Context, m device.Message) int64 {
	return fingerprint(strconv.FormatInt(load(ctx, "session")-load(ctx, "steps back"), 10), m)
}

// update sets the state under key, where 0 stands for none, and returns what it was.
func update(ctx component.Context, key string, to int64) (was int64) {
	switch was = load(ctx, key); to {
	case was:
	case 0:
		ctx.Delete(key)
	default:
		ctx.Store(key, value.Int(to))
	}
	return was
}

// weighsReplays reports whether it depends on a topic's past if its replay counts.
func (s *subscriber) weighsReplays() bool { return s.retained == "changed" || s.retained == "first" }

// noteOvertaken keeps a replay that came too late from counting when it comes again.
func noteOvertaken(ctx component.Context, m device.Message) {
	update(ctx, "kept "+topicKey(m), keptPrint(ctx, m))
}

// replayed reports whether m is a replay that must not count.
func (s *subscriber) replayed(ctx component.Context, m device.Message) bool {
	if s.weighsReplays() {
		return s.noteMessage(ctx, m)
	}
	// Some topics are used only once, so no note is begun. One from before an edit stays true, for an edit back.
	if _, noted := ctx.Load(topicKey(m)); noted {
		s.noteMessage(ctx, m)
	}
	return s.retained == "ignore" && isReplay(ctx, m)
}

// noteMessage remembers m for its topic, and reports whether it is an old replay. Replays come at each connection, so by default
// one is new only if it is neither the last message on its topic nor the last one known to be retained.
func (s *subscriber) noteMessage(ctx component.Context, m device.Message) (old bool) {
	key, replay := topicKey(m), isReplay(ctx, m)
	last, heard := ctx.Load(key)
	print, flagged, known := fingerprint("", m), load(ctx, "flagged") != 0, false
	if device.OrZero(m.Retained) {
		kept := keptPrint(ctx, m)
		known = update(ctx, "kept "+key, kept) == kept
	} else if !flagged {
		update(ctx, "kept "+key, 0) // Nothing says whether this one was retained.
	}
	if !flagged && wasBrought(ctx, key, m, heard) || replay && known && heard {
		return true
	}
	same := update(ctx, key, print) == print
	// 0 says that something was heard, but not what.
	return replay && heard && (same || last.Int() == 0 || s.retained == "first")
}

// wasBrought reports whether m is a replay of a message that a session with plain subscriptions has already brought.
// A replay with a number was published with QoS 1. The session has brought each such message since the last break,
// so on a topic that it has heard since then, this one is old. But an ACL hides messages without a break, so it
// must also have a payload that came.
func wasBrought(ctx component.Context, key string, m device.Message, heard bool) bool {
	replay, breaks, since := device.OrZero(m.Retained), load(ctx, "breaks"), "since "+key
	heardAt := load(ctx, since)
	// Format 2 kept neither payloads nor breaks. The upgrade from it is the first break, and what was queued meanwhile came before that.
	upgraded := breaks == 1 && heardAt == 0
	familiar := notePayload(ctx, "payloads "+key, fingerprint("", m), replay)
	unbroken := heardAt != 0 && (heardAt == breaks || heardAt == breaks-1 && load(ctx, "edit break") == breaks)
	if replay && heard && m.Packet != nil && (upgraded || familiar && unbroken) {
		update(ctx, since, breaks)
		return true
	}
	if load(ctx, "waited") != 0 { // it may be from before the break
		breaks = load(ctx, "breaks passed")
	}
	if m.Packet != nil { // without a number, the subscription may still have QoS 0
		update(ctx, since, breaks)
	}
	return false
}

// notePayload reports whether a payload may be among those that a topic has had from its last replay on, and adds it.
// They are kept as a Bloom filter of one word.
func notePayload(ctx component.Context, key string, print int64, replay bool) (familiar bool) {
	mixed := uint64(print) * 0x9e3779b97f4a7c15
	bits, before := int64(1)<<(mixed>>58)|1<<(mixed>>52&63), load(ctx, key)
	after := bits
	if !replay {
		after |= before
	}
	if after != before {
		ctx.Store(key, value.Int(after))
	}
	return before&bits == bits
}
