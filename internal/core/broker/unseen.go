package broker

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/hearthnet/bodyline/internal/core/brokerlink"
)

// Nobody can count the messages that a host had not passed on, or that were on their way to it.
// See journal/bugs/broker-qos0-losses-unreported.md.

const (
	mayMissWithHost = "a host that served MQTT stopped or was lost, when messages that nobody had acknowledged may have been there or on their way"
	mayMissInMove   = "the Body's address moved, when messages at QoS 0 may have been on their way to its last host"
)

// mayHaveMissed lists a possible loss, which unlike a report raises no trouble.
func (b *Broker) mayHaveMissed(cause string) {
	if !slices.Contains(b.missed, cause) {
		b.missed = append(b.missed, cause)
	}
}

// reportPossible tells the owner of a loss that nobody can show, or rule out.
func (b *Broker) reportPossible(report string) {
	b.unsure = append(b.unsure, len(b.reports))
	b.reports = append(b.reports, report)
}

func nameSome(clients []string) string {
	const named = 5
	if others := len(clients) - named; others > 0 {
		clients = append(clients[:named], fmt.Sprintf("and %d more", others))
	}
	return strings.Join(clients, ", ")
}

// reportLost tells the owner of a listener that is given up with its connections.
func (b *Broker) reportLost(l *listener) {
	if b.mayHaveMissed(mayMissWithHost); l.left || len(l.sessions) == 0 {
		return
	}
	var clients []string
	for _, conn := range slices.Sorted(maps.Keys(l.sessions)) {
		clients = append(clients, l.sessions[conn].describe())
	}
	b.reportPossible("a host was lost with the connections of " + nameSome(clients) + "; messages at QoS 0 that it still held from or for them are lost")
}

// noteMovedAway follows the end of a connection by a move of the Body's address.
func (b *Broker) noteMovedAway(s *session) {
	b.mayHaveMissed(mayMissInMove)
	if l := s.listener; s.Former != nil || b.isCutOff(s) {
		l.bereft, l.bereftAt = append(l.bereft, s.describe()), b.facts.Now
	}
}

// reportMoves names the clients that a host lost while it was out of reach. It first gives the host time to say that it is only stopping.
func (b *Broker) reportMoves() {
	for _, l := range b.listeners {
		if len(l.bereft) == 0 || b.facts.Now < l.bereftAt+brokerlink.ShakyTime {
			continue
		}
		if !l.left {
			b.reportPossible("a host was out of reach, and lost the Body's address with the connections of " + nameSome(l.bereft) + "; messages at QoS 0 that they sent meanwhile are lost")
			b.hurry()
		}
		l.bereft = nil
	}
}
