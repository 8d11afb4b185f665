package allow

import (
	"net/netip"
	"strings"
	"testing"
)

// Nothing here opens a connection.
func TestNetworkRules(t *testing.T) {
	for _, c := range []struct {
		rule, name, addr string
		want             bool
	}{
		{"any", "x", "127.0.0.1:80", true},
		{"any:443", "x", "127.0.0.1:80", false},
		{"public", "a.example", "203.0.113.9:443", true},
		{"public", "a.example", "127.0.0.1:443", false},
		{"public", "a.example", "[::ffff:10.0.0.1]:443", false},
		{"public", "a.example", "169.254.7.7:80", false},
		{"public", "a.example", "100.64.0.1:80", false},
		{"public", "a.example", "0.0.0.0:80", false},
		{"public", "a.example", "[fd00::1]:80", false},
		{"a.example", "A.Example.", "203.0.113.9:443", true},
		{"a.example", "a.example", "192.168.1.1:443", false},
		{"a.example", "b.example", "203.0.113.9:443", false},
		{"hub.local:1883", "hub.local", "192.168.1.4:1883", true},
		{"hub.local:1883", "hub.local", "192.168.1.4:22", false},
		{"192.168.1.0/24:80", "a.example", "192.168.1.4:80", true},
		{"192.168.1.0/24", "x", "192.168.2.4:80", false},
		{"[fe80::1]:80", "x", "[fe80::1%eth0]:80", true},
		{"::1", "x", "[::1]:80", true},
	} {
		addr := netip.MustParseAddrPort(c.addr)
		if err := CheckRule(c.rule); err != nil {
			t.Error(err)
		}
		if a := (Allowance{Network: []string{c.rule}}); a.Reaches(c.name, addr) != c.want {
			t.Errorf("%+v", c)
		}
		if a := (Allowance{Network: []string{RuleFor(c.name, addr)}}); !a.Reaches(c.name, addr) {
			t.Errorf("%v does not cover %+v", a.Network, c)
		}
	}
	for _, wrong := range []string{"", "http://hub", "hub:0", "hub:99999", "10.0.0.0/99", "*"} {
		if CheckRule(wrong) == nil {
			t.Errorf("%q passed for a rule", wrong)
		}
	}
	if rule := RuleFor("any", netip.MustParseAddrPort("10.0.0.1:80")); rule != "10.0.0.1:80" {
		t.Errorf("a machine named any was noted as %s", rule)
	}
}

func TestCommandsMatchByWholeWords(t *testing.T) {
	a := Allowance{Commands: [][]string{{"df", "-h"}, {}}}
	for command, want := range map[string]bool{"df -h": true, "df -h /": true, "df": false, "df -hi": false, "sh": false} {
		if a.Runs(strings.Fields(command)) != want {
			t.Errorf("%s: want %v", command, want)
		}
	}
}
