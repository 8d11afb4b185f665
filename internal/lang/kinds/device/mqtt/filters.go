package mqtt

import (
	"hash/crc32"
	"slices"

	"github.com/hearthnet/bodyline/internal/lang/kinds/device/mqtt/mqttclient"
	"github.com/hearthnet/bodyline/internal/lang/mqtttopic"
)

// matches reports whether any of the filters matches a topic, or overlaps another filter.
func matches(filters []string, topic string) bool {
	return slices.ContainsFunc(filters, func(filter string) bool { return mqtttopic.Overlap(filter, topic) })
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
			return wide != narrow && !mqtttopic.Shared(wide) && mqtttopic.Covers(wide, narrow)
		})
	})
}

// subscriptionID returns the identifier under which a filter is subscribed.
func subscriptionID(filter string) int {
	return max(int(crc32.ChecksumIEEE([]byte(filter))&mqttclient.MaxSubscriptionID), 1)
}

func countMatches(filters []string, topic string) (count int) {
	for _, filter := range filters {
		if mqtttopic.Overlap(filter, topic) {
			count++
		}
	}
	return count
}
