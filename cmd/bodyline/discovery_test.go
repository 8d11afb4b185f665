package main

import (
	"strings"
	"testing"
)

// One Body announces a variable. What discover prints for it then sets that variable, as Home Assistant would.
func TestAnAnnouncedVariableIsDiscoveredAndSetAfterItsHostIsLost(t *testing.T) {
	t.Parallel()
	hosts := openBrokerHosts(t, 3)
	const house = "name = \"house\"\nvariable \"away\" {\n start = false\n announce = true\n}\noutput \"out\" { from = away }\n"
	succeed(t, "deploy", write(t, "house.hcl", house), "--dir", hosts[0].dir)
	viewer := connectWire(t, hosts[1].addr, lasting("viewer"))
	viewer.subscribe("bodyline/house/away", 1)
	viewer.expect("bodyline/house/away", "false")
	hosts[0].kill()
	found := succeed(t, "discover", "mqtt://"+hosts[2].addr, "HOUSE", "--own")
	if !strings.Contains(found, `input "house_set_away" { type = bool }`) {
		t.Fatalf("it printed %s", found)
	}
	succeed(t, "deploy", write(t, "both.hcl", house+found+"output \"heard\" { from = house_away }"), "--dir", hosts[1].dir)
	values(t, hosts[1].dir, "heard", "false")
	expect(t, 0, "", "true", "send", "house_set_away", "--dir", hosts[2].dir)
	viewer.expect("bodyline/house/away", "true")
	values(t, hosts[1].dir, "out", "false", "true")
	values(t, hosts[1].dir, "heard", "true")
	expect(t, 1, "no such device", "", "discover", "mqtt://"+hosts[2].addr, "shed")
}
