package mqtt

import (
	"hash/crc32"
	"slices"

	"github.com/hearthnet/bodyline/internal/lang/kinds/device/mqtt/mqttclient"
)

// matches reports whether any of the filters matches a topic, or overlaps another filter.
func matches(filters []string, topic string) bool {
	return slices.ContainsFunc(filters, func(filter string) bool { return mqttclient.Overlap(filter, topic) })
}

func without(filters, others []string) []string {
	return slices.DeleteFunc(slices.Clone(filters), func(filter string) bool { return slices.Contains(others, filter) })
}

// overlap reports whether a topic can match two of the filters.
func overlap(filters []string) bool {
	for i, filter := range filters {
		if matches(filters[:i], filter) {
			return true
		}
	}
	return false
}

// widest leaves out each filter whose messages another one brings anyway.
func widest(filters []string) []string {
	return slices.DeleteFunc(slices.Clone(filters), func(narrow string) bool {
		return slices.ContainsFunc(filters, func(wide string) bool {
			return wide != narrow && !mqttclient.Shared(wide) && mqttclient.Covers(wide, narrow)
		})
	})
}

// leavingBit is added to the identifier of a subscription that an edit has dropped, for as long as it must stay.
const leavingBit = 1

// subscriptionID returns the identifier under which a filter is subscribed. It is even, and never 0.
func subscriptionID(filter string) int {
	return max(int(crc32.ChecksumIEEE([]byte(filter))&mqttclient.MaxSubscriptionID)&^leavingBit, 2)
}

// isCopy reports whether a broker sent a message only for a further filter that it matches. The message
// that counts is the one for the first such filter, so this needs no memory of other messages.
func isCopy(m mqttclient.Received, filters []string) bool {
	if len(m.Subscriptions) == 0 {
		return false
	}
	for _, filter := range filters {
		// The message of a shared subscription may have gone to another client.
		if mqttclient.Overlap(filter, m.Topic) && (!mqttclient.Shared(filter) || isStandIn(filter)) {
			own := subscriptionID(filter)
			return !slices.ContainsFunc(m.Subscriptions, func(id int) bool { return id&^leavingBit == own })
		}
	}
	return false
}

// spared counts the copies of a message that Mosquitto may have numbered and not sent, as it does in MQTT 3.1.1.
func spared(m mqttclient.Received, filters []string) (copies int) {
	if len(filters) > 1 && !m.Retain && len(m.Subscriptions) == 0 {
		for _, filter := range filters {
			if mqttclient.Overlap(filter, m.Topic) {
				copies++
			}
		}
	}
	return max(copies-1, 0)
}
