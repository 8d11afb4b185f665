package mqtt

import (
	"slices"

	"github.com/hearthnet/bodyline/internal/lang/mqtttopic"
)

// matches reports whether any of the filters matches a topic, or overlaps another filter.
func matches(filters []string, topic string) bool {
	return slices.ContainsFunc(filters, func(filter string) bool { return mqtttopic.Overlap(filter, topic) })
}

func without(filters, others []string) []string {
	return slices.DeleteFunc(slices.Clone(filters), func(filter string) bool { return slices.Contains(others, filter) })
}

// overlap returns two of the filters that one topic can match.
func overlap(filters []string) (a, b string, found bool) {
	for i, later := range filters {
		for _, earlier := range filters[:i] {
			if mqtttopic.Overlap(earlier, later) {
				return earlier, later, true
			}
		}
	}
	return "", "", false
}

// replacedBy returns those of an input's earlier filters that are not among its present ones, and overlap them.
func replacedBy(present, earlier []string) []string {
	return slices.DeleteFunc(without(earlier, present), func(filter string) bool { return !matches(present, filter) })
}

// widest leaves out each filter whose messages another one brings anyway.
func widest(filters []string) []string {
	return slices.DeleteFunc(slices.Clone(filters), func(narrow string) bool {
		return slices.ContainsFunc(filters, func(wide string) bool {
			return wide != narrow && !mqtttopic.Shared(wide) && mqtttopic.Covers(wide, narrow)
		})
	})
}

func countMatches(filters []string, topic string) (count int) {
	for _, filter := range filters {
		if mqtttopic.Overlap(filter, topic) {
			count++
		}
	}
	return count
}
