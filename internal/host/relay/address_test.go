package relay

import (
	"net"
	"slices"
	"strings"
	"testing"

	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/core/view"
)

var someKey = "/" + ident.Sum(nil).String()

func TestParseRefusesWhatNoHostCouldDial(t *testing.T) {
	for _, text := range []string{
		"relay.example:7448", "relay.example" + someKey, "relay.example:0" + someKey, "0.0.0.0:1" + someKey, ":1" + someKey, "a@b:1" + someKey,
		"a\x1b[0m:1" + someKey, "a:1" + someKey[:20], "a:1" + someKey + ",b:1" + someKey + ",c:1" + someKey,
	} {
		if relays, err := Parse(text); err == nil {
			t.Errorf("%q passes for %v", text, relays)
		}
	}
}

func FuzzParse(f *testing.F) {
	f.Add("relay.example:7448" + someKey + ", [2001:db8::1]:443" + someKey + "\r\n")
	f.Fuzz(func(t *testing.T, text string) {
		relays, err := Parse(text)
		if err != nil {
			return
		}
		if again, err := Parse(Format(relays)); err != nil || !slices.Equal(again, relays) {
			t.Fatalf("%v comes back as %v: %v", relays, again, err)
		}
		for i, addr := range Addrs(&view.View{Settings: view.Settings{Relays: text}}, ident.Key{}) {
			place, serverName := Route(addr)
			if _, _, err := net.SplitHostPort(place); err != nil || place != relays[i].Addr || !IsName(strings.TrimSuffix(serverName, ".invalid")) {
				t.Fatalf("%q leads to %q at %q", addr, serverName, place)
			}
		}
	})
}
