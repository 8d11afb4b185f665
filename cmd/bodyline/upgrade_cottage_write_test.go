package main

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
)

var cottageRelease = flag.String("cottage", "", "FORMAT,BINARY: write testdata/formats/cottage/FORMAT.zip with that released binary")

// A backup makes its holder take a checkpoint, so a has everything in a checkpoint, b has half, and c has it only in its log.
//
// Run it as: go test ./cmd/bodyline -run TestWriteCottage -cottage 4,BINARY
func TestWriteCottage(t *testing.T) {
	format, binary, found := strings.Cut(*cottageRelease, ",")
	if !found {
		t.Skip("only with -cottage")
	}
	c := newCottage(t, t.TempDir())
	for i, d := range c.holders {
		launchers.Store(d.dir, []string{binary})
		d.listen = fmt.Sprintf("127.0.4.%d:27004", i+1) // The copies dial these first, and must meet no other test there.
	}
	a := c.holders[0].found("storage", "--mdns=false", "--mqtt", c.mqtt)
	for _, d := range c.holders[1:] {
		d.join(a, "storage", "--mdns=false")
	}
	a.await("three holders", whole)
	a.do("deploy", "testdata/cottage.hcl")
	c.leaveAccess(a)
	home := c.connect("home", &packets.Connect{ClientID: "sensors", CleanStart: true})
	c.leaveSessions(home)
	a.send("armed", "true")
	a.send("target", "19")
	home.publish("rooms/hall", "17.5", false)
	home.publish("rooms/loft", "23", false)
	c.holders[1].do("backup", filepath.Join(t.TempDir(), "backup"))

	home.publish("rooms/hall", "18.25", false)
	home.publish("news/second", "two", false)
	c.leaveRetained(home)
	a.send("bell", `"early"`)
	c.leaveMessagesUnderWay(home)
	for name, args := range cottageReports {
		report := a.do(append(args, "--json")...)
		if name == "traces" { // The rest of that answer is about the present moment.
			report = fmt.Sprintf(`{"traces":%s}`, decode[struct{ Traces json.RawMessage }](t, report)[0].Traces)
		}
		c.keep(name+".json", report)
	}
	a.do("backup", filepath.Join(c.root, "backup"))
	killTogether(c.holders...)
	must(t, os.MkdirAll(cottageArchives, 0o755))
	zipFolder(t, c.root, filepath.Join(cottageArchives, format+".zip"))
}

func (c *cottage) keep(name, content string) {
	must(c.t, os.WriteFile(filepath.Join(c.root, name), []byte(content), 0o600))
}

func (c *cottage) leaveAccess(a *device) {
	t := c.t
	expect(t, 0, "", "home-password", "mqtt", "user", "home", "--dir", a.dir)
	expect(t, 0, "", "lamp-password", "mqtt", "user", "lamp", "--topic", "lamp/%c/#", "--deny", "lamp/+/secret", "--dir", a.dir)
	expect(t, 0, "", "gone-password", "mqtt", "user", "gone", "--dir", a.dir)
	a.do("mqtt", "remove", "gone")
	a.do("mqtt", "anonymous", "--read", "kept/plain")
	c.keep("authority.pem", a.do("mqtt", "certificate"))
	for setting, value := range map[string]string{"limit": "3GiB", "errors-keep": "500", "mqtt-anonymous": "true", "strict-roll-call": "false"} {
		a.do("set", setting, value)
	}
	c.keep("hook.token", fetch[bodyline.Token](t, "token", "issue", "bell", "--role", "hook", "--dir", a.dir).Token)
	c.keep("porch.token", fetch[bodyline.Token](t, "token", "issue", "porch", "--input", "bell", "--output", "rung", "--dir", a.dir).Token)
	c.keep("phone.token", signedIn(t, issue(t, a.dir, "watch"), homeLink(t, a.dir, "--for", "phone")).token)
}

// leaveSessions leaves two absent clients with queues, one of them in a shared subscription.
func (c *cottage) leaveSessions(home *wireClient) {
	for id, filters := range map[string][]string{"away": {"news/#", "cold/#"}, "worker": {"$share/crew/jobs"}} {
		client := c.connect("home", everlasting(id))
		for _, filter := range filters {
			client.subscribe(filter, 1)
		}
		client.send(&packets.Disconnect{})
		client.expectClosed()
	}
	home.publish("news/first", "one", false)
	home.publish("news/large", cottagePicture, false)
	home.publish("jobs", "sweep", false)
}

func (c *cottage) leaveRetained(home *wireClient) {
	for _, message := range [][2]string{{"plain", "stale"}, {"plain", "fresh"}, {"erased", "soon"}, {"erased", ""}, {"large", cottagePicture}} {
		home.publish("kept/"+message[0], message[1], true)
	}
	home.send(&packets.Publish{PacketID: 1, QoS: 1, Topic: "kept/typed", Payload: []byte("{}"), Retain: true,
		Properties: &packets.Properties{ContentType: "application/json", User: []packets.User{{Key: "floor", Value: "2"}}}})
	nextPacket[*packets.Puback](home)
}

// leaveMessagesUnderWay leaves a connection with a will, and each side of an exchange at QoS 2 half done.
func (c *cottage) leaveMessagesUnderWay(home *wireClient) {
	c.connect("home", &packets.Connect{ClientID: "mortal", CleanStart: true, WillTopic: "wills/mortal", WillMessage: []byte("offline"), WillQOS: 1, WillRetain: true})

	reader := c.connect("home", everlasting("reader"))
	reader.subscribe("exact", 2)
	writer := c.connect("home", everlasting("writer"))
	writer.send(&packets.Publish{PacketID: 7, QoS: 2, Topic: "exact", Payload: []byte("once")})
	nextPacket[*packets.Pubrec](writer)
	reader.send(&packets.Pubrec{PacketID: reader.expect("exact", "once").PacketID})
	nextPacket[*packets.Pubrel](reader)
	home.publish("exact", "unconfirmed", false)
	nextPacket[*packets.Publish](reader)
}

// everlasting is the CONNECT of a session that never expires.
func everlasting(id string) *packets.Connect {
	return &packets.Connect{ClientID: id, Properties: &packets.Properties{SessionExpiryInterval: new(^uint32(0))}}
}
