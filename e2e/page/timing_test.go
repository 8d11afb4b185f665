package page

import (
	"flag"
	"fmt"
	"path/filepath"
	"strings"
	"testing"
	"time"

	. "github.com/hearthnet/bodyline/e2e/harness"
)

var timedProgram = flag.String("page.program", "", "a `program` on which to time the page")

// TestTimeThePage prints what the page costs. It judges nothing but that the page works.
func TestTimeThePage(t *testing.T) {
	if *timedProgram == "" {
		t.Skip("give -page.program FILE to time the page")
	}
	b := NewBrowser(t)
	k := Up(t, t.TempDir(), *timedProgram)
	address, began := Link(t, k.Dir("host1")), time.Now()
	b.Open(address)
	b.Await("document.querySelector('.chip')")
	t.Logf("from the link to the graph: %v", time.Since(began).Round(time.Millisecond))
	b.Look(strings.TrimSuffix(filepath.Base(*timedProgram), ".hcl"))

	// Another address of the same origin has the token too, and does not poll.
	b.Open(b.Eval("location.origin") + "/healthz")
	pace := 0
	measure := func(what, path string, rounds, pause int) {
		b.Eval(fmt.Sprintf(`(window.timed = null, (async () => {
			const headers = {Authorization: "Bearer " + localStorage["token:" + localStorage.body]}, times = [];
			let text;
			for (let i = 0; i < %d; i++) {
				await new Promise(resolve => setTimeout(resolve, %d));
				const began = performance.now();
				text = await (await fetch(%q, {headers})).text();
				times.push(performance.now() - began);
			}
			window.timed = {median: times.sort((a, b) => a - b)[times.length >> 1].toFixed(1), bytes: text.length, pace: JSON.parse(text).pace ?? 0};
		})())`, rounds, pause, path))
		b.Await("window.timed")
		t.Logf("%s %s: %s ms, %s bytes", path, what, b.Eval("timed.median"), b.Eval("timed.bytes"))
		_, err := fmt.Sscan(b.Eval("timed.pace"), &pace)
		Must(t, err)
	}
	for _, path := range []string{"/v1/status", "/v1/plan", "/v1/traffic", "/v1/page/layout", "/v1/page/pulse"} {
		measure("back to back", path, 21, 0)
	}
	measure("refreshed", "/v1/page/pulse", 5, pace+20)
}
