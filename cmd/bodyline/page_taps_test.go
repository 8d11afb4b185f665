package main

import (
	"fmt"
	"strings"
	"testing"
)

// tap has the page send numbers at once, as if so many milliseconds ago, and returns what it says of each.
func (b *tab) tap(numbers string, ago int) string {
	b.eval(fmt.Sprintf(`import("/page/send.js").then(async ({ deliver }) => {
		const [numbers, real] = [[%s], Date.now];
		const reports = numbers.map(() => document.createElement("output"));
		Date.now = () => real() - %d;
		const sent = numbers.map((n, i) => deliver("numbers", String(n), 0, reports[i]));
		Date.now = real;
		await Promise.all(sent);
		window.told = reports.map((report) => report.textContent).join();
	})`, numbers, ago))
	b.await("window.told")
	return b.eval("told")
}

func TestATapThatIsOverdueWhenItsHostReadsItIsNotSaved(t *testing.T) {
	t.Parallel()
	b := newBrowser(t)
	dir, _ := alone(t)
	b.open(link(t, dir))
	b.sees("#verdict", "Everything is running")
	if told := b.tap("100", 60_000); !strings.HasPrefix(told, "Refused") {
		t.Fatalf("of an overdue tap, the page says %q", told)
	}
	b.send("numbers", "value", "1")
	receiveSums(t, dir, 1, 1)
}

func TestTapsAreSavedInTheirOrder(t *testing.T) {
	t.Parallel()
	b := newBrowser(t)
	dir, _ := alone(t)
	b.open(link(t, dir))
	b.sees("#verdict", "Everything is running")
	// The first request is held up on its way.
	b.eval(`((direct) => {
		window.fetch = async (path, options) => {
			if (options.body === "1") await new Promise((resolve) => setTimeout(resolve, 300));
			return direct(path, options);
		};
	})(fetch)`)
	b.tap("1, 2, 3", 0)
	receiveSums(t, dir, 1, 3)
}
