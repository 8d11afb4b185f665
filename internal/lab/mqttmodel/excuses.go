package mqttmodel

import (
	"regexp"
	"strings"
)

// Excuses reports whether faults may cause a report of the broker's.
func Excuses(report string) bool { return excused.MatchString(report) }

// excused quotes, before each pattern, the words of docs/promises.md that allow it.
var excused = regexp.MustCompile(strings.Join([]string{
	// The Body drops MQTT messages "whose session was clean or has been forgotten".
	`^client "(lamp|plug|visitor\d+)": dropped .* for it, because (it had not confirmed them|its session ended before|` +
		`it did not subscribe to them again|it stayed away for over a minute)`,
	// "A message that was sent just before its subscriber's host failed, at QoS 0 or to a clean session, may or may not have arrived."
	`: may have missed (\d+|its last) messages? at QoS 0`,
	// "Any other value is refused, lost or unknown": a host that was lost or out of reach had yet to save these.
	`^a host was lost with the connections of `,
	`from it, because a host that was out of reach held them`,
	// A side without a majority "refuses new values", and so the connections that waited there until they were old.
	`^client "(lamp|plug|leaver\d+|visitor\d+)": dropped a connection, and any messages that came with it, because a host held it`,
	// A device that "sends an equal message under the same identifier looks like a client that repeats it".
	// Like some real clients, the devices do not mark their repeats.
	`^client "device\d+": .* though it was not marked as a repeat`,
}, "|"))
