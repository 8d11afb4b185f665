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
		if a := (Allowance{Network: []string{c.rule}}); a.Reaches(c.name, addr, nil) != c.want {
			t.Errorf("%+v", c)
		}
		if a := (Allowance{Network: []string{RuleFor(c.name, addr, nil)}}); !a.Reaches(c.name, addr, nil) {
			t.Errorf("%v does not cover %+v", a.Network, c)
		}
	}
	for _, wrong := range []string{"", "http://hub", "hub:0", "hub:99999", "10.0.0.0/99", "*"} {
		if CheckRule(wrong) == nil {
			t.Errorf("%q passed for a rule", wrong)
		}
	}
	if rule := RuleFor("any", netip.MustParseAddrPort("10.0.0.1:80"), nil); rule != "10.0.0.1:80" {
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

func TestPublicLeavesOutTheMachinesOwnNetworks(t *testing.T) {
	near := Near{netip.MustParsePrefix("2001:db8:1::5/128"), netip.MustParsePrefix("203.0.113.5/28")}
	a := Allowance{Network: []string{Public, "tenant.example.org"}}
	for address, want := range map[string]bool{
		"[2001:db8:1::5]:80": false, "[2001:db8:1::9]:80": false, "203.0.113.5:80": false, "[::ffff:203.0.113.9]:80": false,
		"[2001:db8:2::5]:80": true, "203.0.113.99:80": true,
	} {
		addr := netip.MustParseAddrPort(address)
		if a.Reaches("tenant.example.org", addr, near) != want {
			t.Errorf("%s is reached: %v", address, !want)
		}
		if noted := (Allowance{Network: []string{RuleFor("nas.example.org", addr, near)}}); !noted.Reaches("nas.example.org", addr, near) {
			t.Errorf("the rule noted for %s does not reach it", address)
		}
	}
}

func TestAMembersAddressAllowsNothingElse(t *testing.T) {
	var a Allowance
	a.NoteMembers("192.168.1.5:7", "pi.local:7", "any:22", "any", "10.0.0.0/8:22", "10.0.0.1", "tenant.example.com:22")
	for target, want := range map[[2]string]bool{
		{"", "192.168.1.5:7"}:                 true,
		{"pi.local", "192.168.1.6:7"}:         true,
		{"", "203.0.113.9:7"}:                 true,
		{"", "192.168.1.5:22"}:                false,
		{"", "10.0.0.1:22"}:                   false,
		{"tenant.example.com", "10.0.0.1:22"}: false,
	} {
		addr := netip.MustParseAddrPort(target[1])
		if a.Dials(target[0], addr, nil) != want || a.Reaches(target[0], addr, nil) {
			t.Errorf("%v: a member's dial should be allowed: %v, and a program's never", target, want)
		}
	}
}
