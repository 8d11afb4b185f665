package main

import (
	"fmt"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"github.com/eclipse/paho.golang/packets"

	"github.com/hearthnet/bodyline/internal/client/protocol"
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

func as(user, password, id string) *packets.Connect {
	connect := &packets.Connect{ClientID: id, CleanStart: true, Username: user}
	if user != "" {
		connect.Password = []byte(password)
	}
	return connect
}

// rights lists what a client can do with homeTopics, each of which has a retained message.
func rights(t *testing.T, addr string, connect *packets.Connect) (rights []string) {
	t.Helper()
	c := dialWire(t, addr, connect)
	// Mosquitto may hang up before its refusal is read.
	if answer, err := packets.ReadPacket(c.conn); err != nil || answer.Content.(*packets.Connack).ReasonCode != 0 {
		return []string{"refused"}
	}
	topics := slices.DeleteFunc(slices.Clone(homeTopics), func(topic string) bool { return strings.Contains(topic, "+") })
	for _, topic := range topics {
		if c.publish(topic, "new", false) < 0x80 {
			rights = append(rights, "write "+topic)
		}
	}
	c.subscribe("#", 0)
	c.send(&packets.Subscribe{PacketID: 2, Subscriptions: []packets.SubOptions{{Topic: "$private/#"}}})
	c.send(&packets.Unsubscribe{PacketID: 3, Topics: []string{"nothing"}})
	for {
		switch p := nextPacket[packets.Packet](c).(type) {
		case *packets.Publish:
			rights = append(rights, "read "+p.Topic)
		case *packets.Unsuback:
			slices.Sort(rights)
			return rights
		}
	}
}

func TestAnImportedHomeHasTheRightsThatMosquittoGaveIt(t *testing.T) {
	t.Parallel()
	if _, err := exec.LookPath("mosquitto_passwd"); err != nil {
		t.Skip("mosquitto is not installed")
	}
	passwords, acl := write(t, "passwords", ""), write(t, "acl", strings.Replace(homeACL, "topic guest book", "topic book", 1))
	for user, flags := range map[string][]string{"root": nil, "hall lamp": {"-H", "sha512"}, "plain": {"-I", "20000"}, "a+b": nil} {
		if output, err := exec.Command("mosquitto_passwd", append(flags, "-b", passwords, user, "pä:ss "+user)...).CombinedOutput(); err != nil {
			t.Fatalf("%v: %s", err, output)
		}
	}
	old := testbroker.Start(t, "password_file "+passwords, "acl_file "+acl, "max_queued_messages 1000")
	oldAddr := strings.TrimPrefix(old.URL, "mqtt://")
	root := connectWire(t, oldAddr, as("root", "pä:ss root", "root"))
	for _, topic := range homeTopics {
		if !strings.Contains(topic, "+") {
			root.publish(topic, "old "+topic, true)
		}
	}

	h := brokerHosts(t, 1)[0]
	expect(t, 1, "acl:3: the access is", "", "mqtt", "import", "--passwords", passwords, "--acl", write(t, "acl", homeACL), "--dir", h.dir)
	expect(t, 0, "Nobody may connect", "", "mqtt", "users", "--dir", h.dir)
	onWindows := write(t, "passwords", "\ufeff"+strings.ReplaceAll(strings.TrimSpace(read(t, passwords)), "\n", "\r\n"))
	expect(t, 0, "left out: ghost", "", "mqtt", "import", "--passwords", onWindows, "--acl", acl, "--dir", h.dir)
	succeed(t, "set", "mqtt-anonymous", "true", "--dir", h.dir)
	expect(t, 1, "old broker", "wrong\n", "mqtt", "copy", "mqtt://root@"+oldAddr, "--dir", h.dir)
	expect(t, 0, "Copied 20 retained", "pä:ss root\n", "mqtt", "copy", "mqtt://root@"+oldAddr, "--dir", h.dir)
	root = connectWire(t, h.addr, as("root", "pä:ss root", "root"))
	root.publish("$private/a", "old", true) // which # does not cover
	root.subscribe("hall/safe/code", 1)
	root.expect("hall/safe/code", "old hall/safe/code")

	all := 0
	for _, user := range []string{"", "root", "hall lamp", "plain", "a+b"} {
		for _, id := range []string{"id", "#", "+", "$queue"} {
			for _, password := range []string{"pä:ss " + user, "wrong"} {
				theirs, ours := rights(t, oldAddr, as(user, password, id)), rights(t, h.addr, as(user, password, id))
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
	t.Parallel()
	h := brokerHosts(t, 1)[0]
	passwords := write(t, "passwords", argonLine)
	succeed(t, "mqtt", "import", "--passwords", passwords, "--dir", h.dir)
	expect(t, 0, "Saved", "key\n", "mqtt", "user", "owner", "--dir", h.dir)
	slow := as("lamp", "password", "slow")
	slow.Properties = &packets.Properties{ReceiveMaximum: new(uint16(1))}
	lamp, owner := connectWire(t, h.addr, slow), connectWire(t, h.addr, as("owner", "key", ""))
	lamp.subscribe("#", 1)
	for _, topic := range []string{"first", "safe", "last"} {
		owner.publish(topic, "", false)
	}
	first := nextPacket[*packets.Publish](lamp)
	succeed(t, "mqtt", "import", "--passwords", passwords, "--acl", write(t, "acl", "user lamp\ntopic read #\ntopic deny safe"), "--dir", h.dir)
	lamp.send(&packets.Puback{PacketID: first.PacketID})
	lamp.expect("last", "")
	if published, subscribed := lamp.publish("last", "", false), lamp.subscribe("safe", 1); published != notAuthorized || subscribed != 0x80 {
		t.Fatalf("the answers were %#x and %#x", published, subscribed)
	}

	succeed(t, "mqtt", "import", "--passwords", passwords, "--dir", h.dir)
	if code := lamp.publish("last", "", false); code != notAuthorized {
		t.Fatalf("the passwords alone have lifted the rules: %#x", code)
	}
	succeed(t, "mqtt", "import", "--acl", write(t, "acl", "pattern write %u"), "--dir", h.dir)
	if code := lamp.publish("lamp", "", false); code != 0 {
		t.Fatalf("the rules alone have not reached the user: %#x", code)
	}

	connectWire(t, h.addr, as("lamp", "password", "again"))
	owner.expectNoMore()
	h.kill()
	h.serve(t)
	connectWire(t, h.addr, as("lamp", "password", "after the quick hash"))
	if code := nextPacket[*packets.Connack](dialWire(t, h.addr, as("lamp", "Password", ""))).ReasonCode; code != notAuthorized {
		t.Fatalf("a wrong password got %#x", code)
	}
}

func TestMQTTUsersAreSuspendedWithWhoeverAddedThem(t *testing.T) {
	t.Parallel()
	hosts := openBrokerHosts(t, 3)
	home := hosts[0]
	back := func(name string) *packets.Connect {
		connect := lasting(name)
		connect.Username, connect.Password = name, []byte("key")
		return connect
	}
	add := func(name string, how ...string) *wireClient {
		expect(t, 0, "Saved", "key\n", append([]string{"mqtt", "user", name}, how...)...)
		return connectWire(t, home.addr, back(name))
	}
	byToken := func(name string) []string {
		token := fetch[protocol.Token](t, "token", "issue", name, "--role", "owner", "--dir", home.dir)
		return []string{"--token", token.Token, "--addr", token.Hosts[0].Addrs[0]}
	}
	lent := byToken("lent")
	own, revoked, kept, stolen := add("own", "--dir", home.dir), add("revoked", lent...), add("kept", byToken("old")...), add("stolen", "--dir", hosts[2].dir)
	succeed(t, append([]string{"mqtt", "anonymous", "--read", "news"}, lent...)...)

	expect(t, 0, "cannot connect: revoked.", "", "token", "revoke", "lent", "--dir", home.dir)
	revoked.expectDisconnect(notAuthorized)
	succeed(t, "token", "revoke", "old", "--keep-tokens", "--dir", home.dir)
	stolen.subscribe("order", 1)
	expect(t, 0, "cannot connect: stolen.", "", "remove", hosts[2].name, "--shrink", "--dir", home.dir)
	stolen.expectDisconnect(notAuthorized)
	own.publish("order", "waits", false)
	if code := nextPacket[*packets.Connack](dialWire(t, home.addr, back("stolen"))).ReasonCode; code != notAuthorized {
		t.Fatalf("a suspended user got %#x", code)
	}
	expect(t, 0, "Kept stolen.", "", "mqtt", "keep", "stolen", "--dir", home.dir)
	connectWire(t, home.addr, back("stolen")).expect("order", "waits")
	kept.expectNoMore()
	if code := connectWire(t, home.addr, &packets.Connect{}).publish("news", "", false); code != notAuthorized {
		t.Fatalf("the rules for anonymous clients have gone: %#x", code)
	}
	heir := home.recovered(t)
	for dir, issuer := range map[string]string{home.dir: home.name, heir.dir: await(t, heir.dir, "a plan", settled).Host} {
		for _, user := range fetch[protocol.MQTTUsers](t, "mqtt", "users", "--dir", dir).Users {
			if user.Suspended != (user.Name == "revoked") || !user.Suspended && user.Issuer != "member "+issuer {
				t.Errorf("in %s there is %+v", dir, user)
			}
		}
	}
}

func TestAnInputThatMovesToTheOwnBrokerCountsNoCopy(t *testing.T) {
	t.Parallel()
	old, h := testbroker.Start(t), openBrokerHosts(t, 1)[0]
	deploy := func(blocks string) {
		t.Helper()
		succeed(t, "deploy", "--yes", "--dir", h.dir, write(t, "echo.hcl", blocks+`
		mqtt_out "echo" {
		  from    = hall
		  topic   = "echo/hall"
		  payload = value
		}`))
	}
	const hall = "mqtt_in \"hall\" {\n topic = \"hall/+\"\n payload = string\n %s\n}\n"
	watcher, device := connectWire(t, h.addr, &packets.Connect{}), connectWire(t, h.addr, &packets.Connect{})
	watcher.subscribe("echo/#", 0)
	connectWire(t, strings.TrimPrefix(old.URL, "mqtt://"), &packets.Connect{ClientID: "button"}).publish("hall/button", "pressed", true)
	deploy(fmt.Sprintf(hall, fmt.Sprintf("broker = %q", old.URL)))
	watcher.expect("echo/hall", "pressed")

	succeed(t, "mqtt", "copy", old.URL, "--dir", h.dir)
	device.publish("hall/door", "open", true) // This one has moved already, so the input has missed it.
	deploy(fmt.Sprintf(hall, ""))
	watcher.expect("echo/hall", "open")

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
	watcher.expect("echo/new", "pressed")
	watcher.expectNoMore()
}

func TestACopyReplacesNothingWakesNobodyAndOwnsUpToGaps(t *testing.T) {
	t.Parallel()
	old, h := testbroker.Start(t, "max_queued_messages 1000"), openBrokerHosts(t, 1)[0]
	const count = 3000
	filler := connectWire(t, strings.TrimPrefix(old.URL, "mqtt://"), &packets.Connect{ClientID: "filler"})
	for n := range count - 1 {
		filler.send(&packets.Publish{Topic: fmt.Sprint("config/", n), Retain: true, Payload: make([]byte, 4000)})
	}
	filler.publish("lamp", "ON", true)
	present := connectWire(t, h.addr, &packets.Connect{})
	present.publish("lamp", "OFF", true)
	present.subscribe("#", 0)
	present.expect("lamp", "OFF")

	if done := attempt(t, "", "mqtt", "copy", old.URL, "--dir", h.dir); done.status != 0 { // as Mosquitto 2.0.20 may
		if !strings.Contains(done.stderr, "max_queued_messages") {
			t.Fatal(done.stderr)
		}
		return
	}
	present.expectNoMore()
	present.subscribe("#", 0)
	for range count - 1 {
		nextPacket[*packets.Publish](present)
	}
	present.expect("lamp", "OFF")
}
