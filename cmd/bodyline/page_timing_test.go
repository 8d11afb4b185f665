package main

import (
	"flag"
	"fmt"
	"path/filepath"
	"strings"
	"testing"
	"time"
)

var timedProgram = flag.String("page.program", "", "a `program` on which to time the page")

// TestTimeThePage prints what the page costs. It judges nothing but that the page works.
func TestTimeThePage(t *testing.T) {
	if *timedProgram == "" {
		t.Skip("give -page.program FILE to time the page")
	}
	b := newBrowser(t)
	k := up(t, t.TempDir(), *timedProgram)
	address, began := link(t, k.dir("host1")), time.Now()
	b.open(address)
	b.await("document.querySelector('.chip')")
	t.Logf("from the link to the graph: %v", time.Since(began).Round(time.Millisecond))
	b.look(strings.TrimSuffix(filepath.Base(*timedProgram), ".hcl"))

	// Another address of the same origin has the token too, and does not poll.
	b.open(b.eval("location.origin") + "/healthz")
	pace := 0
	measure := func(what, path string, rounds, pause int) {
		b.eval(fmt.Sprintf(`(window.timed = null, (async () => {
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
		b.await("window.timed")
		t.Logf("%s %s: %s ms, %s bytes", path, what, b.eval("timed.median"), b.eval("timed.bytes"))
		_, err := fmt.Sscan(b.eval("timed.pace"), &pace)
		must(t, err)
	}
	for _, path := range []string{"/v1/status", "/v1/plan", "/v1/traffic", "/v1/page/layout", "/v1/page/pulse"} {
		measure("back to back", path, 21, 0)
	}
	measure("refreshed", "/v1/page/pulse", 5, pace+20)
}
