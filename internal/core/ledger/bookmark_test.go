package ledger

import (
	"strings"
	"testing"

	"github.com/hearthnet/bodyline/internal/core/judge"
	"github.com/hearthnet/bodyline/internal/core/record"
)

func TestABookmarkPassesFromTenureToTenure(t *testing.T) {
	r := newRig(t)
	mark := func(tenure uint64, text *string) record.Command {
		return record.Command{Bookmark: &record.Bookmark{Component: "sensor", Tenure: tenure, Text: text}}
	}
	old := r.View.Tenures["sensor"].ID
	r.must(mark(old, new("here")))
	r.restart()
	r.host.Boot++
	r.replan()
	present := r.View.Tenures["sensor"].ID
	if _, rejection := r.command(mark(old, new("late"))); rejection == nil || rejection.Kind != record.Superseded {
		t.Fatalf("an ended tenure's bookmark met %v", rejection)
	}
	if _, rejection := r.command(mark(present, new(strings.Repeat("x", judge.MaxBookmarkBytes+1)))); rejection == nil {
		t.Fatal("a bookmark past the limit was taken")
	}
	if got := r.must(mark(present, nil)).Bookmark; got != "here" {
		t.Fatalf("the bookmark is %q", got)
	}
}

func TestADeployAsksBeforeItDiscardsACustomSourcesBookmark(t *testing.T) {
	r, custom, edited := newRig(t), program(), program()
	custom.Components[3].Needs = []string{"kind:sensor"}
	edited.Components[3].Needs, edited.Components[3].State = custom.Components[3].Needs, "int"
	r.must(record.Command{Deploy: &record.Deploy{Program: custom}})
	r.replan()
	r.must(record.Command{Bookmark: &record.Bookmark{Component: "sensor", Tenure: r.View.Tenures["sensor"].ID, Text: new("here")}})
	result, rejection := r.command(record.Command{Deploy: &record.Deploy{Program: edited}})
	if rejection == nil || len(result.Changes) != 1 || strings.Join(result.Changes[0].Discards, "") != "its bookmark" {
		t.Fatalf("the deploy gave %v: %v", result.Changes, rejection)
	}
}
