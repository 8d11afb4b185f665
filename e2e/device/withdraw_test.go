package device

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"testing"

	. "github.com/hearthnet/bodyline/e2e/harness"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
	"github.com/hearthnet/bodyline/internal/lang/kinds/device/testbroker"
)

// See journal/bugs/announced-value-absent-after-rename.md.

func announcedVariable(name, announce string, lines ...string) string {
	return fmt.Sprintf("variable %q {\nstart = 20\nannounce = %s\n%s\n}\n", name, announce, strings.Join(lines, "\n"))
}

const unannounced = `variable "target" { start = 20 }`

var stateTopic = regexp.MustCompile(`"bodyline/home/(\w+)"`)

// awaitEntities waits until a broker has just these.
func awaitEntities(t *testing.T, url string, names ...string) {
	t.Helper()
	Eventually(t, fmt.Sprint("the entities ", names), func() bool {
		var found []string
		for _, match := range stateTopic.FindAllStringSubmatch(Attempt(t, "", "discover", url).Stdout, -1) {
			found = append(found, match[1])
		}
		slices.Sort(found)
		return slices.Equal(found, names)
	})
}

func expectQuestion(t *testing.T, dir, program, saying string) {
	t.Helper()
	Expect(t, 1, saying, "", "deploy", Write(t, "house.hcl", program), "--dir", dir)
}

func TestADeployAsksBeforeItLeavesAnEntityBehind(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	host := OpenBrokerHosts(t, 1)[0]
	url := "mqtt://" + host.Addr
	Redeploy(t, host.Dir, announcedVariable("target", "true"))
	awaitEntities(t, url, "target")
	expectQuestion(t, host.Dir, unannounced, "deploy once with announce = false")
	expectQuestion(t, host.Dir, announcedVariable("target", `{ broker = "mqtt://127.0.0.1:1" }`), "would stay at the Body's broker")
	Issue(t, host.Dir, "owner").Expect("POST /v1/deploy", fmt.Sprintf(`{"source":%q}`, unannounced), 409, "target.announcement")

	Redeploy(t, host.Dir, announcedVariable("target", "false"))
	Expect(t, 0, "saved", "22", "send", "target", "--dir", host.Dir)
	awaitEntities(t, url)
	viewer := ConnectWire(t, host.Addr, Lasting("viewer"))
	viewer.Subscribe("bodyline/#", 1)
	Redeploy(t, host.Dir, announcedVariable("target", "true"))
	viewer.Expect("bodyline/home/target", "22")

	Redeploy(t, host.Dir, announcedVariable("target", "false"))
	Redeploy(t, host.Dir, unannounced)
	viewer.Expect("bodyline/home/target", "")
	awaitEntities(t, url)
}

func TestAnEntityIsWithdrawnFromAnOutsideBrokerThatWasAway(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	broker := testbroker.Start(t, "persistence true", "persistence_location "+t.TempDir()+"/")
	dir, _ := Alone(t)
	at := func(more string) string {
		return fmt.Sprintf("input \"in\" { type = int }\noutput \"level\" {\nfrom = in\nannounce = { broker = %q%s }\n}", broker.URL, more)
	}
	own := "input \"in\" { type = int }\noutput \"level\" {\nfrom = in\nannounce = true\n}"
	Redeploy(t, dir, at(""))
	awaitEntities(t, broker.URL, "level")
	expectQuestion(t, dir, own, "withdrawn = true")
	broker.Stop()
	Succeed(t, "deploy", Write(t, "house.hcl", at(", withdrawn = true")), "--dir", dir)
	expectQuestion(t, dir, own, "deploy once its broker has taken its messages")
	broker.Restart()
	Eventually(t, "a deploy that leaves no entity", func() bool {
		return !strings.Contains(Succeed(t, "deploy", Write(t, "house.hcl", own), "--dry-run", "--dir", dir), "entity")
	})
	awaitEntities(t, broker.URL)
}

func TestARenamedBlockTakesItsEntityAlong(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	host := OpenBrokerHosts(t, 1)[0]
	url := "mqtt://" + host.Addr
	Redeploy(t, host.Dir, announcedVariable("a", "true"))
	awaitEntities(t, url, "a")
	Redeploy(t, host.Dir, announcedVariable("b", "true", `renamed_from = "a"`))
	awaitEntities(t, url, "b")

	// Another block takes the old name in the same deploy, and must keep its entity.
	both := announcedVariable("c", "true", `renamed_from = "b"`) + announcedVariable("b", "true")
	expectQuestion(t, host.Dir, both, "take that name in a later deploy")
	viewer := ConnectWire(t, host.Addr, Lasting("viewer"))
	viewer.Subscribe("bodyline/home/b", 1)
	viewer.Expect("bodyline/home/b", "20")
	Succeed(t, "deploy", Write(t, "house.hcl", both), "--discard", "b.announcement", "--dir", host.Dir)
	awaitEntities(t, url, "b", "c")
	viewer.Expect("bodyline/home/b", "20")
	viewer.ExpectNoMore()
}

func TestABlockThatIsNotAnnouncedNeedsNoBroker(t *testing.T) {
	t.Parallel()
	pi := NewDevice(t, "pi").Found("storage")
	pi.Deploy("name = \"a+b\"\n" + announcedVariable("target", "false"))
	pi.Send("target", "22")
	if s := pi.Await("a settled Body", Settled); len(s.Troubles) > 0 {
		t.Errorf("its troubles are %+v", s.Troubles)
	}
	pi.Deploy(unannounced)
}

func TestWithdrawingAVariableFromAnOutsideBrokerAsksNothing(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	broker := testbroker.Start(t)
	pi := NewDevice(t, "pi").Found("storage")
	deploy := func(program string) { Succeed(t, "deploy", Write(t, "house.hcl", program), "--dir", pi.Dir) }
	deploy(announcedVariable("target", fmt.Sprintf("{ broker = %q }", broker.URL)))
	Eventually(t, "a setting from the broker", func() bool {
		broker.Publish("bodyline/home/target/set", "22", false)
		return pi.Traffic().Components["target.set"].Out > 0
	})
	deploy(announcedVariable("target", fmt.Sprintf("{ broker = %q, withdrawn = true }", broker.URL)))
	awaitEntities(t, broker.URL)
	deploy(unannounced)
}
