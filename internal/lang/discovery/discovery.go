// Package discovery reads what devices announce about themselves over MQTT, in Home Assistant's format or in
// Zigbee2MQTT's, and writes the blocks of a program for them. It does no I/O. Announcements come from devices,
// so nothing in them is trusted to be anything but text.
package discovery

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/hearthnet/bodyline/internal/lang/value"
)

// Message is a retained one.
type Message struct {
	Topic   string
	Payload []byte
}

// Device is what is known of one.
type Device struct {
	Name, Model string
	Features    []Feature
	// LeftOut says what it has that no block could be written for, and why.
	LeftOut []string
	// unread has, for each key that was not followed, the entities that have it.
	unread map[string][]string
}

func (d *Device) leaveOut(format string, args ...any) {
	d.LeftOut = append(d.LeftOut, fmt.Sprintf(format, args...))
}

// Feature is one thing that a device reports, or can be told, or both.
type Feature struct {
	Name, Unit string
	Type       *value.Type
	// Setting is set if it configures the device.
	Setting bool
	Reading *Reading
	Command *Command
}

// Reading says where a feature's value comes.
type Reading struct {
	Topic string
	Path  []string
	// Words, for a bool, are what the device says for false and true.
	Words [2]string
	// Number, if it is set, is an expression that works the reading out from value, which is a float.
	Number string
	// SkipsEmpty is set for text that is empty when there is nothing to report.
	SkipsEmpty bool
	// Only, unless it is nil, lists the texts that are this device's.
	Only []string
}

// Command says how a feature is set. The value is the whole payload, unless Path or Around is set.
type Command struct {
	Topic string
	// Path is where it goes in an object, and Around is the text before and after it.
	Path   []string
	Around [2]string
	// Words, for a bool, are the JSON values to send for false and true. A button has only the second.
	Words [2]any
	// Number, if it is set, is an expression over value that is sent in its place.
	Number string
	// TurnsOn adds the state that a JSON light needs in each command.
	Button, Retain, TurnsOn bool
}

// Filters returns the topic filters of the announcements. prefix is Home Assistant's.
func Filters(prefix string) []string {
	return []string{prefix + "/+/+/config", prefix + "/+/+/+/config", "+" + zigbeeList, "+/+" + zigbeeList}
}

// Read returns the devices that messages announce, by name. One that is announced in both formats is taken from Zigbee2MQTT's, which says more.
func Read(prefix string, messages []Message) (devices []Device) {
	described := map[string]bool{}
	for _, m := range messages {
		if base, is := strings.CutSuffix(m.Topic, zigbeeList); is {
			devices = append(devices, readZigbee(base, m.Payload, described)...)
		}
	}
	devices = append(devices, readEntities(prefix, messages, described)...)
	for i := range devices {
		devices[i].dropUnusable()
	}
	slices.SortStableFunc(devices, func(a, b Device) int { return cmp.Compare(a.Name, b.Name) })
	return devices
}

// enumOf returns the type that has these words, or string if an enum cannot.
func enumOf(words []string) *value.Type {
	words = slices.Compact(slices.Sorted(slices.Values(words)))
	if len(words) == 0 || len(words) > maxWords || slices.ContainsFunc(words, isNoMember) {
		return value.StringType
	}
	return value.EnumOf(words...)
}

// isNoMember reports whether an enum would refuse what a word stands for: it is padded, a pattern such as recall_*, or read as JSON.
func isNoMember(word string) bool {
	return word == "" || word != strings.TrimSpace(word) || strings.Contains(word, "*") || strings.ContainsAny(word[:1], `{["`)
}

// maxWords keeps a block readable.
const maxWords = 100
