package ledger

import (
	"strings"
	"testing"
)

func TestABookmarkPassesFromTenureToTenure(t *testing.T) {
	r := newRig(t)
	mark := func(tenure uint64, text *string) Command {
		return Command{Bookmark: &Bookmark{Component: "sensor", Tenure: tenure, Text: text}}
	}
	old := r.View.Tenures["sensor"].ID
	r.must(mark(old, new("here")))
	r.restart()
	r.host.Boot++
	r.replan()
	present := r.View.Tenures["sensor"].ID
	if _, rejection := r.command(mark(old, new("late"))); rejection == nil || rejection.Kind != Superseded {
		t.Fatalf("an ended tenure's bookmark met %v", rejection)
	}
	if _, rejection := r.command(mark(present, new(strings.Repeat("x", maxBookmarkBytes+1)))); rejection == nil {
		t.Fatal("a bookmark past the limit was taken")
	}
	if got := r.must(mark(present, nil)).Bookmark; got != "here" {
		t.Fatalf("the bookmark is %q", got)
	}
}
