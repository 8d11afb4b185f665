package broker

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"net/netip"
	"os/exec"
	"testing"

	. "github.com/hearthnet/bodyline/e2e/harness"
	"github.com/hearthnet/bodyline/internal/lab"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

func TestMQTTJSWorksThroughTheLossOfEachHost(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	if exec.Command("node", "-e", `require("mqtt")`).Run() != nil {
		t.Skip("MQTT.js is not installed: npm install mqtt, and set NODE_PATH")
	}
	hosts, ports := BrokerHosts(t, 3), map[string][]uint16{}
	Expect(t, 0, "Saved", "key\n", "mqtt", "user", "owner", "--dir", hosts[0].Dir)
	for _, h := range hosts {
		var flags []string
		for _, scheme := range schemes {
			addr, reservation, err := lab.ReserveAddr()
			Must(t, err)
			t.Cleanup(func() { reservation.Close() })
			flags, ports[scheme] = append(flags, "--mqtt", scheme+"://"+addr), append(ports[scheme], netip.MustParseAddrPort(addr).Port())
		}
		h.Stop()
		h.ServeDoors(t, flags...)
		AwaitWhole(t, hosts)
	}
	ctx, cancel := context.WithTimeout(t.Context(), 2*Patience)
	defer cancel()
	settings, err := json.Marshal(map[string]any{"ca": Succeed(t, "mqtt", "certificate", "--dir", hosts[0].Dir), "ports": ports})
	Must(t, err)
	node := exec.CommandContext(ctx, "node", "../testdata/mqttjs.cjs", string(settings))
	var complaints bytes.Buffer
	node.Stderr = &complaints
	questions, err := node.StdinPipe()
	Must(t, err)
	output, err := node.StdoutPipe()
	Must(t, err)
	Must(t, node.Start())
	answers := bufio.NewScanner(output)
	hear := func(want string) {
		t.Helper()
		if !answers.Scan() || answers.Text() != want {
			t.Fatalf("the script never said %q: %v\n%s", want, node.Wait(), &complaints)
		}
	}
	for _, lost := range hosts { // The clients try the hosts in this order too.
		fmt.Fprintln(questions)
		hear("flowing")
		lost.Kill()
		fmt.Fprintln(questions)
		hear("flowing")
		lost.ServeDoors(t)
		AwaitWhole(t, hosts)
	}
	questions.Close()
	hear("complete")
	Must(t, node.Wait())
}
