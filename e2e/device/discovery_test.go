package device

import (
	"fmt"
	"net/netip"
	"strings"
	"testing"

	"github.com/hearthnet/bodyline"
	. "github.com/hearthnet/bodyline/e2e/harness"
	"github.com/hearthnet/bodyline/internal/lab"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
	"github.com/hearthnet/bodyline/internal/lang/kinds/device/rig"
	"github.com/hearthnet/bodyline/internal/lang/kinds/device/testbroker"
)

// One Body announces a variable. What discover prints for it then sets that variable, as Home Assistant would.
func TestAnAnnouncedVariableIsDiscoveredAndSetAfterItsHostIsLost(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	hosts := OpenBrokerHosts(t, 3)
	const house = "name = \"house\"\nvariable \"away\" {\n start = false\n announce = true\n}\noutput \"out\" { from = away }\n"
	Succeed(t, "deploy", Write(t, "house.hcl", house), "--dir", hosts[0].Dir)
	viewer := ConnectWire(t, hosts[1].Addr, Lasting("viewer"))
	viewer.Subscribe("bodyline/house/away", 1)
	viewer.Expect("bodyline/house/away", "false")
	hosts[0].Kill()
	found := Succeed(t, "discover", "mqtt://"+hosts[2].Addr, "HOUSE", "--own")
	if !strings.Contains(found, `input "house_set_away" { type = bool }`) {
		t.Fatalf("it printed %s", found)
	}
	Succeed(t, "deploy", Write(t, "both.hcl", house+found+"output \"heard\" { from = house_away }"), "--dir", hosts[1].Dir)
	Values(t, hosts[1].Dir, "heard", "false")
	Expect(t, 0, "", "true", "send", "house_set_away", "--dir", hosts[2].Dir)
	viewer.Expect("bodyline/house/away", "true")
	Values(t, hosts[1].Dir, "out", "false", "true")
	Values(t, hosts[1].Dir, "heard", "true")
	Expect(t, 1, "no such device", "", "discover", "mqtt://"+hosts[2].Addr, "shed")
}

func TestAnAnnouncedValueFollowsItsProgramToANewNameAndBroker(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	host, other := OpenBrokerHosts(t, 1)[0], OpenBrokerHosts(t, 1)[0]
	deploy := func(name, announce string, flags ...string) {
		file := Write(t, "house.hcl", fmt.Sprintf("name = %q\nvariable \"target\" {\n start = 20\n announce = %s\n}\n", name, announce))
		Succeed(t, append([]string{"deploy", file, "--dir", host.Dir}, flags...)...)
	}
	deploy("house", "false")
	deploy("house", "true")
	viewer := ConnectWire(t, host.Addr, Lasting("viewer"))
	viewer.Subscribe("bodyline/+/target", 1)
	viewer.Expect("bodyline/house/target", "20")
	Expect(t, 0, "", "22", "send", "target", "--dir", host.Dir)
	viewer.Expect("bodyline/house/target", "22")

	deploy("cottage", "true")
	viewer.Expect("bodyline/house/target", "")
	viewer.Expect("bodyline/cottage/target", "22")
	if found := Succeed(t, "discover", "mqtt://"+host.Addr); strings.Contains(found, "house") || !strings.Contains(found, "cottage_set_target") {
		t.Errorf("it printed %s", found)
	}

	deploy("cottage", fmt.Sprintf(`{ broker = "mqtt://%s" }`, other.Addr), "--discard", "target.announcement")
	viewer = ConnectWire(t, other.Addr, Lasting("viewer"))
	viewer.Subscribe("bodyline/+/target", 1)
	viewer.Expect("bodyline/cottage/target", "22")
	Succeed(t, "discover", "mqtt://"+other.Addr, "cottage")
	// Its entity stays.
	Succeed(t, "deploy", Write(t, "house.hcl", `variable "target" { start = 20 }`), "--discard", "target.announcement", "--dir", host.Dir)
}

func TestDiscoverReachesABrokerAsABlockDoes(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	own := rig.Certify(t, nil, "shed")
	addr, reservation, err := lab.ReserveAddr()
	if err != nil {
		t.Fatal(err)
	}
	defer reservation.Close()
	testbroker.Start(t, fmt.Sprintf("listener %d 127.0.0.1\nsocket_domain ipv4", netip.MustParseAddrPort(addr).Port()),
		fmt.Sprintf("certfile %s\nkeyfile %[1]s\nprotocol websockets", Write(t, "pair.pem", string(own.Public)+string(own.Private))))
	url := "wss://" + addr + "/mqtt"
	broker := fmt.Sprintf("broker = { url = %q, pin = %q }", url, own.Pin)
	d := NewDevice(t, "pi").Found("storage")
	d.Deploy("variable \"away\" {\n start = false\n announce = { " + broker + " }\n}")
	d.Await("it is discovered", func(bodyline.Status) bool {
		return strings.Contains(Attempt(t, "", "discover", url, "--pin", own.Pin).Stdout, broker)
	})
	Expect(t, 1, own.Pin, "", "discover", url)
}
