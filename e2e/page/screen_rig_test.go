package page

import (
	"bufio"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/chromedp/cdproto/browser"
	"github.com/chromedp/cdproto/debugger"
	"github.com/chromedp/cdproto/page"
	"github.com/chromedp/chromedp"

	"github.com/hearthnet/bodyline"
	. "github.com/hearthnet/bodyline/e2e/harness"
	"github.com/hearthnet/bodyline/internal/lab/history"
)

// doorbell counts its rings, so that each value is its own number. The rest is other work.
const doorbell = `
input "bell" { type = int }
fold "rings" {
  from  = bell
  start = 0
  next  = state + 1
}
display "door" {
  from   = rings
  needs  = ["home"]
  prefer = ["kitchen"]
  keep   = 100000
}

input "load" { type = int }
fold "sums" {
  from  = load
  key   = value % 100
  start = 0
  next  = state + value
}
output "totals" {
  from = sums
  keep = 100
}
`

// recorder notes each value that a page draws, with the time of its frame. The notes outlast the tab.
const recorder = `new MutationObserver((changes) => {
	for (const item of changes.flatMap((change) => [...change.addedNodes]).filter((node) => node.matches?.("#screen li:not(.earlier)"))) {
		const card = item.closest("article");
		const sight = { Display: card.dataset.display, Tenure: +card.dataset.tenure, Seq: +item.dataset.seq, Count: +item.querySelector("bdi").textContent };
		Object.assign(sight, { Again: item.textContent.includes("shown before"), Missed: +(item.textContent.match(/· ([0-9]+) value/)?.[1] ?? 0), Drawn: Date.now() });
		const note = () => localStorage.setItem("seen " + sight.Tenure + " " + sight.Seq, JSON.stringify(sight));
		note();
		requestAnimationFrame(() => setTimeout(() => ((sight.Painted = Date.now()), note())));
	}
}).observe(document, { childList: true, subtree: true })`

type sight struct {
	history.Sight
	// Drawn and Painted are in Unix milliseconds. Painted is 0 if the tab was closed first.
	Drawn, Painted int64
}

// device is a Chromium of its own, whose one tab is a screen. All its traffic passes a proxy that can hold it back.
type device struct {
	*Tab
	name, origin string
	browser      *Tab
	// network is locked while the device is cut off.
	network sync.RWMutex
}

func pair(t testing.TB, dir, name, offers string) *device {
	d := &device{name: name}
	proxy := httptest.NewServer(http.HandlerFunc(d.tunnel))
	t.Cleanup(proxy.Close)
	d.browser = NewBrowser(t, chromedp.ProxyServer(proxy.URL), chromedp.Flag("proxy-bypass-list", "<-loopback>"))
	link := HomeLink(t, dir, "--for", name, "--offer", offers)
	d.origin, _, _ = strings.Cut(link, "#")
	d.openAt(link)
	return d
}

func (d *device) tunnel(w http.ResponseWriter, r *http.Request) {
	if r.Method != http.MethodConnect || !strings.HasPrefix(r.Host, "127.0.0.1:") {
		http.Error(w, "only the test's own hosts", http.StatusForbidden)
		return
	}
	far, err := net.Dial("tcp", r.Host)
	if err != nil {
		http.Error(w, err.Error(), http.StatusBadGateway)
		return
	}
	near, _, _ := http.NewResponseController(w).Hijack()
	_, _ = io.WriteString(near, "HTTP/1.1 200 OK\r\n\r\n")
	pass := func(to, from net.Conn) {
		defer to.Close()
		for buffer := make([]byte, 32<<10); ; {
			n, err := from.Read(buffer)
			d.network.RLock()
			_, _ = to.Write(buffer[:n])
			if d.network.RUnlock(); err != nil {
				return
			}
		}
	}
	go pass(far, near)
	go pass(near, far)
}

func (d *device) openAt(link string) {
	d.Tab = NewTab(d.browser.T, d.browser.Ctx)
	_, err := chromedp.Call(d.Ctx, page.AddScriptToEvaluateOnNewDocument, page.AddScriptToEvaluateOnNewDocumentParams{Source: recorder})
	Must(d.T, err)
	d.Open(link)
	d.Sees("#screen-state", d.name)
}

// These are the ways in which a screen is lost. Each returns what brings it back.

func (d *device) close() (mend func()) {
	Must(d.T, chromedp.Cancel(d.Ctx))
	return func() { d.openAt(d.origin) }
}

func (d *device) hide() (mend func()) {
	window, err := chromedp.Call(d.Ctx, browser.GetWindowForTarget, browser.GetWindowForTargetParams{})
	Must(d.T, err)
	set := func(state browser.WindowState) {
		_, err := chromedp.Call(d.Ctx, browser.SetWindowBounds, browser.SetWindowBoundsParams{WindowID: window.WindowID, Bounds: &browser.Bounds{WindowState: state}})
		Must(d.T, err)
	}
	set("minimized")
	return func() { set("normal") }
}

// freeze stops the page's script between two statements, and tells it nothing.
func (d *device) freeze() (mend func()) {
	_, err := chromedp.Call(d.Ctx, debugger.Enable, debugger.EnableParams{})
	Must(d.T, err)
	d.Eval("setTimeout(() => { debugger; })") // Chromium now and then drops a request to pause.
	return func() {
		_, err := chromedp.Call(d.Ctx, debugger.Disable, struct{}{})
		Must(d.T, err)
	}
}

func (d *device) cut() (mend func()) {
	d.network.Lock()
	mend = sync.OnceFunc(d.network.Unlock)
	d.T.Cleanup(mend)
	return mend
}

// sights returns all that the device has drawn, in order.
func (d *device) sights() []sight {
	all := Decode[sight](d.T, d.Eval(`Object.keys(localStorage).filter((key) => key.startsWith("seen ")).map((key) => localStorage[key]).join("\n")`))
	for i := range all {
		all[i].Screen = d.name
	}
	slices.SortFunc(all, byTime)
	return all
}

func byTime(a, b sight) int {
	return cmp.Or(cmp.Compare(a.Drawn, b.Drawn), cmp.Compare(a.Tenure, b.Tenure), cmp.Compare(a.Seq, b.Seq))
}

// showsSince waits until the device draws a value after some moment, and returns when that was painted.
func (d *device) showsSince(moment time.Time) (painted time.Time) {
	d.T.Helper()
	Eventually(d.T, d.name+" shows the door", func() bool {
		all := d.sights()
		i := slices.IndexFunc(all, func(s sight) bool { return s.Drawn > moment.UnixMilli() && s.Painted > 0 })
		if i >= 0 {
			painted = time.UnixMilli(all[i].Painted)
		}
		return i >= 0
	})
	return painted
}

func connect(t testing.TB, dir string) *bodyline.Client {
	c, err := bodyline.Connect(bodyline.Options{Dir: dir})
	Must(t, err)
	t.Cleanup(func() { c.Close() })
	return c
}

// feed sends so many values to an input at each tick, until it is stopped.
func feed(t testing.TB, dir, input string, count int, tick time.Duration) (stop func()) {
	sender, err := connect(t, dir).Sender(t.Context(), input, bodyline.SenderOptions{})
	Must(t, err)
	ctx, cancel := context.WithCancel(t.Context())
	var feeding sync.WaitGroup
	feeding.Go(func() {
		for n, ticks := 0, time.Tick(tick); ctx.Err() == nil; <-ticks {
			for range count {
				n++
				sender.Send(n)
			}
		}
	})
	return func() {
		cancel()
		feeding.Wait()
		Must(t, sender.Close(t.Context()))
	}
}

// plainScreen speaks to a host as a tab does, without a browser.
type plainScreen struct {
	Caller
	response *http.Response
	lines    *bufio.Scanner
	session  string
}

func openScreen(signedIn Caller) (*plainScreen, error) {
	response, err := signedIn.Try("GET /v1/page/screen", "")
	if err != nil {
		return nil, err
	}
	s := &plainScreen{Caller: signedIn, response: response, lines: bufio.NewScanner(response.Body)}
	var first struct{ Session string }
	if s.lines.Scan(); json.Unmarshal(s.lines.Bytes(), &first) != nil || first.Session == "" {
		s.close()
		return nil, fmt.Errorf("%s: %s", response.Status, s.lines.Text())
	}
	s.session = first.Session
	return s, nil
}

func (s *plainScreen) close() { s.response.Body.Close() }

// expect reads on to a line with some text, and returns what would confirm it.
func (s *plainScreen) expect(text string) (confirmation string) {
	s.T.Helper()
	for s.confirm("{}"); s.lines.Scan(); {
		var line struct {
			Tenure uint64
			Values []struct{ Seq uint64 }
		}
		if Must(s.T, json.Unmarshal(s.lines.Bytes(), &line)); strings.Contains(s.lines.Text(), text) {
			if len(line.Values) == 0 {
				return ""
			}
			return fmt.Sprintf(`{"tenure":%d,"seq":%d}`, line.Tenure, line.Values[len(line.Values)-1].Seq)
		} else if line.Values != nil {
			s.T.Fatalf("the screen got %s, and not %s", s.lines.Text(), text)
		}
	}
	s.T.Fatalf("the screen was closed before it got %s", text)
	return ""
}

func (s *plainScreen) confirm(confirmation string) {
	s.Expect("POST /v1/page/screen/"+s.session, confirmation, 200, "majority")
}
