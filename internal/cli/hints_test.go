package cli

import (
	"runtime/debug"
	"strings"
	"testing"
	"text/tabwriter"

	"github.com/hearthnet/bodyline/api"
)

func TestAHintNamesTheProgramAsItWasStarted(t *testing.T) {
	t.Chdir("../..")
	const module, temporary = "github.com/hearthnet/bodyline", "/tmp/go-build1/b001/exe/bodyline"
	for _, c := range []struct{ binary, pkg, want string }{
		{temporary, module + "/cmd/bodyline", "go run ./cmd/bodyline"},
		{temporary, module + "/not/here", temporary},
		{temporary, "command-line-arguments", temporary},
		{"bodyline", module + "/cmd/bodyline", "bodyline"},
	} {
		if got := commandFor(c.binary, &debug.BuildInfo{Path: c.pkg, Main: debug.Module{Path: module}}); got != c.want {
			t.Errorf("%s from %s is named %q, not %q", c.binary, c.pkg, got, c.want)
		}
	}
}

func TestStatusNamesTheAddressWhereDevicesDependOnOneHost(t *testing.T) {
	for _, c := range []struct {
		stops   api.Stops
		address *api.Address
		want    bool
	}{
		{api.Stops{MQTT: true}, nil, true},
		{api.Stops{MQTT: true}, &api.Address{Name: "bodyline.local"}, false},
		{api.Stops{Majority: true}, nil, false},
	} {
		var text strings.Builder
		p := &page{tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)}
		showStops(p, &api.Status{Address: c.address, Members: []api.MemberStatus{{Name: "pi", Stops: &c.stops}}})
		if err := p.Flush(); err != nil || strings.Contains(text.String(), "bodyline set address") != c.want {
			t.Errorf("with %+v and the address %v (%v):\n%s", c.stops, c.address, err, &text)
		}
	}
}
