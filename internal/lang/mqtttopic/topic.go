// Package mqtttopic checks and compares MQTT topics and filters, for the client and for the broker.
package mqtttopic

import (
	"strings"
	"unicode"
	"unicode/utf8"
)

const (
	maxTopicBytes = 1<<16 - 1
	// maxLevels is Mosquitto's limit.
	maxLevels = 200
)

// wellFormed refuses what makes a broker hang up (MQTT 3.1.1, section 1.5.3).
func wellFormed(topic string, wild bool) bool {
	levels := 1
	for _, r := range topic {
		if r == '/' {
			levels++
		} else if !wild && (r == '+' || r == '#') || unicode.IsControl(r) || r > unicode.MaxLatin1 && unicode.Is(unicode.Noncharacter_Code_Point, r) {
			return false
		}
	}
	return topic != "" && len(topic) <= maxTopicBytes && levels <= maxLevels && utf8.ValidString(topic)
}

// ValidTopic reports whether one can publish to topic.
func ValidTopic(topic string) bool { return wellFormed(topic, false) }

// ValidFilter reports whether one can subscribe to filter.
func ValidFilter(filter string) bool {
	levels := strings.Split(filter, "/")
	for i, level := range levels {
		if strings.ContainsAny(level, "+#") && level != "+" && (level != "#" || i < len(levels)-1) {
			return false
		}
	}
	return wellFormed(filter, true)
}

// Overlap reports whether some topic matches both a and b, each a filter or a topic.
func Overlap(a, b string) bool {
	if a, b = Unshared(a), Unshared(b); strings.HasPrefix(a, "$") != strings.HasPrefix(b, "$") {
		return false // a wildcard does not stand for a first level such as $SYS
	}
	for {
		levelA, restA, moreA := strings.Cut(a, "/")
		levelB, restB, moreB := strings.Cut(b, "/")
		switch {
		case levelA == "#" || levelB == "#":
			return true
		case levelA != levelB && levelA != "+" && levelB != "+":
			return false
		case !moreA || !moreB:
			return moreA == moreB || restA == "#" || restB == "#"
		}
		a, b = restA, restB
	}
}

// Covers reports whether filter a matches every topic that filter b matches.
func Covers(a, b string) bool {
	if !Overlap(a, b) {
		return false
	}
	wide, narrow := strings.Split(Unshared(a), "/"), strings.Split(Unshared(b), "/")
	for i, level := range narrow {
		switch {
		case i < len(wide) && wide[i] == "#":
			return true
		case level == "#" || level == "+" && wide[i] != "+":
			return false
		}
	}
	return true
}

// Join returns the narrowest filter that covers both a and b, which overlap and are not shared.
func Join(a, b string) string {
	levelA, restA, moreA := strings.Cut(a, "/")
	levelB, restB, moreB := strings.Cut(b, "/")
	switch {
	case levelA == "#" || levelB == "#":
		return "#"
	case levelA != levelB:
		levelA = "+"
	}
	switch {
	case moreA && moreB:
		return levelA + "/" + Join(restA, restB)
	case moreA || moreB:
		return levelA + "/#"
	}
	return levelA
}

// Shared reports whether a filter names a group of clients, of which only one gets each message.
func Shared(filter string) bool { return Unshared(filter) != filter }

// Unshared takes off the prefix of a shared subscription, which its messages do not have.
func Unshared(filter string) string {
	if rest, ok := strings.CutPrefix(filter, "$share/"); ok {
		_, filter, _ = strings.Cut(rest, "/")
	}
	return strings.TrimPrefix(filter, "$queue/")
}
