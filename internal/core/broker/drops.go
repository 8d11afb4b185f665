package broker

import (
	"fmt"

	"github.com/hearthnet/bodyline/internal/core/brokerlink"
)

// A session's drops are gathered into reports. One of commands, which are the messages of an mqtt_out with an expiry,
// quotes each of them. See journal/bugs/recall-harms-other-messages.md.

// Drops of different kinds never share a report, which has only the last cause.
type dropKind uint8

const (
	// inheritedDrop stands for those of an earlier leader, since kinds are not stored.
	inheritedDrop dropKind = iota
	plainDrop
	commandDropped
	// commandUnheard had no subscriber, and commandInDoubt may have arrived.
	commandUnheard
	commandInDoubt
)

const (
	// quotingBytes of quotes end a report at once, since they are stored with the session until then.
	quotingBytes = 2 << 10
	// quotesSince is the first version in which the reports of commands reach the error stream however many there are.
	quotesSince = 7
)

// gathering is what a leader knows of a session's drops that are in no report yet.
type gathering struct {
	kind dropKind
	// quotes lists the commands among them.
	quotes string
}

// drop counts a message that a session has lost or was refused. The cause goes on from "dropped 3 messages".
func (b *Broker) drop(s *session, cause string) {
	b.countDrop(s, plainDrop)
	s.cause = cause
}

// dropItem is drop for a delivery, which may be a command.
func (b *Broker) dropItem(s *session, it *item, kind dropKind, reason string) {
	if it.commanded {
		b.dropCommand(s, b.messageIn(it), kind, "for it", reason)
	} else {
		b.drop(s, "for it, because "+reason)
	}
}

// dropCommand is drop for a message whose value the owner must learn. One without a topic is not known.
func (b *Broker) dropCommand(s *session, message brokerlink.Message, kind dropKind, direction, reason string) {
	if message.Topic == "" {
		b.drop(s, direction+", because "+reason)
		return
	}
	b.countDrop(s, kind)
	g, quote := &s.gathering, fmt.Sprintf("%.100q to %.200q", message.Payload, message.Topic)
	if s.cause = direction + ", the last " + quote + ", because " + reason; g.quotes != "" {
		s.cause += "; before that, " + g.quotes
		g.quotes += ", "
	}
	if g.quotes += quote; len(g.quotes) >= quotingBytes {
		b.report(s)
	}
}

func (b *Broker) countDrop(s *session, kind dropKind) {
	if kind != s.gathering.kind {
		b.report(s)
	}
	if s.unreported == 0 {
		b.wake(s)
	}
	s.dropped, s.unreported, s.gathering.kind = s.dropped+1, s.unreported+1, kind
	b.touch(s)
}

// report tells the owner of a session's drops, in the same step that marks them as told.
func (b *Broker) report(s *session) {
	if s.unreported == 0 {
		return
	}
	if s.gathering.kind != plainDrop && b.facts.View.Version >= quotesSince && !b.facts.ErrorsCrowded {
		b.quoting = append(b.quoting, len(b.reports))
	}
	b.reports = append(b.reports, fmt.Sprintf("%s: dropped %s %s", s.describe(), messages(s.unreported), s.cause))
	s.unreported, s.cause, s.gathering.quotes, s.quietUntil = 0, "", "", b.facts.Now+reportGap
	b.touch(s)
	b.hurry()
}

func messages[N int | uint64](count N) string {
	if count == 1 {
		return "1 message"
	}
	return fmt.Sprintf("%d messages", count)
}

func (s *session) describe() string {
	if s.Port != nil {
		return "component " + s.Client
	}
	return describeClient(&s.Hello)
}

func describeClient(hello *brokerlink.Hello) string {
	if hello.User != Anonymous {
		return fmt.Sprintf("client %.100q of user %q", hello.Client, hello.User)
	}
	return fmt.Sprintf("client %.100q", hello.Client)
}
