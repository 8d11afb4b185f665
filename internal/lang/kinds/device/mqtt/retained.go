package mqtt

import (
	"crypto/sha256"
	"fmt"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/lang/kinds/device"
	"github.com/hearthnet/bodyline/internal/lang/value"
)

// noteBreak follows anything by which the session may have missed a message with QoS 1.
func noteBreak(ctx component.Context) { ctx.Store("breaks", value.Int(load(ctx, "breaks")+1)) }

// replayed reports whether m is a retained message that must not count. The broker sends those
// at each subscription, so by default one counts only if it differs from the last on its topic.
func (s *subscriber) replayed(ctx component.Context, m device.Message) bool {
	key := fmt.Sprintf("topic %.16x", sha256.Sum256([]byte(device.OrZero(m.Topic))))
	last, heard := ctx.Load(key)
	if s.retained == "ignore" || s.retained == "always" {
		if heard {
			ctx.Delete(key) // it would be out of date after another edit
		}
		return s.retained == "ignore" && device.OrZero(m.Retained)
	}
	// A retained message with a number was published with QoS 1. The session has brought each such
	// message since the last break, so on a topic that it has heard since then, this one is old.
	// But an ACL hides messages without a break, so it must also be one that came.
	print := fingerprint("", m)
	since, breaks, familiar := "since "+key, load(ctx, "breaks"), notePayload(ctx, "payloads "+key, print, device.OrZero(m.Retained))
	if device.OrZero(m.Retained) && heard && familiar && m.Packet != nil && load(ctx, "numbered") != 0 && breaks != 0 && load(ctx, since) == breaks {
		return true
	}
	if load(ctx, "waited") != 0 { // it may be from before the break
		breaks = load(ctx, "breaks passed")
	}
	if m.Packet != nil && load(ctx, since) != breaks { // without a number, the subscription may still have QoS 0
		ctx.Store(since, value.Int(breaks))
	}
	same := heard && last.Int() == print
	if !same {
		ctx.Store(key, value.Int(print))
	}
	// 0 says that something was heard, but not what.
	return device.OrZero(m.Retained) && heard && (same || last.Int() == 0 || s.retained == "first")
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
