package relay

import (
	"fmt"
	"maps"
	"net/url"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/hearthnet/bodyline"
	"github.com/hearthnet/bodyline/api"
	. "github.com/hearthnet/bodyline/e2e/harness"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

// walk takes a machine from one house to another.
func walk(m Machine, from, to House, number int) {
	from.Ip(m.T, "link set dev "+m.Name+" netns "+to.Namespace[len(to.Namespace)-1])
	to.Ip(m.T, "link set dev "+m.Name+" master switch up")
	m.Move(fmt.Sprint(to.Network, ".", number))
	m.Ip(m.T, "route add default via "+to.Network+".1")
}

// connectionsTo counts a machine's TCP connections to an address.
func connectionsTo(m Machine, ip string) int {
	return strings.Count(m.Output(m.T, "", "ss", "-Htn", "state", "established", "dst", ip), "\n")
}

func TestAHomeBehindItsRouterIsReachedThroughRelays(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	if _, err := exec.LookPath("curl"); err != nil {
		t.Skip("the page is fetched with curl")
	}
	internet := NewLAN(t)
	home, cafe := internet.House("home", "203.0.113.10", "192.168.1"), internet.House("cafe", "203.0.113.20", "192.168.2")
	east, west := internet.Plug("east", "203.0.113.1"), internet.Plug("west", "203.0.113.2")
	server, pi, tv, phone := home.Plug("server", 2), home.Plug("pi", 3), home.Plug("tv", 4), home.Plug("phone", 5)
	cabin, visitor := cafe.Plug("cabin", 2), cafe.Plug("visitor", 3)

	server.Found("storage")
	pi.Join(server.Device, "storage")
	tv.Join(server.Device, "storage,display")
	relays := Fetch[bodyline.Relays](t, "set", "relay", RelayOn(east.Device).Relay+","+RelayOn(west.Device, "--open").Relay, "--dir", server.Dir).Relays
	if relays[0].Up || !strings.Contains(relays[0].Advice, "relay admit "+relays[0].Home) {
		t.Fatalf("a home that nobody admitted is told %+v", relays[0])
	}
	east.Do("relay", "admit", relays[0].Home)
	phone.Join(server.Device, "sensor")
	server.Do("deploy", Sums)
	for _, m := range []Machine{server, pi, tv, phone} {
		m.AwaitRelays()
	}

	// The values enter on the phone, and a client in another house takes the sums.
	token := Fetch[api.Token](t, "token", "issue", "visitor", "--dir", server.Dir).Token
	outside := []string{"--dir", visitor.Dir, "--token", token, "--addr", relays[0].Addr + "," + relays[1].Addr}
	values := StartFlow(t, 20*time.Millisecond, []string{"--dir", phone.Dir}, outside)
	values.CatchUp()
	walk(phone, home, cafe, 5)
	values.CatchUp()
	cabin.Join(pi.Device, "doorbell").AwaitUp("server", "pi", "tv", "phone")
	values.CatchUp()

	// Work that any member could do stays at home, where it needs no relay.
	server.Deploy(Read(t, Sums) + `
		input "button" {
			type  = int
			needs = ["doorbell"]
		}
		map "doubled" {
			from = button
			to   = 2 * value
		}
		output "lamp" { from = doubled }`)
	server.Await("only the inputs outside", func(s bodyline.Status) bool {
		outside := maps.Clone(s.Placement)
		maps.DeleteFunc(outside, func(_, host string) bool { return host != "cabin" && host != "phone" })
		return s.Settled && maps.Equal(outside, map[string]string{"numbers": "phone", "button": "cabin"})
	})

	operator := Fetch[struct{ Key string }](t, "coop", "init", "--dir", visitor.Dir, "--operator", visitor.Dir)
	admitted := Fetch[struct{ Addr, Key string }](t, "coop", "admit", operator.Key, "--dir", tv.Dir)
	Expect(t, 0, "knows 1 Body", "", "coop", "add", admitted.Addr, admitted.Key, "--operator", visitor.Dir)
	Eventually(t, "the operator's list", func() bool {
		return strings.Contains(Attempt(t, "", "coop", "list", "--operator", visitor.Dir).Stdout, "5/5")
	})

	// The page, by a name that leads to a relay, and with the certificate checked.
	label, _, _ := strings.Cut(relays[0].Addr, "@")
	site := label + ".relay.example"
	chain, key := webCertificate(t, site)
	server.Do("certificate", "add", chain, key)
	browse := func(path string, flags ...string) string {
		return visitor.Output(t, "", slices.Concat([]string{"curl", "-sS", "--noproxy", "*", "--cacert", chain, "--connect-to", "::203.0.113.1:7447", "https://" + site + path}, flags)...)
	}
	link, err := url.Parse(Fetch[api.PageLink](t, "page", "--dir", server.Dir).URLs[0])
	Must(t, err)
	signedIn := Decode[api.Token](t, browse("/v1/page/login", "-X", "POST", "--oauth2-bearer", link.Fragment))[0]
	page, stranger, owner := browse("/"), browse("/v1/page/layout"), browse("/v1/page/layout", "--oauth2-bearer", signedIn.Token)
	if !strings.Contains(page, "<html") || !strings.Contains(stranger, `"denied"`) || !strings.Contains(owner, "numbers") {
		t.Fatalf("the page is %.80q; a stranger sees %.80q, and the owner %.80q", page, stranger, owner)
	}

	// Each relay falls silent in turn, so whichever carries a connection is lost under it.
	for i, relay := range []Machine{east, west} {
		internet.Ip(t, "link set dev "+relay.Name+" nomaster")
		values.CatchUp()
		phone.AwaitUp("server", "pi", "tv")
		relay.Kill()
		internet.Ip(t, "link set dev "+relay.Name+" master switch")
		RelayOn(relay.Device, "--open="+fmt.Sprint(relay.Name == "west"))
		for _, m := range []Machine{server, pi, tv, phone} {
			addr := m.AwaitRelays()[i].Addr
			Eventually(t, m.Name+" back at "+relay.Name, func() bool { return reachedAt(t, visitor, addr) })
		}
	}

	// At home again, the phone goes back to direct connections, and nothing there needs the relays.
	walk(phone, cafe, home, 6)
	values.CatchUp()
	values.Finish()
	cabin.Host.Stop()
	Eventually(t, "the phone's direct sessions", func() bool { return connectionsTo(phone, "192.168.1.0/24") >= 3 })
	east.Kill()
	west.Kill()
	phone.AwaitUp("server", "pi", "tv")
	SendNumbers(t, phone.Dir, 1, 3)
}

// reachedAt reports whether a host answers at its address at a relay.
func reachedAt(t *testing.T, from Machine, addr string) bool {
	label, place, _ := strings.Cut(addr, "@")
	args := slices.Concat(from.Namespace[1:], []string{"curl", "-ks", "--noproxy", "*", "--max-time", "5", "--connect-to", "::" + place, "https://" + label + ".invalid/healthz"})
	return exec.CommandContext(t.Context(), from.Namespace[0], args...).Run() == nil
}
