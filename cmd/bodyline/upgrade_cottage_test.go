package main

import (
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/eclipse/paho.golang/packets"

	"github.com/hearthnet/bodyline"
)

// cottageArchives has an archive for each format since 4, with the folders of three holders, a backup, and what the released
// binary reported of them. The Body runs testdata/cottage.hcl, and upgrade_cottage_write_test.go says what happened to it.
// The archives are never rewritten.
const cottageArchives = "testdata/formats/cottage"

// cottageReports are the commands whose answers the archives hold.
var cottageReports = map[string][]string{
	"values":   {"query", "climate"},
	"days":     {"query", "climate", "--step", "1d"},
	"traces":   {"why", "alarms"},
	"users":    {"mqtt", "users"},
	"tokens":   {"token", "list"},
	"settings": {"set"},
}

// cottagePicture is a payload that is too large to be stored with its message.
var cottagePicture = strings.Repeat("picture ", 40_000)

// cottage is the Body of one such archive.
type cottage struct {
	orchard
	// mqtt is where one of its hosts serves devices.
	mqtt string
}

func newCottage(t *testing.T, root string) *cottage {
	c := &cottage{orchard{t: t, root: root}, vacantAddr(t)}
	for _, name := range []string{"a", "b", "c"} {
		c.holders = append(c.holders, &device{t: t, name: name, dir: filepath.Join(root, name), listen: vacantAddr(t)})
	}
	return c
}

func eachCottage(t *testing.T, test func(c *cottage)) {
	t.Parallel()
	paths, _ := filepath.Glob(filepath.Join(cottageArchives, "*.zip"))
	if len(paths) == 0 {
		t.Fatal("there are no archives")
	}
	for _, path := range paths {
		t.Run(filepath.Base(path), func(t *testing.T) { test(newCottage(t, unpack(t, path))) })
	}
}

func TestAnOldHomeWithDevicesOpensWhole(t *testing.T) {
	eachCottage(t, func(c *cottage) {
		a := c.holders[0]
		a.run("--listen", a.listen, "--mdns=false", "--mqtt", c.mqtt).await("doubt about the copy", func(s bodyline.Status) bool { return s.Vouchable })
		a.do("vouch")
		for _, d := range c.holders[1:] {
			d.vouchForCopy()
		}
		introduce(c.holders...)
		c.compareHolders()
		c.compareReports(a, "values", "days", "traces", "users", "tokens", "settings")
		c.checkMessagesUnderWay()
		c.checkAll(a)
		watcher := c.connect("home", lasting("watcher"))
		watcher.subscribe("wills/#", 1)
		watcher.expect("wills/mortal", "offline")
	})
}

func TestAnOldHomeWithDevicesIsRecoveredFromItsBackup(t *testing.T) {
	eachCottage(t, func(c *cottage) {
		heir := newDevice(c.t, "heir")
		heir.do("recover", filepath.Join(c.root, "backup"), "--keep-devices", "--listen", heir.listen)
		heir.run("--mdns=false", "--mqtt", c.mqtt)
		heir.await("the release", func(bodyline.Status) bool { return attempt(c.t, "", "release", "--yes", "--dir", heir.dir).status == 0 })
		c.compareReports(heir, "values", "days", "traces")
		c.checkAll(heir)
	})
}

func (c *cottage) connect(user string, connect *packets.Connect) *wireClient {
	c.t.Helper()
	connect.Username, connect.Password = user, []byte(user+"-password")
	return connectWire(c.t, c.mqtt, connect)
}

// compareReports checks that commands still give the facts that the release gave.
func (c *cottage) compareReports(d *device, names ...string) {
	for _, name := range names {
		got, want := d.do(append(cottageReports[name], "--json")...), read(c.t, filepath.Join(c.root, name+".json"))
		if !slices.EqualFunc(decode[any](c.t, got), decode[any](c.t, want), hasFactsOf) {
			c.t.Errorf("the %s are\n%sand were\n%s", name, got, want)
		}
	}
}

// hasFactsOf compares decoded JSON. A report may gain fields, and reword its sentences.
func hasFactsOf(got, want any) bool {
	switch want := want.(type) {
	case map[string]any:
		fields, _ := got.(map[string]any)
		for name := range want {
			if name != "says" && name != "summary" && !hasFactsOf(fields[name], want[name]) {
				return false
			}
		}
		return true
	case []any:
		items, _ := got.([]any)
		return slices.EqualFunc(items, want, hasFactsOf)
	}
	return got == want
}

func (c *cottage) checkAll(d *device) {
	c.checkRetained()
	c.checkQueuesAndState(d)
	c.checkUsers(d)
	c.checkTokens(d)
}

// checkMessagesUnderWay finishes both exchanges at QoS 2. The writer's repeat must not be published.
func (c *cottage) checkMessagesUnderWay() {
	writer := c.connect("home", everlasting("writer"))
	writer.send(&packets.Publish{PacketID: 7, QoS: 2, Duplicate: true, Topic: "exact", Payload: []byte("once")})
	nextPacket[*packets.Pubrec](writer)
	writer.send(&packets.Pubrel{PacketID: 7})
	nextPacket[*packets.Pubcomp](writer)

	reader := c.connect("home", everlasting("reader"))
	reader.send(&packets.Pubcomp{PacketID: nextPacket[*packets.Pubrel](reader).PacketID})
	if !reader.expect("exact", "unconfirmed").Duplicate {
		c.t.Error("a message that was sent before is not marked so")
	}
	reader.expectNoMore()
}

func (c *cottage) checkRetained() {
	client := c.connect("home", lasting("newcomer"))
	client.subscribe("kept/#", 1)
	client.expect("kept/large", cottagePicture)
	client.expect("kept/plain", "fresh")
	if p := client.expect("kept/typed", "{}").Properties; p.ContentType != "application/json" || !slices.Equal(p.User, []packets.User{{Key: "floor", Value: "2"}}) {
		c.t.Errorf("the properties are %v", p)
	}
	client.expectNoMore()
}

// checkQueuesAndState needs the subscriptions, their queues, both variables and the fold's state.
func (c *cottage) checkQueuesAndState(d *device) {
	home := c.connect("home", lasting("thermometer"))
	home.publish("jobs", "dust", false)
	home.publish("rooms/hall", "19.5", false) // cold only by the target's first value
	home.publish("rooms/hall", "16", false)

	away := c.connect("home", everlasting("away"))
	for _, message := range [][2]string{
		{"news/first", "one"}, {"news/large", cottagePicture}, {"cold/rooms/hall", "1"}, {"cold/rooms/hall", "2"}, {"news/second", "two"}, {"cold/rooms/hall", "3"},
	} {
		away.expect(message[0], message[1])
	}
	away.expectNoMore()
	worker := c.connect("home", everlasting("worker"))
	worker.expect("jobs", "sweep")
	worker.expect("jobs", "dust")
	worker.expectNoMore()
	values(c.t, d.dir, "alarms", `{"celsius":17.5,"room":"rooms/hall"}`, `{"celsius":18.25,"room":"rooms/hall"}`, `{"celsius":16,"room":"rooms/hall"}`)
}

func (c *cottage) checkUsers(d *device) {
	t := c.t
	lamp := c.connect("lamp", lasting("desk"))
	for topic, allowed := range map[string]bool{"lamp/desk/state": true, "lamp/desk/secret": false, "lamp/bed/state": false} {
		if code := lamp.publish(topic, "on", false); (code < 0x80) != allowed {
			t.Errorf("the lamp's message on %s got %#x", topic, code)
		}
	}
	if nextPacket[*packets.Connack](dialWire(t, c.mqtt, &packets.Connect{ClientID: "guess", Username: "home", Password: []byte("wrong")})).ReasonCode == 0 {
		t.Error("a wrong password is taken")
	}
	anonymous := c.connect("gone", lasting("stranger")) // A user that was removed counts as none.
	if code := anonymous.publish("jobs", "idle", false); code < 0x80 {
		t.Errorf("an anonymous message got %#x", code)
	}
	anonymous.subscribe("#", 1)
	anonymous.expect("kept/plain", "fresh")
	anonymous.expectNoMore()
	expect(t, 0, read(t, filepath.Join(c.root, "authority.pem")), "", "mqtt", "certificate", "--dir", d.dir)
}

func (c *cottage) checkTokens(d *device) {
	like := issue(c.t, d.dir, "use")
	with := func(name string) caller {
		like.token = read(c.t, filepath.Join(c.root, name+".token"))
		return like
	}
	with("hook").expect("POST /v1/hook/bell", `"hook"`, 200, "")
	with("porch").expect("POST /v1/send/bell", `"porch"`, 200, "saved")
	with("porch").expect("POST /v1/send/armed", "false", 403, "")
	with("phone").expect("GET /v1/page/now", "", 200, `"target":{"json":"19"`)
	with("phone").expect("POST /v1/page/tiles/target", "26", 400, "the most is 25")
	with("phone").expect("GET /v1/status", "", 403, "")
	values(c.t, d.dir, "rung", `"early"`, `"hook"`, `"porch"`)
}
