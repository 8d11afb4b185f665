package listener

import (
	"strings"

	"github.com/mochi-mqtt/server/v2/packets"
)

// maxOwnAliases bounds the topics that the broker abbreviates for one client, and maxAliasedBytes the length of each.
const maxOwnAliases, maxAliasedBytes = 64, 256

// aliasBytes is what an alias adds to a packet, at most.
const aliasBytes = 5

// ownAliases are those that the broker has given a client. Once all are taken, the oldest goes to the next topic.
type ownAliases struct {
	most    int
	topics  []string
	numbers map[string]uint16
	next    int
}

// abbreviate gives a delivery an alias, and takes its topic out if the client knows that already. The packet must
// then be sent. Retained messages come once each, and would only push the busy topics out.
func (a *ownAliases) abbreviate(pk *packets.Packet) {
	number := a.numbers[pk.TopicName]
	switch size := len(pk.TopicName); {
	case number != 0:
		pk.TopicName = ""
	case a.most == 0 || pk.FixedHeader.Retain || size <= aliasBytes || size > maxAliasedBytes:
		return
	default:
		if a.topics == nil {
			a.topics, a.numbers = make([]string, a.most), map[string]uint16{}
		}
		delete(a.numbers, a.topics[a.next])
		topic := strings.Clone(pk.TopicName)
		number = uint16(a.next + 1)
		a.topics[a.next], a.numbers[topic], a.next = topic, number, (a.next+1)%a.most
	}
	pk.Properties.TopicAlias, pk.Properties.TopicAliasFlag = number, true
}
