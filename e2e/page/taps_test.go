package page

import (
	"strings"
	"testing"

	. "github.com/hearthnet/bodyline/e2e/harness"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

func TestATapThatIsOverdueWhenItsHostReadsItIsNotSaved(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	b := NewBrowser(t)
	dir, _ := Alone(t)
	b.Open(Link(t, dir))
	b.Sees("#verdict", "Everything is running")
	if told := b.Tap("100", 60_000); !strings.HasPrefix(told, "Refused") {
		t.Fatalf("of an overdue tap, the page says %q", told)
	}
	b.Send("numbers", "value", "1")
	ReceiveSums(t, dir, 1, 1)
}

func TestTapsAreSavedInTheirOrder(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	b := NewBrowser(t)
	dir, _ := Alone(t)
	b.Open(Link(t, dir))
	b.Sees("#verdict", "Everything is running")
	// The first request is held up on its way.
	b.Eval(`((direct) => {
		window.fetch = async (path, options) => {
			if (options.body === "1") await new Promise((resolve) => setTimeout(resolve, 300));
			return direct(path, options);
		};
	})(fetch)`)
	b.Tap("1, 2, 3", 0)
	ReceiveSums(t, dir, 1, 3)
}
