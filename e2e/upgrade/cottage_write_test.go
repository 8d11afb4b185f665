package upgrade

import (
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/eclipse/paho.golang/packets"

	"github.com/hearthnet/bodyline"
	. "github.com/hearthnet/bodyline/e2e/harness"
)

var cottageRelease = flag.String("cottage", "", "FORMAT,BINARY: write testdata/formats/cottage/FORMAT.zip with that released binary")

// A backup makes its holder take a checkpoint, so a has everything in a checkpoint, b has half, and c has it only in its log.
//
// Run it as: go test ./e2e/upgrade -run TestWriteCottage -cottage 4,BINARY
func TestWriteCottage(t *testing.T) {
	format, binary, found := strings.Cut(*cottageRelease, ",")
	if !found {
		t.Skip("only with -cottage")
	}
	c := newCottage(t, t.TempDir())
	for i, d := range c.holders {
		Launchers.Store(d.Dir, []string{binary})
		d.Listen = fmt.Sprintf("127.0.4.%d:27004", i+1) // The copies dial these first, and must meet no other test there.
	}
	a := c.holders[0].Found("storage", "--mdns=false", "--mqtt", c.mqtt)
	for _, d := range c.holders[1:] {
		d.Join(a, "storage", "--mdns=false")
	}
	a.Await("three holders", Whole)
	a.Do("deploy", "../testdata/cottage.hcl")
	c.leaveAccess(a)
	home := c.connect("home", &packets.Connect{ClientID: "sensors", CleanStart: true})
	c.leaveSessions(home)
	a.Send("armed", "true")
	a.Send("target", "19")
	home.Publish("rooms/hall", "17.5", false)
	home.Publish("rooms/loft", "23", false)
	c.holders[1].Do("backup", filepath.Join(t.TempDir(), "backup"))

	home.Publish("rooms/hall", "18.25", false)
	home.Publish("news/second", "two", false)
	c.leaveRetained(home)
	a.Send("bell", `"early"`)
	c.leaveMessagesUnderWay(home)
	for name, args := range cottageReports {
		report := a.Do(append(args, "--json")...)
		if name == "traces" { // The rest of that answer is about the present moment.
			report = fmt.Sprintf(`{"traces":%s}`, Decode[struct{ Traces json.RawMessage }](t, report)[0].Traces)
		}
		c.keep(name+".json", report)
	}
	a.Do("backup", filepath.Join(c.root, "backup"))
	KillTogether(c.holders...)
	Must(t, os.MkdirAll(cottageArchives, 0o755))
	zipFolder(t, c.root, filepath.Join(cottageArchives, format+".zip"))
}

func (c *cottage) keep(name, content string) {
	Must(c.t, os.WriteFile(filepath.Join(c.root, name), []byte(content), 0o600))
}

func (c *cottage) leaveAccess(a *Device) {
	t := c.t
	Expect(t, 0, "", "home-password", "mqtt", "user", "home", "--dir", a.Dir)
	Expect(t, 0, "", "lamp-password", "mqtt", "user", "lamp", "--topic", "lamp/%c/#", "--deny", "lamp/+/secret", "--dir", a.Dir)
	Expect(t, 0, "", "gone-password", "mqtt", "user", "gone", "--dir", a.Dir)
	a.Do("mqtt", "remove", "gone")
	a.Do("mqtt", "anonymous", "--read", "kept/plain")
	c.keep("authority.pem", a.Do("mqtt", "certificate"))
	for setting, value := range map[string]string{"limit": "3GiB", "errors-keep": "500", "mqtt-anonymous": "true", "strict-roll-call": "false"} {
		a.Do("set", setting, value)
	}
	c.keep("hook.token", Fetch[bodyline.Token](t, "token", "issue", "bell", "--role", "hook", "--dir", a.Dir).Token)
	c.keep("porch.token", Fetch[bodyline.Token](t, "token", "issue", "porch", "--input", "bell", "--output", "rung", "--dir", a.Dir).Token)
	c.keep("phone.token", SignedIn(t, Issue(t, a.Dir, "watch"), HomeLink(t, a.Dir, "--for", "phone")).Token)
}

// leaveSessions leaves two absent clients with queues, one of them in a shared subscription.
func (c *cottage) leaveSessions(home *WireClient) {
	for id, filters := range map[string][]string{"away": {"news/#", "cold/#"}, "worker": {"$share/crew/jobs"}} {
		client := c.connect("home", everlasting(id))
		for _, filter := range filters {
			client.Subscribe(filter, 1)
		}
		client.Send(&packets.Disconnect{})
		client.ExpectClosed()
	}
	home.Publish("news/first", "one", false)
	home.Publish("news/large", cottagePicture, false)
	home.Publish("jobs", "sweep", false)
}

func (c *cottage) leaveRetained(home *WireClient) {
	for _, message := range [][2]string{{"plain", "stale"}, {"plain", "fresh"}, {"erased", "soon"}, {"erased", ""}, {"large", cottagePicture}} {
		home.Publish("kept/"+message[0], message[1], true)
	}
	home.Send(&packets.Publish{PacketID: 1, QoS: 1, Topic: "kept/typed", Payload: []byte("{}"), Retain: true,
		Properties: &packets.Properties{ContentType: "application/json", User: []packets.User{{Key: "floor", Value: "2"}}}})
	NextPacket[*packets.Puback](home)
}

// leaveMessagesUnderWay leaves a connection with a will, and each side of an exchange at QoS 2 half done.
func (c *cottage) leaveMessagesUnderWay(home *WireClient) {
	c.connect("home", &packets.Connect{ClientID: "mortal", CleanStart: true, WillTopic: "wills/mortal", WillMessage: []byte("offline"), WillQOS: 1, WillRetain: true})

	reader := c.connect("home", everlasting("reader"))
	reader.Subscribe("exact", 2)
	writer := c.connect("home", everlasting("writer"))
	writer.Send(&packets.Publish{PacketID: 7, QoS: 2, Topic: "exact", Payload: []byte("once")})
	NextPacket[*packets.Pubrec](writer)
	reader.Send(&packets.Pubrec{PacketID: reader.Expect("exact", "once").PacketID})
	NextPacket[*packets.Pubrel](reader)
	home.Publish("exact", "unconfirmed", false)
	NextPacket[*packets.Publish](reader)
}

// everlasting is the CONNECT of a session that never expires.
func everlasting(id string) *packets.Connect {
	return &packets.Connect{ClientID: id, Properties: &packets.Properties{SessionExpiryInterval: new(^uint32(0))}}
}
