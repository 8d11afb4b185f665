package main

import (
	"testing"

	"github.com/hearthnet/bodyline/internal/lab/known"
)

// resumesAtAnotherOutput has a watcher that has seen three values resume once another output, with so many, has taken the name.
func resumesAtAnotherOutput(t *testing.T, sent int) {
	const inputs = "input \"a\" { type = int }\ninput \"b\" { type = int }\n"
	d := newDevice(t, "pi").found("storage")
	d.deploy(inputs + "output \"screen\" { from = a }\noutput \"next\" { from = b }")
	expect(t, 0, "saved", numbers(1, 3), "send", "a", "--dir", d.dir)
	expect(t, 0, "saved", numbers(1, sent), "send", "b", "--dir", d.dir)
	values(t, d.dir, "screen", "1", "2", "3")
	d.deploy(inputs + "output \"next\" { from = b }")
	d.deploy(inputs + "output \"screen\" {\nfrom = b\nrenamed_from = \"next\"\n}")
	expect(t, 1, "another stream", "", "recv", "screen", "--watch", "--after", "3", "--count", "1", "--dir", d.dir)
}

func TestAWatcherCannotResumePastAnOutputsEnd(t *testing.T) {
	t.Parallel()
	resumesAtAnotherOutput(t, 1)
}

func TestAWatcherCannotResumeWithAnotherOutputsNumber(t *testing.T) {
	if t.Parallel(); !known.Bug(t, "exit 0, want 1") {
		resumesAtAnotherOutput(t, 5)
	}
}
