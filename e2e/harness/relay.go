package harness

import (
	"encoding/json"
	"slices"

	"github.com/hearthnet/bodyline"
)

// RelayOn runs a relay, and returns what it printed.
func RelayOn(d *Device, flags ...string) (said struct{ Relay, Listen, Metrics string }) {
	d.Host = Start(d.T, append([]string{"relay", "--dir", d.Dir, "--listen", d.Listen, "--json"}, flags...)...)
	Must(d.T, json.Unmarshal([]byte(d.Host.Line()), &said))
	return said
}

func (d *Device) AwaitRelays(flags ...string) (found []bodyline.RelayStatus) {
	d.T.Helper()
	Eventually(d.T, "every relay up", func() bool {
		found = Fetch[bodyline.Relays](d.T, append([]string{"set", "relay", "--dir", d.Dir}, flags...)...).Relays
		return len(found) > 0 && !slices.ContainsFunc(found, func(r bodyline.RelayStatus) bool { return !r.Up })
	})
	return found
}
