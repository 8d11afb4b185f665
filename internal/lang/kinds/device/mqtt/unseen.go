package mqtt

import (
	"context"
	"strings"
	"time"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/lang/kinds/device/mqtt/mqttclient"
)

// This file is about losses that no client of a broker can see. mqtt_in reports them as possible.

const (
	mayMissAway     = "it was away from its broker, which need not keep QoS 0 messages"
	mayMissBehind   = "messages came in a burst, during which a broker may drop those with QoS 0"
	mayMissHeldUp   = "it could not save for a while, and dropped any messages with QoS 0 that had waited meanwhile"
	mayMissAny      = "its broker does not tell what it drops or which messages it repeats; Mosquitto does, if the input may read " + versionTopic
	mayMissCrash    = "its broker does not tell when it has crashed; Mosquitto does, if the input may read " + uptimeTopic
	mayMissRestart  = "its broker may have restarted while the input was away; if that was a crash, what it took after it last saved is lost"
	mayMissRetained = "it could not read its broker's retained messages, and tries again each minute"
	mayMissEdit     = "an edit replaced a topic by one that overlaps it, and its broker kept nothing in the moment between the two"
	mayMissRenewal  = "it had to subscribe anew after an upgrade, and its broker kept nothing for that moment"

	// Mosquitto always has a retained message on versionTopic.
	versionTopic = "$SYS/broker/version"
	// A guest that watches the broker connects again after guestRetry.
	guestRetry = time.Minute
	// burstBytes is far less than a connection holds, and a broker drops QoS 0 messages only once that is full.
	burstBytes = 64 << 10
	// burstReports is the least time between two reports of bursts.
	burstReports = time.Minute
)

// numbersDrops reports whether the broker is known to number a message before it drops it. It asks
// as a guest, because the session may have a long queue, and some brokers hang up on the question.
func (s *subscriber) numbersDrops(ctx context.Context, site component.Site) (bool, error) {
	if s.qos == 0 || matches(s.filters, versionTopic) {
		return false, nil
	}
	client, err := s.connect(ctx, site, guest())
	if err != nil {
		return false, err
	}
	defer client.Close()
	return isMosquitto(ctx, client), nil
}

func isMosquitto(ctx context.Context, client *mqttclient.Client) bool {
	return strings.HasPrefix(client.Peek(ctx, versionTopic), "mosquitto ")
}

// gauge notices bursts, behind which a broker drops messages that have no numbers.
type gauge struct {
	since, reported time.Time
	bytes           int
}

// watchForBursts counts a message on its connection's gauge, and reports a burst as a possible loss.
func (l *listening) watchForBursts(g *gauge, m *mqttclient.Message) {
	if g.add(time.Now(), m) {
		go func() { _ = l.marks.MayHaveMissed(l.ctx, mayMissBehind) }() // It fails only if the run is over.
	}
}

// add counts a message, and reports whether it completes a burst that is news. Any message takes
// room in the connection, and one without a number counts a KiB more.
func (g *gauge) add(now time.Time, m *mqttclient.Message) bool {
	if now.Sub(g.since) > lull {
		g.since, g.bytes = now, 0
	}
	if g.bytes += len(m.Payload); m.QoS == 0 {
		g.bytes += 1 << 10
	}
	if g.bytes < burstBytes || now.Sub(g.reported) < burstReports {
		return false
	}
	g.reported = now
	return true
}
