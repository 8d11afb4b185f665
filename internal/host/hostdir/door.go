package hostdir

import (
	"fmt"
	"net"
	"slices"
	"strings"

	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/core/view"
)

// Door is a port at which a host serves one Body's MQTT broker. A device names no Body, so each needs its own.
type Door struct {
	// Body is a name, or the start of an identity. It may be empty on a host that has only one.
	Body      string `json:"body,omitempty"`
	Addr      string `json:"addr"`
	TLS       bool   `json:"tls,omitempty"`
	WebSocket bool   `json:"websocket,omitempty"`
	// Pinned is the identity that Body first led to, so that no later or renamed Body gets the door's devices.
	Pinned string `json:"pinned,omitempty"`
}

var schemes = map[string]Door{"mqtt": {}, "mqtts": {TLS: true}, "ws": {WebSocket: true}, "wss": {TLS: true, WebSocket: true}}

// ParseDoor reads [BODY=][SCHEME://]HOST:PORT.
func ParseDoor(text string) (Door, error) {
	body, addr, named := strings.Cut(text, "=")
	if !named {
		body, addr = "", text
	}
	scheme, rest, hasScheme := strings.Cut(addr, "://")
	if !hasScheme {
		scheme, rest = "mqtt", addr
	}
	door, known := schemes[scheme]
	if _, port, err := net.SplitHostPort(rest); !known || err != nil || !isPort(port) {
		return Door{}, fmt.Errorf("give host:port, such as :1883, with mqtts://, ws:// or wss:// before it if you like, or only %q", None)
	}
	door.Body, door.Addr = body, rest
	return door, nil
}

// Asked returns the door as it was given.
func (d Door) Asked() Door {
	d.Pinned = ""
	return d
}

// Follow moves a pin that a recovery under format 4 left on the lost Body, unless it could mean a drill.
func (d Door) Follow(views []*view.View) Door {
	if slices.ContainsFunc(views, func(v *view.View) bool { return v.Body.String() == d.Pinned }) {
		return d
	}
	heirs := slices.DeleteFunc(slices.Clone(views), func(v *view.View) bool {
		return !slices.ContainsFunc(v.Ancestry(), func(id ident.Body) bool { return id.String() == d.Pinned })
	})
	if len(heirs) == 1 {
		d.Pinned = heirs[0].Body.String()
	}
	return d
}
