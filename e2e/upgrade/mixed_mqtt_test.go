package upgrade

import (
	"flag"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/hearthnet/bodyline"
	"github.com/hearthnet/bodyline/api"
	. "github.com/hearthnet/bodyline/e2e/harness"
	"github.com/hearthnet/bodyline/internal/core/version"
	"github.com/hearthnet/bodyline/internal/lang/kinds/device/testbroker"
)

// Run them as: go test ./e2e/upgrade -run AmidAnUpgrade -oldest BINARY
var oldest = flag.String("oldest", "", "run Bodies that have a host of this binary of 3b4e5495")

// halfUpgraded returns a Body at version 5. Its holder runs this build, and the other host does once it is upgraded.
func halfUpgraded(t *testing.T) (pi *BrokerHost, laptop *Device, upgrade func()) {
	if *oldest == "" {
		t.Skip("only with -oldest")
	}
	t.Parallel()
	pi, laptop = NewBrokerHost(t, "pi"), NewDevice(t, "laptop")
	present, _ := Launchers.Load(pi.Dir)
	Launchers.Store(pi.Dir, []string{*oldest})
	Launchers.Store(laptop.Dir, []string{*oldest})
	laptop.Join(pi.Found("storage,net"), "display")
	pi.AwaitUp("laptop")
	pi.Stop()
	Launchers.Store(pi.Dir, present)
	pi.Serve(t)
	pi.AwaitUp("laptop")
	return pi, laptop, func() {
		laptop.Host.Stop()
		Launchers.Store(laptop.Dir, present)
		laptop.Run().Await("the newest version", func(s bodyline.Status) bool { return s.Version == version.Newest })
	}
}

// See journal/bugs/mqtt-edit-doubles-at-old-broker.md.
func TestAnOverlappingEditAmidAnUpgradeWaitsToBeConfirmed(t *testing.T) {
	pi, laptop, upgrade := halfUpgraded(t)
	broker := testbroker.Start(t, "allow_duplicate_messages true")
	program := func(topic string) string {
		return fmt.Sprintf("mqtt_in \"meter\" {\nbroker = %q\ntopic = %q\ntype = int\nneeds = [\"net\"]\n}\noutput \"out\" { from = meter }", broker.URL, topic)
	}
	hasGap := func() bool {
		return strings.Contains(fmt.Sprint(Fetch[api.Losses](t, "losses", "--dir", pi.Dir).Unseen), "by one that overlaps it")
	}
	broker.Publish("home/meter", "0", true)
	laptop.Deploy(program("home/meter"))
	Values(t, pi.Dir, "out", "0")

	laptop.Deploy(program("home/+"))
	broker.Burst("home/meter", 1, 3)
	AwaitHealth(t, pi.Dir, 1, `only what its earlier topic "home/meter" matches`)
	if Values(t, pi.Dir, "out", "1", "2", "3"); hasGap() {
		t.Fatal("the topic was replaced")
	}

	upgrade()
	file := Write(t, "program.hcl", program("home/+"))
	if r := Attempt(t, "", "deploy", file, "--dir", pi.Dir); r.Status == 0 || !strings.Contains(r.Stdout+r.Stderr, "in the moment when") {
		t.Fatalf("a deploy that was not confirmed gave %+v", r)
	}
	t.Log(pi.Do("deploy", file, "--discard", "meter"))
	Eventually(t, "the gap listed", hasGap)
	broker.Publish("home/gauge", "4", true)
	Values(t, pi.Dir, "out", "4")
	broker.Burst("home/gauge", 5, 6)
	Values(t, pi.Dir, "out", "5", "6")
}

// See journal/bugs/broker-outage-keeps-old-command.md.
func TestARepeatAmidAnUpgradeKeepsItsAge(t *testing.T) {
	pi, _, _ := halfUpgraded(t)
	pi.Do("set", "mqtt-anonymous", "true")
	pi.Deploy("mqtt_in \"phone\" {\ntopic = \"phone\"\npayload = string\n}\nmqtt_out \"lock\" {\nfrom = phone\ntopic = \"lock\"\nexpiry = \"5s\"\n}")
	lock := ConnectWire(t, pi.Addr, Lasting("lock"))
	ConnectWire(t, pi.Addr, Lasting("phone")).ShowThatItHears()
	lock.Subscribe("lock", 0)
	time.Sleep(7 * time.Second)
	phone := RepeatAfterABreak(t, pi.Addr, "phone", "phone", "unlock")
	time.Sleep(1500 * time.Millisecond)
	phone.ShowThatItHears()
	phone.Publish("battery", "full", false)
	RepeatAfterABreak(t, pi.Addr, "phone", "phone", "ring") // It was first sent after that message.
	lock.Expect("lock", "ring")
}
