package story

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	. "github.com/hearthnet/bodyline/e2e/harness"
)

func TestTheFirstAutomationWorksAsTheManualHasIt(t *testing.T) {
	t.Parallel()
	page := Read(t, "../../docs/first-automation.md")
	blocks := regexp.MustCompile("(?s)```hcl\n(.*?)```").FindAllStringSubmatch(page, -1)
	program, cases, devices, tiles := blocks[0][1], blocks[1][1], blocks[2][1], blocks[3][1]
	saved := func() string {
		path := Write(t, "door.hcl", program)
		Must(t, os.WriteFile(filepath.Join(filepath.Dir(path), "door.test.hcl"), []byte(cases), 0o600))
		return path
	}
	tested := func() string {
		Succeed(t, "test", saved())
		return Write(t, "door.hcl", strings.Replace(program, `"30s"`, `"1s"`, 1))
	}
	hosts := BrokerHosts(t, 3)
	Succeed(t, "deploy", tested(), "--dir", hosts[0].Dir)

	program = regexp.MustCompile(`(?s)input "door" \{.*?\n\}\n`).ReplaceAllLiteralString(program, devices) + tiles
	Expect(t, 2, "write payload =", "", "test", saved())
	cases = strings.Replace(cases, `send "door" { value = "open" }`, regexp.MustCompile("`(send \"door\".*?)`").FindStringSubmatch(page)[1], 1)
	Succeed(t, "deploy", tested(), "--dir", hosts[0].Dir)
	Expect(t, 0, "Saved", "key\n", "mqtt", "user", "home", "--dir", hosts[0].Dir)

	lost, other := AwaitWhole(t, hosts), hosts[0]
	if other == lost {
		other = hosts[1]
	}
	app := ConnectWire(t, other.Addr, As("home", "key", "app"))
	app.Subscribe("home/notices", 1)
	ConnectWire(t, lost.Addr, As("home", "key", "zigbee2mqtt")).Publish("zigbee2mqtt/front_door", `{"battery":97,"contact":false}`, false)
	lost.Kill()
	app.Expect("home/notices", "The door is still open.")
	app.ExpectNoMore()

	Eventually(t, "the opening in the history", func() bool {
		return strings.Contains(Succeed(t, "query", "openings", "--since", "1h", "--dir", other.Dir), `"open"`)
	})
	Expect(t, 0, "only numbers and bools", "", "query", "openings", "--step", "1h", "--dir", other.Dir)
	Succeed(t, "page", "--for", "tablet", "--dir", other.Dir)
}
