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
)

// This file is the Processor of mqtt_in. It decides which of a broker's messages are new, and
// notices those that never came.

const (
	// Packets are numbered from 1 to packetNumbers, and then from 1 again.
	packetNumbers = math.MaxUint16
	// A repeat is of one of the last recentPackets messages, or rewoundPackets if the broker has gone back.
	recentPackets, rewoundPackets = 2 * window, 8 * window
	// The receipt of a message that waited outlives its number, for lappedPackets.
	lappedPackets = 15 * packetNumbers
	// A receipt is a message's fingerprint, whether it had waited for the input, and when it came, by count.
	arrivals  = 1<<20 - 1
	waitedBit = arrivals + 1
)

// Notices take their place among the messages. Only those that aside makes have a device's payload.
const (
	sessionBegun = "session begun"
	sessionLost  = "session lost"
	// sessionInherited follows a recovery, whose state may be older than the session.
	sessionInherited = "session inherited"
	caughtUp         = "caught up"
	// These say whether what the broker drops leaves gaps in its packet numbers.
	dropsNumbered   = "drops are numbered"
	dropsUnnumbered = "drops are not numbered"
	// These say what the retain flag means on the messages of the session.
	flagsAsPublished = "flags are as published"
	flagsOnReplays   = "flags are on replays"
	// These are for a broker whose drops are not numbered.
	acksConfirmed = "acknowledgements confirmed"
	queueEmptied  = "queue emptied"
	// An unconfirmed edit has the filter that the session keeps meanwhile.
	editUnconfirmed = "edit unconfirmed"
	// A doubled message matched two overlapping filters of an earlier release, and may be a copy.
	doubledMessage = "doubled message"
	// A stray message has a topic that an edit has dropped. The new program was not written for it.
	strayMessage = "stray message"
	// A copied message is a retained one that the broker has already sent, for another subscription. Or only such a kept filter matches it.
	copiedMessage = "copied message"
	// An overtaken message is a retained one whose topic has had a newer message.
	overtakenMessage = "overtaken message"
	// An ignored message is a retained one of the first replay since the input stopped ignoring those. It is only noted.
	ignoredMessage = "ignored message"
	// Only the numbers of these count.
	versionMessage = "version message"
	versionAsked   = "version asked"
	// A live uptime is followed by its age: the most milliseconds that it may have taken to be saved.
	uptimeMessage = "uptime message"
	uptimeAge     = "uptime age"
)

func noticeOf(what, detail string) device.Message {
	return device.Message{Notice: &what, Payload: strings.ToValidUTF8(detail, "")}
}

// aside makes a notice of a message that is not to be read.
func aside(why string, m device.Message) device.Message {
	m.Notice = &why
	return m
}

func (s *subscriber) Process(ctx component.Context, _ int, v component.Value) error {
	m, taken := s.reader.Open(v)
	switch device.OrZero(m.Notice) {
	case sessionLost:
		s.loseSession(ctx, "no longer has this input's session, as after a restart")
	case sessionBegun:
		beginSession(ctx)
	case sessionInherited:
		ctx.Store("inherited", value.Int(1))
	case dropsNumbered:
		noteConnection(ctx, m)
		ctx.Delete("settled")
		ctx.Store("numbered", value.Int(1))
		ctx.Store("waited", value.Int(waitedBit)) // until the version comes, which is queued behind the rest
	case editUnconfirmed:
		reportUnconfirmed(ctx, m)
	case versionAsked:
		ctx.Store("asked", value.Int(load(ctx, "asked")+1))
	case uptimeMessage:
		noteUptime(ctx, m)
	case uptimeAge:
		s.checkUptime(ctx, m)
	case flagsAsPublished:
		ctx.Store("flagged", value.Int(1))
	case flagsOnReplays:
		ctx.Delete("flagged")
	case overtakenMessage:
		noteOvertaken(ctx, m)
	case acksConfirmed:
		dropReceipts(ctx, m)
	case queueEmptied:
		ctx.Store("settled", value.Int(load(ctx, "connected at")))
	case dropsUnnumbered:
		noteConnection(ctx, m)
		connectUnnumbered(ctx)
		ctx.Delete("numbered")
		ctx.Delete("waited")
		ctx.Delete("last")
	}
	if m.Packet != nil && !s.isNew(ctx, m) {
		return nil
	}
	if device.OrZero(m.Notice) == strayMessage && m.Packet != nil && m.Topic != nil && !isReplay(ctx, m) {
		ctx.Report(fmt.Sprintf("the message %.1000q came on %q, which the edited input no longer reads", m.Data(), *m.Topic))
	}
	switch device.OrZero(m.Notice) {
	case ignoredMessage:
		s.noteMessage(ctx, m)
	case doubledMessage:
		ctx.Report(fmt.Sprintf("the message %.1000q on %q is not delivered, since it was queued for two overlapping topics and may be a copy",
			m.Data(), device.OrZero(m.Topic)))
	}
	if m.Notice != nil {
		return nil
	}
	// Without a stamp, nothing shows how the block that had its topic would have read it.
	if (taken.Reading != s.reader.Reading || m.Stamp == nil && m.Topic != nil) && !matches(s.filters, device.OrZero(m.Topic)) {
		taken = device.Stamp{Address: ^s.reader.Address, Reading: ^s.reader.Reading} // a dropped topic is another address on the same broker
	}
	err := s.reader.Check(m, taken)
	if err == nil && s.replayed(ctx, m) {
		return nil
	}
	if device.CountMessage(ctx); err == nil {
		err = s.reader.Read(ctx, m, value.String(device.OrZero(m.Topic)))
	}
	// Failing would undo the record of this message, and its number would then look skipped.
	if err != nil {
		ctx.Report(err.Error())
	}
	return nil
}

// noteConnection begins a run. Its notice lists the filters for which the broker queues messages.
func noteConnection(ctx component.Context, notice device.Message) {
	ctx.Store("connected at", value.Int(load(ctx, "count")))
	if filters := fingerprint("", notice); load(ctx, "filters") != filters || notice.Payload == "" {
		queued := update(ctx, "filters", filters) != fingerprint("", device.Message{})
		// A topic that the filters match both before and after an edit has missed nothing by it.
		if noteBreak(ctx); queued && notice.Payload != "" {
			ctx.Store("edit break", value.Int(load(ctx, "breaks")))
		}
	}
}

// beginSession follows a new start of packet numbers, so that none of the old ones match.
func beginSession(ctx component.Context) {
	stepBack(ctx)
	ctx.Delete("steps back")
	ctx.Delete("flags repeats")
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

func receiptKey(packet int) string { return "packet " + strconv.Itoa(packet) }

// printOf returns the fingerprint that a numbered message has in its receipt.
func printOf(ctx component.Context, m device.Message) int64 {
	return fingerprint(fmt.Sprintf("%d %d %q", load(ctx, "session"), *m.Packet, device.OrZero(m.Topic)), m)
}

func fits(receipt, print int64) bool { return (receipt^print)&^(waitedBit|arrivals) == 0 }

func keepReceipt(ctx component.Context, m device.Message, waited int64) {
	count := load(ctx, "count") + 1
	ctx.Store("count", value.Int(count))
	ctx.Store(receiptKey(*m.Packet), value.Int(printOf(ctx, m)&^(waitedBit|arrivals)|waited|count&arrivals))
}

// isFirst reports whether no new message has come on this connection. Only then can a broker turn out to have crashed.
func isFirst(ctx component.Context) bool {
	at, connected := ctx.Load("connected at")
	return !connected || at.Int() == load(ctx, "count")
}

// isNew reports whether a numbered message has not been saved before, and then keeps its receipt.
func (s *subscriber) isNew(ctx component.Context, m device.Message) bool {
	if _, confirms := ctx.Load("settled"); confirms {
		return isNewUnnumbered(ctx, m)
	}
	packet, version := *m.Packet, device.OrZero(m.Notice) == versionMessage
	receipt, count, waited, whole := load(ctx, receiptKey(packet)), load(ctx, "count"), load(ctx, "waited"), printOf(ctx, m)
	// The twin of a lap ago would follow on from the last number.
	last := lastPacket(ctx)
	leaps, follows := last != 0 && gapAfter(last, packet) > recentPackets, last != 0 && gapAfter(last, packet) == 0
	repeated := func() int64 {
		about := fmt.Sprintf("repeated %d %d %q", load(ctx, "session")-load(ctx, "steps back"), packet, device.OrZero(m.Topic))
		return fingerprint(about, m)&^(waitedBit|arrivals) | receipt&(waitedBit|arrivals)
	}
	isSame := func() bool { return fits(receipt, whole) || receipt != 0 && !follows && receipt == repeated() }
	// A lost acknowledgement is far likelier than a crash, so it is looked for first. Format 2 kept whole fingerprints, under fewer keys.
	if device.OrZero(m.Duplicate) && (isSame() && (count-receipt)&arrivals < recentPackets || load(ctx, receiptKey(packet%recentPackets)) == whole) {
		if isSame() {
			ctx.Store(receiptKey(packet), value.Int(repeated()))
		}
		return false
	}
	// A queue that a crash has brought back may be any number of laps old, and then starts at any number.
	strays, lapped := last != 0 && waited != 0 && (!follows || load(ctx, "rewound") != 0), "lapped "+strconv.Itoa(packet)
	if strays && (!fits(receipt, whole) || receipt&waitedBit == 0) && fits(load(ctx, lapped), whole) && (count-load(ctx, lapped))&arrivals < lappedPackets {
		receipt = load(ctx, lapped)
	}
	switch same, age := isSame(), (count-receipt)&arrivals; {
	case same && (!version && receipt&waited != 0 && (age < rewoundPackets || leaps || strays) || device.OrZero(m.Duplicate) && leaps):
		// It was queued or under way when the broker last saved that, and the broker has crashed since.
		// All versions are alike, so only the flag tells an old one from the one that has just been asked for.
		s.rewind(ctx)
		ctx.Store(receiptKey(packet), value.Int(repeated()))
		return false
	case device.OrZero(m.Duplicate) && strays && !follows && (!version || packet != 1) && mayBeOfAnEarlierLap(ctx):
		// Receipts do not last so long, so a repeat and a new message look the same. It must not count twice.
		if s.rewind(ctx); m.Notice == nil {
			ctx.Report(fmt.Sprintf("the message %.1000q on %q is not delivered, since it may have been delivered before the broker went back", m.Data(), device.OrZero(m.Topic)))
		}
		return false
	case load(ctx, "rewound") != 0:
		stepBack(ctx)
	}
	if load(ctx, "numbered") != 0 {
		s.checkNumber(ctx, m)
	}
	if version {
		ctx.Delete("inherited")
	}
	if version && !device.OrZero(m.Duplicate) { // One that an earlier connection asked for is ahead of the queue.
		ctx.Delete("waited")
		ctx.Store("breaks passed", value.Int(load(ctx, "breaks")))
	}
	if old := load(ctx, receiptKey(packet)); old&waitedBit != 0 {
		ctx.Store(lapped, value.Int(old))
	}
	keepReceipt(ctx, m, waited)
	return true
}

// rewind reports, once, that the broker is sending again what it had when it last saved.
func (s *subscriber) rewind(ctx component.Context) {
	if load(ctx, "rewound") == 0 {
		s.reportStepBack(ctx)
		ctx.Store("rewound", value.Int(1))
	}
}

// reportStepBack gives no count, since the numbers do not tell whether the broker had anything more when it crashed.
func (s *subscriber) reportStepBack(ctx component.Context) {
	ctx.Report(fmt.Sprintf("%s %s, as after a crash: if it held newer messages for the input then, those are lost, as is any new one that equals a message which had waited in its place", s.url, wentBack))
}

// mayBeOfAnEarlierLap reports whether a leap in the numbers may be a step back to a message that has no receipt any more.
// If the broker has been dropping messages just now, a leap is taken for more of that.
func mayBeOfAnEarlierLap(ctx component.Context) bool {
	count := load(ctx, "count")
	return isFirst(ctx) && load(ctx, "inherited") == 0 && count >= packetNumbers-recentPackets && count-load(ctx, "dropped at") > recentPackets
}

// gapAfter counts the numbers between two packets.
func gapAfter(last, packet int) int { return (packet - last - 1 + packetNumbers) % packetNumbers }

const wentBack = "has gone back to an older copy of this input's session"

// checkNumber reports what the broker numbered before m and never sent. The state under "last" has the Packet
// before, and that under "asked" counts the input's own messages that are on their way, or among those dropped.
func (s *subscriber) checkNumber(ctx component.Context, m device.Message) {
	packet, version := *m.Packet, device.OrZero(m.Notice) == versionMessage
	last := lastPacket(ctx)
	gap := gapAfter(last, packet)
	back := gap >= packetNumbers-recentPackets
	asked := int(load(ctx, "asked"))
	if version {
		asked = max(asked-1, 0)
		ctx.Store("asked", value.Int(int64(asked)))
	}
	// The numbers wrap, so a gap gives only the least count.
	lost := max(gap-asked, 1)
	switch {
	case last == 0 || gap == 0:
	case back && device.OrZero(m.Duplicate) && load(ctx, "waited") != 0:
		return // it was sent before those that are known
	case packet == 1 && version:
		s.loseSession(ctx, "no longer has this input's session, as after a restart")
	case load(ctx, "inherited") != 0:
		ctx.Report(fmt.Sprintf("at least %d messages are lost: the Body that this one was recovered from took them, or %s dropped them since", lost, s.url))
		ctx.Delete("asked")
		stepBack(ctx)
	case gap > recentPackets && isFirst(ctx):
		s.reportStepBack(ctx)
		stepBack(ctx)
	default:
		report := fmt.Sprintf("at least %d messages are lost: %s dropped them, as a broker does when its queue for a client is full (in Mosquitto, max_queued_messages)", lost, s.url)
		if isFirst(ctx) { // a step back by nearly a whole lap looks the same
			report += "; or else it has crashed and " + strings.TrimPrefix(wentBack, "has ")
		}
		ctx.Report(report)
		ctx.Store("dropped at", value.Int(load(ctx, "count")))
		ctx.Delete("asked")
		noteBreak(ctx)
	}
	ctx.Store("last", value.Int(int64(packet)))
}

// lastPacket returns the Packet of the message before, or 0 if there is none.
func lastPacket(ctx component.Context) int {
	packet, _ := device.SplitPacket(int(load(ctx, "last")))
	return packet
}
