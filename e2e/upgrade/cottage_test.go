package upgrade

import (
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/eclipse/paho.golang/packets"

	"github.com/hearthnet/bodyline"
	. "github.com/hearthnet/bodyline/e2e/harness"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

// cottageArchives has an archive for each format since 4, with the folders of three holders, a backup, and what the released
// binary reported of them. The Body runs testdata/cottage.hcl, and cottage_write_test.go says what happened to it.
// The archives are never rewritten.
const cottageArchives = "../testdata/formats/cottage"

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
	c := &cottage{orchard{t: t, root: root}, VacantAddr(t)}
	for _, name := range []string{"a", "b", "c"} {
		c.holders = append(c.holders, &Device{T: t, Name: name, Dir: filepath.Join(root, name), Listen: VacantAddr(t)})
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
		t.Run(filepath.Base(path), func(t *testing.T) { test(newCottage(t, Unpack(t, path))) })
	}
}

func TestAnOldHomeWithDevicesOpensWhole(t *testing.T) {
	testkit.Long(t)
	eachCottage(t, func(c *cottage) {
		a := c.holders[0]
		a.Run("--listen", a.Listen, "--mdns=false", "--mqtt", c.mqtt).Await("doubt about the copy", func(s bodyline.Status) bool { return s.Vouchable })
		a.Do("vouch")
		for _, d := range c.holders[1:] {
			vouchForCopy(d)
		}
		introduce(c.holders...)
		c.compareHolders()
		c.compareReports(a, "values", "days", "traces", "users", "tokens", "settings")
		c.checkMessagesUnderWay()
		c.checkAll(a)
		watcher := c.connect("home", Lasting("watcher"))
		watcher.Subscribe("wills/#", 1)
		watcher.Expect("wills/mortal", "offline")
	})
}

func TestAnOldHomeWithDevicesIsRecoveredFromItsBackup(t *testing.T) {
	testkit.Long(t)
	eachCottage(t, func(c *cottage) {
		heir := NewDevice(c.t, "heir")
		heir.Do("recover", filepath.Join(c.root, "backup"), "--keep-devices", "--listen", heir.Listen)
		heir.Run("--mdns=false", "--mqtt", c.mqtt)
		heir.Await("the release", func(bodyline.Status) bool { return Attempt(c.t, "", "release", "--yes", "--dir", heir.Dir).Status == 0 })
		c.compareReports(heir, "values", "days", "traces")
		c.checkAll(heir)
	})
}

func (c *cottage) connect(user string, connect *packets.Connect) *WireClient {
	c.t.Helper()
	connect.Username, connect.Password = user, []byte(user+"-password")
	return ConnectWire(c.t, c.mqtt, connect)
}

// compareReports checks that commands still give the facts that the release gave.
func (c *cottage) compareReports(d *Device, names ...string) {
	for _, name := range names {
		got, want := d.Do(append(cottageReports[name], "--json")...), Read(c.t, filepath.Join(c.root, name+".json"))
		if !slices.EqualFunc(Decode[any](c.t, got), Decode[any](c.t, want), hasFactsOf) {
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

func (c *cottage) checkAll(d *Device) {
	c.checkRetained()
	c.checkQueuesAndState(d)
	c.checkUsers(d)
	c.checkTokens(d)
}

// checkMessagesUnderWay finishes both exchanges at QoS 2. The writer's repeat must not be published.
func (c *cottage) checkMessagesUnderWay() {
	writer := c.connect("home", everlasting("writer"))
	writer.Send(&packets.Publish{PacketID: 7, QoS: 2, Duplicate: true, Topic: "exact", Payload: []byte("once")})
	NextPacket[*packets.Pubrec](writer)
	writer.Send(&packets.Pubrel{PacketID: 7})
	NextPacket[*packets.Pubcomp](writer)

	reader := c.connect("home", everlasting("reader"))
	reader.Send(&packets.Pubcomp{PacketID: NextPacket[*packets.Pubrel](reader).PacketID})
	if !reader.Expect("exact", "unconfirmed").Duplicate {
		c.t.Error("a message that was sent before is not marked so")
	}
	reader.ExpectNoMore()
}

func (c *cottage) checkRetained() {
	client := c.connect("home", Lasting("newcomer"))
	client.Subscribe("kept/#", 1)
	client.Expect("kept/large", cottagePicture)
	client.Expect("kept/plain", "fresh")
	if p := client.Expect("kept/typed", "{}").Properties; p.ContentType != "application/json" || !slices.Equal(p.User, []packets.User{{Key: "floor", Value: "2"}}) {
		c.t.Errorf("the properties are %v", p)
	}
	client.ExpectNoMore()
}

// checkQueuesAndState needs the subscriptions, their queues, both variables and the fold's state.
func (c *cottage) checkQueuesAndState(d *Device) {
	home := c.connect("home", Lasting("thermometer"))
	home.Publish("jobs", "dust", false)
	home.Publish("rooms/hall", "19.5", false) // cold only by the target's first value
	home.Publish("rooms/hall", "16", false)

	away := c.connect("home", everlasting("away"))
	for _, message := range [][2]string{
		{"news/first", "one"}, {"news/large", cottagePicture}, {"cold/rooms/hall", "1"}, {"cold/rooms/hall", "2"}, {"news/second", "two"}, {"cold/rooms/hall", "3"},
	} {
		away.Expect(message[0], message[1])
	}
	away.ExpectNoMore()
	worker := c.connect("home", everlasting("worker"))
	worker.Expect("jobs", "sweep")
	worker.Expect("jobs", "dust")
	worker.ExpectNoMore()
	Values(c.t, d.Dir, "alarms", `{"celsius":17.5,"room":"rooms/hall"}`, `{"celsius":18.25,"room":"rooms/hall"}`, `{"celsius":16,"room":"rooms/hall"}`)
}

func (c *cottage) checkUsers(d *Device) {
	t := c.t
	lamp := c.connect("lamp", Lasting("desk"))
	for topic, allowed := range map[string]bool{"lamp/desk/state": true, "lamp/desk/secret": false, "lamp/bed/state": false} {
		if code := lamp.Publish(topic, "on", false); (code < 0x80) != allowed {
			t.Errorf("the lamp's message on %s got %#x", topic, code)
		}
	}
	if NextPacket[*packets.Connack](DialWire(t, c.mqtt, &packets.Connect{ClientID: "guess", Username: "home", Password: []byte("wrong")})).ReasonCode == 0 {
		t.Error("a wrong password is taken")
	}
	anonymous := c.connect("gone", Lasting("stranger")) // A user that was removed counts as none.
	if code := anonymous.Publish("jobs", "idle", false); code < 0x80 {
		t.Errorf("an anonymous message got %#x", code)
	}
	anonymous.Subscribe("#", 1)
	anonymous.Expect("kept/plain", "fresh")
	anonymous.ExpectNoMore()
	Expect(t, 0, Read(t, filepath.Join(c.root, "authority.pem")), "", "mqtt", "certificate", "--dir", d.Dir)
}

func (c *cottage) checkTokens(d *Device) {
	like := Issue(c.t, d.Dir, "use")
	with := func(name string) Caller {
		like.Token = Read(c.t, filepath.Join(c.root, name+".token"))
		return like
	}
	with("hook").Expect("POST /v1/hook/bell", `"hook"`, 200, "")
	with("porch").Expect("POST /v1/send/bell", `"porch"`, 200, "saved")
	with("porch").Expect("POST /v1/send/armed", "false", 403, "")
	with("phone").Expect("GET /v1/page/now", "", 200, `"target":{"json":"19"`)
	with("phone").Expect("POST /v1/page/tiles/target", "26", 400, "the most is 25")
	with("phone").Expect("GET /v1/status", "", 403, "")
	Values(c.t, d.Dir, "rung", `"early"`, `"hook"`, `"porch"`)
}
