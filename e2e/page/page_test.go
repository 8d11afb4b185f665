package page

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/url"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/hearthnet/bodyline"
	"github.com/hearthnet/bodyline/api"
	. "github.com/hearthnet/bodyline/e2e/harness"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

const (
	home   = "../testdata/home.hcl"
	markup = `<img src=x onerror="document.title='x'"></p>&amp;`
)

func TestThePageThroughTheLossOfHosts(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	b := NewBrowser(t)
	k := Up(t, t.TempDir(), home)
	b.Open(Link(t, k.Dir("host4")))
	b.Sees("#verdict", "Everything is running")
	b.Sees("#verdict", "Any 1 of the 3 holders")
	for _, reading := range [][]string{{"Hall", "18.5"}, {"Study", "20"}, {"Kitchen", "21.5"}} {
		b.Send("readings", "room", reading[0], "degrees", reading[1])
		b.Sees("#outcome", "Saved")
	}
	b.Send("readings", "room", "Hall", "degrees", "warm")
	b.Sees("#outcome", "Refused: degrees")
	b.Send("notes", "value", "Bins go out tonight. Soup is in the blue pot.")
	b.Sees(".tile .value", "Kitchen is 21.5 °C")
	b.Sees(".tile .value", "Bins go out")
	b.Sees(".chip[title=watts] .rate", "/s")
	b.Look("home")

	// The fold moves with its state.
	first := Await(t, k.Dir("host4"), "a plan", Settled).Placement["averages"]
	k.Signal(syscall.SIGKILL, first)
	b.Sees("#verdict", "Carrying on without "+first)
	b.Sees("#verdict", "survives no loss")
	b.Sees(".member.away", first)
	b.Sees("#timeline li:first-child", first)
	b.Await(fmt.Sprintf("!document.querySelector('.chip[title=averages]').parentNode.textContent.includes(%q)", first))
	b.Send("readings", "room", "Kitchen", "degrees", "22.5")
	b.Sees(".tile .value", "Kitchen is 22.0 °C")
	restarted := RunHost(t, k.Dir(first))
	b.Sees("#verdict", "Everything is running")

	// Without the page's own host, the sign-in carries over to another.
	k.Signal(syscall.SIGKILL, "host4")
	b.Sees("#verdict", "host4 is not answering")
	b.Look("silent")
	b = b.Follow("#verdict button:last-child")
	b.Sees("#subtitle", "seen from host5")
	b.Sees(".tile .value", "Kitchen is 22.0 °C")

	// Without a majority a link still lets one look.
	Await(t, k.Dir("host5"), "host4 gone", func(s bodyline.Status) bool { return s.Settled && !s.Members[3].Up })
	for _, name := range []string{"host1", "host2", "host3"} {
		if name != first {
			k.Signal(syscall.SIGKILL, name)
		}
	}
	b.Sees("#verdict", "No majority")
	b.Open(Link(t, k.Dir(first)))
	b.Sees("#subtitle", "seen from "+first)
	b.Sees("#verdict", "Bring back")
	b.Await("document.querySelector('.chip') && !document.querySelector('.lane:not(.stopped, .refused) .chip')")
	b.Sees(".lane h3", "(away)")
	b.Await("document.getElementById('send-part').hidden")
	b.Scheme("dark")
	b.Look("minority")
	k.Signal(syscall.SIGKILL, "host5")
	b.Sees(".member.away", "host5")
	Must(t, restarted.Cmd.Process.Kill())
	b.Sees("#verdict", "No other member")
	b.Await("!document.querySelector('#verdict button')")
}

func TestThePageShowsMarkupAsText(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	b := NewBrowser(t)
	failing := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { w.WriteHeader(http.StatusInternalServerError) }))
	defer failing.Close()
	dir := filepath.Join(t.TempDir(), "one")
	Succeed(t, "init", "--dir", dir, "--name", markup, "--offer", "storage,display,sensor,<u>", "--listen", "127.0.0.1:0")
	host := RunHost(t, dir)
	Succeed(t, "deploy", "--dir", dir, Write(t, "odd.hcl", fmt.Sprintf(`
name = %[1]q
input "words" { type = string }
display "wall" { from = words }
input "counts" { type = { n = int, mood = enum(%[1]q, "plain") } }
display "board" { from = counts }
output "printer" {
  from  = words
  needs = ["<printer>"]
}
http "bell" {
  from = words
  url  = %[2]q
}
sensor "tick" {
  every    = "1s"
  simulate = n
}
`, markup, failing.URL)))

	b.Open(Link(t, dir))
	b.Sees("h1", markup)
	b.Sees(".member", markup)
	b.Sees("#timeline", markup)
	b.Sees("#attention", "<printer>")
	b.Send("words", "value", markup+" שלום")
	b.Sees(".tile .value", markup+" שלום")
	b.Sees(".refused .chip[title=printer] .backlog", "1 waiting")
	b.Send("counts", "n", "9007199254740993")
	b.Sees(".tile dd", "9007199254740993")
	b.Sees(".tile dd", markup)
	Expect(t, 0, "saved", Quote(strings.Repeat("x", 1<<16)), "send", "words", "--dir", dir)
	b.Sees(".tile .value", "a value of 64 KiB")

	// The sign-in outlives the host's process, and a crash leaves a loss to report.
	Must(t, host.Cmd.Process.Kill())
	host.Wait()
	RunHost(t, dir)
	b.Sees("#attention summary", "lost")
	b.Sees("#attention li", "may or may not have acted")
	b.Click(".chip[title=printer]")
	b.Sees("#detail", "<printer>")
	b.Look("markup")
	if got := b.Eval("document.querySelectorAll('img, u, printer').length + ' ' + document.title"); got != "1 "+markup {
		t.Errorf("elements and title: %s", got)
	}
	if got := b.Eval("location.hash + document.cookie + performance.getEntriesByType('resource').filter(r => !r.name.startsWith(origin)).length"); got != "0" {
		t.Errorf("fragment, cookies and foreign requests: %s", got)
	}

	b.Click("#sign-out")
	b.Sees("#signed-out", "You have signed out")
	Eventually(t, "the token revoked", func() bool { return !strings.Contains(Succeed(t, "token", "list", "--dir", dir), "browser:") })
}

func TestThePageSendsOnceForADoubleClickAndMeasuresSlowRates(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	b := NewBrowser(t)
	dir, _ := Alone(t)
	b.Open(Link(t, dir))
	b.Sees("#verdict", "Everything is running")
	b.Send("numbers", "value", "1")
	b.Sees("#outcome", "Saved")
	b.Eval("document.getElementById('submit').dispatchEvent(new MouseEvent('click', {detail: 2, cancelable: true}))")
	// Two taps 200 ms apart, by the clock of their events, with the first answered in between.
	b.Eval(`(async () => {
		const [form, outcome] = ["send", "outcome"].map((id) => document.getElementById(id));
		document.getElementsByName("field.value")[0].value = 2;
		for (const timeStamp of [0, 200]) {
			form.onsubmit({ preventDefault() {}, timeStamp });
			while (!outcome.textContent.startsWith("Saved")) await new Promise((resolve) => setTimeout(resolve));
		}
		window.tapped = true;
	})()`)
	b.Await("window.tapped")
	b.Sees("#outcome", "only once")
	b.Send("numbers", "value", "3")
	ReceiveSums(t, dir, 1, 3)

	// One value in each period, polled every 900 ms for twenty periods, and then none.
	b.Eval(`Promise.all([import("/page/rates.js"), import("/page/dom.js")]).then(([{ Rates }, { perSecond }]) => {
		window.shown = [0.01, 2, 10, 30, 600].map((seconds) => {
			const [rates, end] = [new Rates(), Math.max(20_000 * seconds, 20_000)];
			let time = 0;
			for (; time < end; time += 900) rates.add(time, [Math.floor(time / seconds / 1000)]);
			const steady = perSecond(rates.of(0));
			rates.add(time + end, [Math.floor((time - 900) / seconds / 1000)]);
			return steady + " " + rates.of(0);
		});
	})`)
	b.Await("window.shown")
	if got, want := b.Eval("shown"), "100/s 0,30/min 0,6/min 0,2/min 0,6/h 0"; got != want {
		t.Errorf("the rates are %s, want %s", got, want)
	}
}

func TestThePageAtTwoHundredComponents(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	b := NewBrowser(t)
	k := Up(t, t.TempDir(), rooms(t, 25))
	b.Open(Link(t, k.Dir("host1"), "--role", "watch"))
	b.Await("document.querySelectorAll('.chip').length == 200 && document.querySelectorAll('.flow path').length == 175")
	b.Sees(".chip .rate", "/s")
	b.Await("document.getElementById('send-part').hidden")
	b.Look("large")
	const legible = `(boxes => boxes.every((a, i) => a.width >= 90 && a.right <= innerWidth && boxes.slice(0, i).every(b =>
		a.left >= b.right || b.left >= a.right || a.top >= b.bottom || b.top >= a.bottom)))([...document.querySelectorAll('.chip')].map(e => e.getBoundingClientRect()))`
	b.Await(legible)
	b.Phone()
	b.Await(legible)
	b.Enter("#search", "room_17")
	b.Await("document.querySelectorAll('.chip').length == 8")
}

// rooms writes a program of eight components a room.
func rooms(t *testing.T, count int) string {
	source := Read(t, "../testdata/room.hcl")
	for i := range count {
		source += fmt.Sprintf("room \"room_%d\" {}\n", i+1)
	}
	return Write(t, "rooms.hcl", source)
}

func TestALinkSignsInOnce(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	dir, _ := Alone(t)
	use := Issue(t, dir, "use")
	holding := func(token string) Caller { return Caller{T: t, Host: use.Host, Token: token} }
	passOf := func(args ...string) Caller {
		address, err := url.Parse(Link(t, dir, args...))
		Must(t, err)
		return holding(address.Fragment)
	}
	signIn := func(pass Caller) Caller {
		return holding(Decode[bodyline.Token](t, pass.Expect("POST /v1/page/login", "", 200, "browser:"))[0].Token)
	}

	nobody := holding("")
	response := nobody.Open("GET /", "")
	nobody.Finish(response, 200, "<title>")
	if !strings.HasPrefix(response.Header.Get("Content-Security-Policy"), "default-src 'none'") || response.Header.Get("Referrer-Policy") != "no-referrer" {
		t.Errorf("the page has headers %v", response.Header)
	}
	nobody.Expect("GET /page/missing.js", "", 404, "")
	for _, route := range []string{"GET /v1/page/pulse", "GET /v1/page/layout", "POST /v1/page/link", "POST /v1/page/login", "POST /v1/page/logout"} {
		nobody.Expect(route, "", 401, "denied")
	}
	use.Expect("POST /v1/page/link", "", 403, "forbidden")
	Expect(t, 2, "watch, use or owner", "", "page", "--role", "hook", "--dir", dir)

	pass := passOf("--role", "watch")
	pass.Expect("GET /v1/page/pulse", "", 401, "denied")
	watcher := signIn(pass)
	pass.Expect("POST /v1/page/login", "", 401, "has been used")
	watcher.Expect("GET /v1/page/layout", "", 200, `"name":"screen"`)
	watcher.Expect("POST /v1/send/numbers", "1", 403, "forbidden")
	if strings.Contains(Succeed(t, "history", "--json", "--dir", dir), pass.Token) {
		t.Error("the link's secret is in the history")
	}

	// A link is no better than whoever made it.
	owner := Issue(t, dir, "owner")
	address, err := url.Parse(Decode[api.PageLink](t, owner.Expect("POST /v1/page/link", "", 200, "urls"))[0].URLs[0])
	Must(t, err)
	Succeed(t, "token", "revoke", "owner", "--dir", dir)
	holding(address.Fragment).Expect("POST /v1/page/login", "", 401, "denied")

	// Browsers never use up the Body's tokens: the oldest makes way.
	for range 32 {
		signIn(passOf())
	}
	watcher.Expect("GET /v1/page/pulse", "", 401, "denied")
	use.Expect("GET /v1/page/pulse", "", 200, "counts")
}

func TestTabsShareOneSceneAndHoldNothingBack(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	dir, _ := Alone(t)
	c := Issue(t, dir, "watch")
	// These tabs ask, and never read the answer.
	for range 20 {
		defer c.Open("GET /v1/page/pulse", "").Body.Close()
	}
	const sent = 50_000
	SendNumbers(t, dir, 1, sent)
	var pulse string
	Eventually(t, "the newest sum", func() bool {
		pulse = c.Expect("GET /v1/page/pulse", "", 200, "displays")
		return strings.Contains(pulse, fmt.Sprintf(`"text":"%d"`, sent*(sent+1)/2))
	})
	if shown := strings.Count(pulse, `"seq"`); shown != 4 {
		t.Errorf("the page was sent %d values", shown)
	}
	Eventually(t, "two tabs get the same pulse", func() bool {
		first, second := c.Expect("GET /v1/page/pulse", "", 200, "time"), c.Expect("GET /v1/page/pulse", "", 200, "time")
		return first == second
	})
	ReceiveSums(t, dir, 1, 10) // Looking acknowledged nothing.
}
