package broker

import (
	"fmt"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"github.com/eclipse/paho.golang/packets"

	"github.com/hearthnet/bodyline/api"
	. "github.com/hearthnet/bodyline/e2e/harness"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
	"github.com/hearthnet/bodyline/internal/lang/kinds/device/testbroker"
)

const homeACL = `# for those without a name
topic read public/#
topic guest book

user root
topic #
topic $private/#

user hall lamp
topic readwrite hall/#
topic deny hall/safe/#
topic write log
topic read time
topic read own/hall lamp/secret

user ghost
topic #

pattern own/%u/#
pattern deny own/%u/secret
pattern write seen/%c
pattern read %c/in
user hall lamp
topic literal/%u
`

var homeTopics = []string{
	"public", "public/news", "book", "hall", "hall/lamp", "hall/safe", "hall/safe/code", "log", "time", "own/hall lamp/a", "own/hall lamp/secret",
	"own/plain/a", "own/plain/secret", "own/a+b/a", "own//a", "seen/id", "seen/other", "id/in", "other/in", "literal/%u", "literal/hall lamp", "$private/a",
}

// rights lists what a client can do with homeTopics, each of which has a retained message.
func rights(t *testing.T, addr string, connect *packets.Connect) (rights []string) {
	t.Helper()
	c := DialWire(t, addr, connect)
	// Mosquitto may hang up before its refusal is read.
	if answer, err := packets.ReadPacket(c.Conn); err != nil || answer.Content.(*packets.Connack).ReasonCode != 0 {
		return []string{"refused"}
	}
	topics := slices.DeleteFunc(slices.Clone(homeTopics), func(topic string) bool { return strings.Contains(topic, "+") })
	for _, topic := range topics {
		if c.Publish(topic, "new", false) < 0x80 {
			rights = append(rights, "write "+topic)
		}
	}
	c.Subscribe("#", 0)
	c.Send(&packets.Subscribe{PacketID: 2, Subscriptions: []packets.SubOptions{{Topic: "$private/#"}}})
	c.Send(&packets.Unsubscribe{PacketID: 3, Topics: []string{"nothing"}})
	for {
		switch p := NextPacket[packets.Packet](c).(type) {
		case *packets.Publish:
			rights = append(rights, "read "+p.Topic)
		case *packets.Unsuback:
			slices.Sort(rights)
			return rights
		}
	}
}

func TestAnImportedHomeHasTheRightsThatMosquittoGaveIt(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	if _, err := exec.LookPath("mosquitto_passwd"); err != nil {
		t.Skip("mosquitto is not installed")
	}
	passwords, acl := Write(t, "passwords", ""), Write(t, "acl", strings.Replace(homeACL, "topic guest book", "topic book", 1))
	for user, flags := range map[string][]string{"root": nil, "hall lamp": {"-H", "sha512"}, "plain": {"-I", "20000"}, "a+b": nil} {
		if output, err := exec.Command("mosquitto_passwd", append(flags, "-b", passwords, user, "pä:ss "+user)...).CombinedOutput(); err != nil {
			t.Fatalf("%v: %s", err, output)
		}
	}
	old := testbroker.Start(t, "password_file "+passwords, "acl_file "+acl, "max_queued_messages 1000")
	oldAddr := strings.TrimPrefix(old.URL, "mqtt://")
	root := ConnectWire(t, oldAddr, As("root", "pä:ss root", "root"))
	for _, topic := range homeTopics {
		if !strings.Contains(topic, "+") {
			root.Publish(topic, "old "+topic, true)
		}
	}

	h := BrokerHosts(t, 1)[0]
	Expect(t, 1, "acl:3: the access is", "", "mqtt", "import", "--passwords", passwords, "--acl", Write(t, "acl", homeACL), "--dir", h.Dir)
	Expect(t, 0, "Nobody may connect", "", "mqtt", "users", "--dir", h.Dir)
	onWindows := Write(t, "passwords", "\ufeff"+strings.ReplaceAll(strings.TrimSpace(Read(t, passwords)), "\n", "\r\n"))
	Expect(t, 0, "left out: ghost", "", "mqtt", "import", "--passwords", onWindows, "--acl", acl, "--dir", h.Dir)
	Succeed(t, "set", "mqtt-anonymous", "true", "--dir", h.Dir)
	Expect(t, 1, "old broker", "wrong\n", "mqtt", "copy", "mqtt://root@"+oldAddr, "--dir", h.Dir)
	Expect(t, 0, "Copied 20 retained", "pä:ss root\n", "mqtt", "copy", "mqtt://root@"+oldAddr, "--dir", h.Dir)
	root = ConnectWire(t, h.Addr, As("root", "pä:ss root", "root"))
	root.Publish("$private/a", "old", true) // which # does not cover
	root.Subscribe("hall/safe/code", 1)
	root.Expect("hall/safe/code", "old hall/safe/code")

	all := 0
	for _, user := range []string{"", "root", "hall lamp", "plain", "a+b"} {
		for _, id := range []string{"id", "#", "+", "$queue"} {
			for _, password := range []string{"pä:ss " + user, "wrong"} {
				theirs, ours := rights(t, oldAddr, As(user, password, id)), rights(t, h.Addr, As(user, password, id))
				if all += len(theirs); !slices.Equal(theirs, ours) {
					t.Errorf("%q as %q with %q:\nMosquitto %q\nBodyline  %q", user, id, password, theirs, ours)
				}
			}
		}
	}
	if all < 200 {
		t.Fatalf("only %d rights were compared", all)
	}
}

// argonLine has a hash of "password" from the tests of Argon2's reference library, which Mosquitto calls.
const argonLine = "lamp:$argon2id$v=19$m=65536,t=2,p=1$c29tZXNhbHQ$CTFhFdXPJO1aFaMaO6Mm5c8y7cJHAph8ArZWb2GRPPc\n"

func TestNewRulesApplyToLiveConnectionsAndTheirQueues(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	h := BrokerHosts(t, 1)[0]
	passwords := Write(t, "passwords", argonLine)
	Succeed(t, "mqtt", "import", "--passwords", passwords, "--dir", h.Dir)
	Expect(t, 0, "Saved", "key\n", "mqtt", "user", "owner", "--dir", h.Dir)
	slow := As("lamp", "password", "slow")
	slow.Properties = &packets.Properties{ReceiveMaximum: new(uint16(1))}
	lamp, owner := ConnectWire(t, h.Addr, slow), ConnectWire(t, h.Addr, As("owner", "key", ""))
	lamp.Subscribe("#", 1)
	for _, topic := range []string{"first", "safe", "last"} {
		owner.Publish(topic, "", false)
	}
	first := NextPacket[*packets.Publish](lamp)
	Succeed(t, "mqtt", "import", "--passwords", passwords, "--acl", Write(t, "acl", "user lamp\ntopic read #\ntopic deny safe"), "--dir", h.Dir)
	lamp.Send(&packets.Puback{PacketID: first.PacketID})
	lamp.Expect("last", "")
	if published, subscribed := lamp.Publish("last", "", false), lamp.Subscribe("safe", 1); published != NotAuthorized || subscribed != 0x80 {
		t.Fatalf("the answers were %#x and %#x", published, subscribed)
	}

	Succeed(t, "mqtt", "import", "--passwords", passwords, "--dir", h.Dir)
	if code := lamp.Publish("last", "", false); code != NotAuthorized {
		t.Fatalf("the passwords alone have lifted the rules: %#x", code)
	}
	Succeed(t, "mqtt", "import", "--acl", Write(t, "acl", "pattern write %u"), "--dir", h.Dir)
	if code := lamp.Publish("lamp", "", false); code != 0 {
		t.Fatalf("the rules alone have not reached the user: %#x", code)
	}

	ConnectWire(t, h.Addr, As("lamp", "password", "again"))
	owner.ExpectNoMore()
	h.Kill()
	h.Serve(t)
	ConnectWire(t, h.Addr, As("lamp", "password", "after the quick hash"))
	if code := NextPacket[*packets.Connack](DialWire(t, h.Addr, As("lamp", "Password", ""))).ReasonCode; code != NotAuthorized {
		t.Fatalf("a wrong password got %#x", code)
	}
}

func TestMQTTUsersAreSuspendedWithWhoeverAddedThem(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	hosts := OpenBrokerHosts(t, 3)
	home := hosts[0]
	back := func(name string) *packets.Connect {
		connect := Lasting(name)
		connect.Username, connect.Password = name, []byte("key")
		return connect
	}
	add := func(name string, how ...string) *WireClient {
		Expect(t, 0, "Saved", "key\n", append([]string{"mqtt", "user", name}, how...)...)
		return ConnectWire(t, home.Addr, back(name))
	}
	byToken := func(name string) []string {
		token := Fetch[api.Token](t, "token", "issue", name, "--role", "owner", "--dir", home.Dir)
		return []string{"--token", token.Token, "--addr", token.Hosts[0].Addrs[0]}
	}
	lent := byToken("lent")
	own, revoked, kept, stolen := add("own", "--dir", home.Dir), add("revoked", lent...), add("kept", byToken("old")...), add("stolen", "--dir", hosts[2].Dir)
	Succeed(t, append([]string{"mqtt", "anonymous", "--read", "news"}, lent...)...)

	Expect(t, 0, "cannot connect: revoked.", "", "token", "revoke", "lent", "--dir", home.Dir)
	revoked.ExpectDisconnect(NotAuthorized)
	Succeed(t, "token", "revoke", "old", "--keep-tokens", "--dir", home.Dir)
	stolen.Subscribe("order", 1)
	Expect(t, 0, "cannot connect: stolen.", "", "remove", hosts[2].Name, "--shrink", "--dir", home.Dir)
	stolen.ExpectDisconnect(NotAuthorized)
	own.Publish("order", "waits", false)
	if code := NextPacket[*packets.Connack](DialWire(t, home.Addr, back("stolen"))).ReasonCode; code != NotAuthorized {
		t.Fatalf("a suspended user got %#x", code)
	}
	Expect(t, 0, "Kept stolen.", "", "mqtt", "keep", "stolen", "--dir", home.Dir)
	ConnectWire(t, home.Addr, back("stolen")).Expect("order", "waits")
	kept.ExpectNoMore()
	if code := ConnectWire(t, home.Addr, &packets.Connect{}).Publish("news", "", false); code != NotAuthorized {
		t.Fatalf("the rules for anonymous clients have gone: %#x", code)
	}
	heir := home.Recovered(t)
	for dir, issuer := range map[string]string{home.Dir: home.Name, heir.Dir: Await(t, heir.Dir, "a plan", Settled).Host} {
		for _, user := range Fetch[api.MQTTUsers](t, "mqtt", "users", "--dir", dir).Users {
			if user.Suspended != (user.Name == "revoked") || !user.Suspended && user.Issuer != "member "+issuer {
				t.Errorf("in %s there is %+v", dir, user)
			}
		}
	}
}

func TestAnInputThatMovesToTheOwnBrokerCountsNoCopy(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	old, h := testbroker.Start(t), OpenBrokerHosts(t, 1)[0]
	deploy := func(blocks string) {
		t.Helper()
		Succeed(t, "deploy", "--yes", "--dir", h.Dir, Write(t, "echo.hcl", blocks+`
		mqtt_out "echo" {
		  from    = hall
		  topic   = "echo/hall"
		  payload = value
		}`))
	}
	const hall = "mqtt_in \"hall\" {\n topic = \"hall/+\"\n payload = string\n %s\n}\n"
	watcher, device := ConnectWire(t, h.Addr, &packets.Connect{}), ConnectWire(t, h.Addr, &packets.Connect{})
	watcher.Subscribe("echo/#", 0)
	ConnectWire(t, strings.TrimPrefix(old.URL, "mqtt://"), &packets.Connect{ClientID: "button"}).Publish("hall/button", "pressed", true)
	deploy(fmt.Sprintf(hall, fmt.Sprintf("broker = %q", old.URL)))
	watcher.Expect("echo/hall", "pressed")

	Succeed(t, "mqtt", "copy", old.URL, "--dir", h.Dir)
	device.Publish("hall/door", "open", true) // This one has moved already, so the input has missed it.
	deploy(fmt.Sprintf(hall, ""))
	watcher.Expect("echo/hall", "open")

	// An input that is new does start from the copies.
	deploy(fmt.Sprintf(hall, "") + `mqtt_in "new" {
		  topic   = "hall/button"
		  payload = string
		}
		mqtt_out "news" {
		  from    = new
		  topic   = "echo/new"
		  payload = value
		}`)
	watcher.Expect("echo/new", "pressed")
	watcher.ExpectNoMore()
}

func TestACopyReplacesNothingWakesNobodyAndOwnsUpToGaps(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	old, h := testbroker.Start(t, "max_queued_messages 1000"), OpenBrokerHosts(t, 1)[0]
	const count = 3000
	filler := ConnectWire(t, strings.TrimPrefix(old.URL, "mqtt://"), &packets.Connect{ClientID: "filler"})
	for n := range count - 1 {
		filler.Send(&packets.Publish{Topic: fmt.Sprint("config/", n), Retain: true, Payload: make([]byte, 4000)})
	}
	filler.Publish("lamp", "ON", true)
	present := ConnectWire(t, h.Addr, &packets.Connect{})
	present.Publish("lamp", "OFF", true)
	present.Subscribe("#", 0)
	present.Expect("lamp", "OFF")

	if done := Attempt(t, "", "mqtt", "copy", old.URL, "--dir", h.Dir); done.Status != 0 { // as Mosquitto 2.0.20 may
		if !strings.Contains(done.Stderr, "max_queued_messages") {
			t.Fatal(done.Stderr)
		}
		return
	}
	present.ExpectNoMore()
	present.Subscribe("#", 0)
	for range count - 1 {
		NextPacket[*packets.Publish](present)
	}
	present.Expect("lamp", "OFF")
}

// See journal/bugs/import-adopts-users.md.
func TestImportedRulesLeaveAUserWithItsIssuer(t *testing.T) {
	testkit.Long(t)
	h := BrokerHosts(t, 1)[0]
	token := Fetch[api.Token](t, "token", "issue", "fitter", "--role", "owner", "--dir", h.Dir)
	Expect(t, 0, "", "a password", "mqtt", "user", "lamp", "--addr", token.Hosts[0].Addrs[0], "--token", token.Token)
	Succeed(t, "mqtt", "import", "--acl", Write(t, "acl", "user lamp\ntopic lamp/#\n"), "--dir", h.Dir)
	Expect(t, 0, "cannot connect: lamp", "", "token", "revoke", "fitter", "--dir", h.Dir)
}
