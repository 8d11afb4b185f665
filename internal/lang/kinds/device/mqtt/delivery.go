package mqtt

import (
	"fmt"
	"hash/fnv"
	"math"
	"strconv"
	"strings"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/lang/kinds/device"
	"github.com/hearthnet/bodyline/internal/lang/value"
	"github.com/hearthnet/bodyline/internal/lang/wrapped"
)

// This file is the Processor of mqtt_in. It decides which of a broker's messages are new, and
// notices those that never came.

const (
	// Packets are numbered from 1 to packetNumbers, and then from 1 again. Above those bits, a
	// message's Packet has how many numbers the broker may have spent on copies that it spared.
	packetBits    = 16
	packetNumbers = math.MaxUint16
	// A repeat is of one of the last recentPackets messages, or rewoundPackets if the broker has gone back.
	recentPackets, rewoundPackets = 2 * window, 8 * window
	// The receipt of a message that waited outlives its number, for lappedPackets.
	lappedPackets = 15 * packetNumbers
	// A receipt is a message's fingerprint, whether it had waited for the input, and when it came, by count.
	arrivals  = 1<<20 - 1
	waitedBit = arrivals + 1
)

// Notices take their place among the messages. Only a stray one has a device's payload.
const (
	sessionBegun = "session begun"
	sessionLost  = "session lost"
	// sessionInherited follows a recovery, whose state may be older than the session.
	sessionInherited = "session inherited"
	caughtUp         = "caught up"
	// These say whether what the broker drops leaves gaps in its packet numbers.
	dropsNumbered   = "drops are numbered"
	dropsUnnumbered = "drops are not numbered"
	// A stray message is followed by its topic, which an edit has dropped. The new program was not written for it.
	strayMessage = "stray message"
	// Only the numbers of these count.
	versionMessage = "version message"
	versionAsked   = "version asked"
	// A live uptime is followed by its age: the most milliseconds that it may have taken to be saved.
	uptimeMessage = "uptime message"
	uptimeAge     = "uptime age"
)

func noticeOf(what, detail string) device.Message {
	return device.Message{Request: new([]byte(what)), Payload: strings.ToValidUTF8(detail, "")}
}

func (s *subscriber) Process(ctx component.Context, _ int, v component.Value) error {
	m, taken := s.reader.Open(v)
	if topic, stray := strings.CutPrefix(string(device.OrZero(m.Request)), strayMessage); stray && topic != "" {
		m.Request, m.Topic = device.Notice(strayMessage).Request, &topic
	}
	switch string(device.OrZero(m.Request)) {
	case sessionLost:
		s.loseSession(ctx, "no longer has this input's session, as after a restart")
	case sessionBegun:
		beginSession(ctx)
	case sessionInherited:
		ctx.Store("inherited", value.Int(1))
	case dropsNumbered:
		// Without numbers, anything may have been missed up to now.
		if filters := fingerprint("", m); load(ctx, "filters") != filters || load(ctx, "numbered") == 0 {
			ctx.Store("filters", value.Int(filters))
			noteBreak(ctx)
		}
		ctx.Store("numbered", value.Int(1))
		ctx.Store("waited", value.Int(waitedBit)) // until the version comes, which is queued behind the rest
	case versionAsked:
		ctx.Store("asked", value.Int(load(ctx, "asked")+1))
	case uptimeMessage:
		noteUptime(ctx, m)
	case uptimeAge:
		s.checkUptime(ctx, m)
	case dropsUnnumbered:
		ctx.Delete("numbered")
		ctx.Delete("waited")
		ctx.Delete("last")
	}
	if m.Packet != nil && !s.isNew(ctx, m) {
		return nil
	}
	if string(device.OrZero(m.Request)) == strayMessage && m.Packet != nil && m.Topic != nil && !device.OrZero(m.Retained) {
		ctx.Report(fmt.Sprintf("the message %.1000q came on %q, which the edited input no longer reads", m.Data(), *m.Topic))
	}
	if m.Request != nil {
		return nil
	}
	// A last value outlives many edits, and is still its topic's after the broker has got a new address.
	if _, last := wrapped.As[interface{ ReadsLastValue() }](ctx); last {
		taken.Address = s.reader.Address
	}
	if taken.Reading != s.reader.Reading && !matches(s.filters, device.OrZero(m.Topic)) {
		taken.Address = ^s.reader.Address // a dropped topic is another address on the same broker
	}
	err := s.reader.Check(m, taken)
	if err == nil && !s.replayed(ctx, m) {
		err = s.reader.Read(ctx, m, value.String(device.OrZero(m.Topic)))
	}
	// Failing would undo the record of this message, and its number would then look skipped.
	if err != nil {
		ctx.Report(err.Error())
	}
	return nil
}

// beginSession follows a new start of packet numbers, so that none of the old ones match.
func beginSession(ctx component.Context) {
	stepBack(ctx)
	ctx.Delete("steps back")
}

// stepBack follows a broker that gives out some numbers again. Only the receipts of what it has repeated
// still match, since its copy has those messages until it next saves.
func stepBack(ctx component.Context) {
	noteBreak(ctx)
	ctx.Store("session", value.Int(load(ctx, "session")+1))
	ctx.Store("steps back", value.Int(load(ctx, "steps back")+1))
	ctx.Delete("last")
	ctx.Delete("rewound")
	ctx.Delete("started")
}

func (s *subscriber) loseSession(ctx component.Context, how string) {
	s.reportLoss(ctx, how)
	beginSession(ctx)
}

func (s *subscriber) reportLoss(ctx component.Context, how string) {
	ctx.Report(fmt.Sprintf("%s %s: any messages that it held for the input, or took before it subscribed again, are lost", s.url, how))
}

// load returns the state under key, or 0.
func load(ctx component.Context, key string) int64 {
	if saved, ok := ctx.Load(key); ok {
		return saved.Int()
	}
	return 0
}

// fingerprint is never 0.
func fingerprint(about string, m device.Message) int64 {
	hash := fnv.New64a()
	_, _ = fmt.Fprintf(hash, "%s %s", about, m.Data())
	return int64(max(hash.Sum64(), 1))
}

// isNew reports whether a numbered message has not been saved before, and then keeps its receipt.
func (s *subscriber) isNew(ctx component.Context, m device.Message) bool {
	packet, version := *m.Packet&packetNumbers, string(device.OrZero(m.Request)) == versionMessage
	key := func(packet int) string { return "packet " + strconv.Itoa(packet) }
	print := func() int64 {
		return fingerprint(fmt.Sprintf("%d %d %q", load(ctx, "session"), packet, device.OrZero(m.Topic)), m)
	}
	receipt, count, waited, whole := load(ctx, key(packet)), load(ctx, "count"), load(ctx, "waited"), print()
	fits := func(receipt int64) bool { return (receipt^whole)&^(waitedBit|arrivals) == 0 }
	// The twin of a lap ago would follow on from the last number.
	before := int(load(ctx, "last"))
	last := before & packetNumbers
	leaps, follows := last != 0 && gapAfter(last, packet) > recentPackets, last != 0 && gapAfter(last, packet) <= before>>packetBits
	// A queue that a crash has brought back may be any number of laps old, and then starts at any number.
	strays, lapped := last != 0 && waited != 0 && (!follows || load(ctx, "rewound") != 0), "lapped "+strconv.Itoa(packet)
	if strays && (!fits(receipt) || receipt&waitedBit == 0) && fits(load(ctx, lapped)) && (count-load(ctx, lapped))&arrivals < lappedPackets {
		receipt = load(ctx, lapped)
	}
	same, age := fits(receipt), (count-receipt)&arrivals
	repeated := func() int64 {
		about := fmt.Sprintf("repeated %d %d %q", load(ctx, "session")-load(ctx, "steps back"), packet, device.OrZero(m.Topic))
		return fingerprint(about, m)&^(waitedBit|arrivals) | receipt&(waitedBit|arrivals)
	}
	same = same || receipt != 0 && !follows && receipt == repeated()
	switch {
	// Format 2 kept whole fingerprints, under fewer keys.
	case device.OrZero(m.Duplicate) && (same && age < recentPackets || load(ctx, key(packet%recentPackets)) == whole):
		if same {
			ctx.Store(key(packet), value.Int(repeated()))
		}
		return false // a host saved it, and did not live to acknowledge it
	case same && (!version && receipt&waited != 0 && (age < rewoundPackets || leaps || strays) || device.OrZero(m.Duplicate) && leaps):
		// It was queued or under way when the broker last saved that, and the broker has crashed since.
		// All versions are alike, so only the flag tells an old one from the one that has just been asked for.
		if load(ctx, "rewound") == 0 {
			s.reportLoss(ctx, wentBack)
			ctx.Store("rewound", value.Int(1))
		}
		ctx.Store(key(packet), value.Int(repeated()))
		return false
	case load(ctx, "rewound") != 0:
		stepBack(ctx)
	}
	if load(ctx, "numbered") != 0 {
		s.checkNumber(ctx, m)
	}
	if version {
		ctx.Delete("waited")
		ctx.Delete("inherited")
		ctx.Store("breaks passed", value.Int(load(ctx, "breaks")))
	}
	if old := load(ctx, key(packet)); old&waitedBit != 0 {
		ctx.Store(lapped, value.Int(old))
	}
	count = (count + 1) & arrivals
	ctx.Store("count", value.Int(count))
	ctx.Store(key(packet), value.Int(print()&^(waitedBit|arrivals)|waited|count))
	return true
}

// gapAfter counts the numbers between two packets.
func gapAfter(last, packet int) int { return (packet - last - 1 + packetNumbers) % packetNumbers }

const wentBack = "has gone back to an older copy of this input's session"

// checkNumber reports what the broker numbered before m and never sent. The state under "last" has the Packet
// before, and that under "asked" counts the input's own messages that are on their way, or among those dropped.
func (s *subscriber) checkNumber(ctx component.Context, m device.Message) {
	saved, packet, version := int(load(ctx, "last")), *m.Packet&packetNumbers, string(device.OrZero(m.Request)) == versionMessage
	last, spared := saved&packetNumbers, saved>>packetBits
	gap := gapAfter(last, packet)
	back := gap >= packetNumbers-recentPackets
	asked := int(load(ctx, "asked"))
	if version {
		asked = max(asked-1, 0)
		ctx.Store("asked", value.Int(int64(asked)))
	}
	// The numbers wrap, so a gap gives only the least count.
	lost := max(gap-spared-asked, 1)
	switch {
	case last == 0 || gap <= spared:
	case back && device.OrZero(m.Duplicate):
		return // it was sent before those that are known
	case packet == 1 && version:
		s.loseSession(ctx, "no longer has this input's session, as after a restart")
	case load(ctx, "inherited") != 0:
		ctx.Report(fmt.Sprintf("at least %d messages are lost: the Body that this one was recovered from took them, or %s dropped them since", lost, s.url))
		ctx.Delete("asked")
		stepBack(ctx)
	case back:
		s.reportLoss(ctx, fmt.Sprintf("%s, or dropped at least %d messages", wentBack, lost))
		stepBack(ctx)
	default:
		count := fmt.Sprintf("at least %d messages are lost", lost)
		if s.overlapping {
			count = fmt.Sprintf("at least %d messages are lost, or up to %d as the topics overlap", (lost-1)/len(s.filters)+1, lost)
		}
		report := fmt.Sprintf("%s: %s dropped them, as a broker does when its queue for a client is full (in Mosquitto, max_queued_messages)", count, s.url)
		if load(ctx, "waited") != 0 { // on a new connection, a step back looks the same
			report += "; or else it has crashed and " + strings.TrimPrefix(wentBack, "has ")
		}
		ctx.Report(report)
		ctx.Delete("asked")
		noteBreak(ctx)
	}
	ctx.Store("last", value.Int(int64(*m.Packet)))
}
