package page

import (
	"fmt"
	"strings"
	"syscall"
	"testing"

	. "github.com/hearthnet/bodyline/e2e/harness"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

const guarded = `
const { parents = ["mum", "dad"] }
variable "armed" { start = true }
variable "code" { start = 4711 }
input "camera" { type = bytes }
input "lux" { type = int }
input "scene" { type = { name = string, dim = bool } }
variable "lamp" { start = false }
history "codes" { from = code }
threshold "bright" {
  from = lux
  on   = value > 10
  off  = value < 5
}
gate "breach" {
  from = scene
  by   = armed
}
map "hint" {
  from = code
  to   = value > 0
}

tile "armed" {
  label  = "Alarm"
  on     = "Armed"
  off    = "Disarmed"
  set_by = const.parents
  why    = true
}
tile "code" { seen_by = const.parents }
tile "codes" { seen_by = const.parents }
tile "camera" { seen_by = [] }
tile "hint" { why = true }
tile "lamp" { why = true }
tile "bright" { why = true }
tile "breach" { why = true }
`

func TestATileIsOnlyForThePeopleThatItNames(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	pi, laptop := WithLaptop(t)
	pi.Deploy(guarded)
	like := Issue(t, laptop.Dir, "watch")
	mum, kid := SignedIn(t, like, HomeLink(t, laptop.Dir, "--for", "mum")), SignedIn(t, like, HomeLink(t, laptop.Dir, "--for", "kid"))
	nameless := SignedIn(t, like, HomeLink(t, laptop.Dir, "--role", "family"))

	const tile = " /v1/page/tiles/"
	Eventually(t, "the code", func() bool { return strings.Contains(mum.Expect("GET /v1/page/now", "", 200, ""), "4711") })
	for _, other := range []Caller{kid, nameless} {
		other.Expect("POST"+tile+"armed", "false", 403, "may see Alarm, but not set it")
		other.Expect("POST"+tile+"code", "1", 400, "no tile")
		for _, route := range []string{"code/why", "codes/chart?span=day", "camera/picture"} {
			other.Expect("GET"+tile+route, "", 400, "no tile")
		}
		other.Expect("GET"+tile+"hint/why", "", 403, "hidden from them")
		told := other.Expect("GET /v1/page/now", "", 200, `"armed":{"json":"true"`) + other.Expect("GET /v1/page/tiles", "", 200, `"locked":true`)
		if strings.Contains(told, `"code`) || strings.Contains(told, `"camera"`) || strings.Contains(told, "mum") {
			t.Errorf("the page is told %s", told)
		}
	}
	ComesToStand(t, pi.Dir, "armed", "true")
	mum.Expect("GET"+tile+"camera/picture", "", 400, "no tile")
	mum.Expect("GET"+tile+"hint/why", "", 200, "4711")

	// Each value has the name of whoever sent it.
	mum.Expect("POST"+tile+"armed", "false", 200, "saved")
	kid.Expect("POST"+tile+"lamp", "true", 200, "saved")
	pi.Send("lamp", "false")
	pi.Send("lux", "20")
	pi.Send("scene", `{"name":"film","dim":true}`)
	for _, told := range [][2]string{
		{"armed", "Disarmed, because Alarm was set to Disarmed by mum"}, {"lamp", "set to On by kid"}, {"lamp", "set to Off by pi"},
		{"bright", "On, because lux received 20"}, {"breach", "took (dim: On, name: “film”) and stopped it, while it was shut"},
	} {
		Eventually(t, told[1], func() bool { return strings.Contains(kid.Expect("GET"+tile+told[0]+"/why", "", 200, ""), told[1]) })
	}
	Expect(t, 0, "armed was set to false by mum", "", "why", "armed", "--dir", pi.Dir)

	for from, complaint := range map[string]string{
		`tile "lux" { seen_by = ["a b"] }`:                            "cannot be the name",
		"tile \"lux\" {\nseen_by = []\nset_by = const.parents\n}":     "mum is not in seen_by",
		"tile \"lux\" {\nas = \"reading\"\nset_by = const.parents\n}": "it is no control",
	} {
		Expect(t, 2, complaint, "", "check", Write(t, "program.hcl", guarded+from))
	}
}

func TestInAnOutageThePageKeepsItsSightAndNamesTheHosts(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	b := NewBrowser(t)
	rooms := `input "warmth" { type = { room = string, degrees = int } }
history "rooms" {
  from = warmth
  key  = value.room
}
tile "rooms" { field = "degrees" }`
	k := Up(t, t.TempDir(), Write(t, "program.hcl", guarded+rooms))
	for i, room := range strings.Fields("kitchen lounge bathroom bedroom nursery cellar") {
		Expect(t, 0, "saved", fmt.Sprintf(`{"room":%q,"degrees":%d}`, room, 15+i), "send", "warmth", "--dir", k.Dir("host1"))
	}
	like := Issue(t, k.Dir("host5"), "watch")
	b.TouchPhone()
	b.Open(HomeLink(t, k.Dir("host4"), "--for", "kid"))
	b.Sees(InTile("armed", ".big"), "Armed")
	b.Await("!document.querySelector('[data-tile=armed] [role=switch], [data-tile=code]')")
	b.Touch(InTile("lamp", "output"))
	b.Await("document.querySelector('[data-tile=lamp] .ask').offsetHeight >= 44 && !document.querySelector('.sending, [aria-checked=true]')")
	b.Eval("document.querySelector('.legend').scrollIntoView()")
	b.Await("[...document.querySelectorAll('.legend bdi')].filter((e) => e.getBoundingClientRect().right < innerWidth).length == 6")
	b.Look("people")

	// Hosts leads to the member in use.
	b.Open(Link(t, k.Dir("host4")))
	b.Enter("#search", "tile bright")
	b.Sees("#found", "1 match")
	b.Click("#to-home")
	b.Sees("#spares", "can use 5 hosts")
	k.Signal(syscall.SIGKILL, "host4")
	b.Sees("#spares", "can use 4 hosts")
	b.Follow("#to-hosts").Sees("#verdict", "without host4")

	b.Open(HomeLink(t, k.Dir("host5"), "--for", "tablet"))
	b.Front()
	b.Sees(InTile("armed", ".big"), "Armed")
	k.Signal(syscall.SIGKILL, "host1", "host2")
	b.Sees("#notice", "Check that host1 and host2 are switched on")
	b.Open(b.Eval("origin"))
	b.Sees("#notice", "This is how it was at")
	b.Sees(".stale "+InTile("armed", ".big"), "Armed")

	// A link that is opened now is for the same person as it would have been.
	SignedIn(t, like, HomeLink(t, k.Dir("host5"), "--for", "dad")).Expect("GET /v1/page/tiles", "", 200, `"name":"code"`)
	if told := SignedIn(t, like, HomeLink(t, k.Dir("host5"), "--for", "guest")).Expect("GET /v1/page/tiles", "", 200, "Alarm"); strings.Contains(told, `"code"`) {
		t.Errorf("a guest is told %s", told)
	}
}

func TestAnOldTraceShowsNothingThatIsHidden(t *testing.T) {
	t.Parallel()
	program := func(hidden, against string) string {
		return strings.ReplaceAll(fmt.Sprintf(`input "press" { type = int }; variable "floor" { start = 815 }; %s
map "ok" {; from = press; to = value == %s;}; tile "ok" { why = true }`, hidden, against), ";", "\n")
	}
	const code = `variable "code" { start = 4711 }; tile "code" { seen_by = ["mum"] }`
	pi := NewDevice(t, "pi").Found("storage")
	pi.Deploy(program(code, "code"))
	like := Issue(t, pi.Dir, "watch")
	mum, kid := SignedIn(t, like, HomeLink(t, pi.Dir, "--for", "mum")), SignedIn(t, like, HomeLink(t, pi.Dir, "--for", "kid"))
	const why = "GET /v1/page/tiles/ok/why"
	pi.Send("press", "3")
	Eventually(t, "the first trace", func() bool { return strings.Contains(mum.Expect(why, "", 200, ""), "4711") })
	pi.Deploy(program(code, "floor"))
	pi.Send("press", "815")
	Eventually(t, "the second", func() bool { return strings.Contains(kid.Expect(why, "", 200, ""), `"floor":815`) })
	mum.Expect(why, "", 200, "4711")
	if told := kid.Expect(why, "", 200, ""); strings.Contains(told, "4711") {
		t.Errorf("the child is told %s", told)
	}
}
