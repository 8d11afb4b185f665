package judge

import (
	"slices"
	"testing"
	"time"

	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/core/view"
)

func TestABackupKeyEndsOnlyWithTheTokenThatFirstAddedIt(t *testing.T) {
	household, operator := view.Issuer{Member: 1}, view.Issuer{Token: ident.Sum([]byte("operator"))}
	v := &view.View{Members: []view.Member{{ID: 1}}, Tokens: []view.Token{{Secret: operator.Token, Issuer: household}}}
	schedule := func(by *view.Issuer, keys ...string) (accepted bool) {
		next := *v
		applyBackupSchedule(&next, &view.BackupSchedule{Every: time.Hour, Recipients: keys}, 0)
		if accepted = noteKeyIssuers(&next, v, by) == nil; accepted {
			v = &next
		}
		return accepted
	}
	if !schedule(nil, "old") || !schedule(&household, "old", "ours") || !schedule(&operator, "old", "ours", "theirs") || !schedule(&household, "theirs", "ours", "old") {
		t.Fatal("a schedule was refused")
	}
	handOver := &view.Ending{Unnamed: true, Keep: true, Heir: operator}
	v.Tokens[0].Issuer = operator
	new(Metadata).endBackupKeys(v, household, handOver, fateOf(v, household, handOver))
	ending := &view.Ending{Unnamed: true}
	new(Metadata).endBackupKeys(v, operator, ending, fateOf(v, operator, ending))
	if v.Tokens = nil; !slices.Equal(v.BackupKeys(), []string{"ours", "old"}) {
		t.Fatalf("the revocation left %v", v.BackupKeys())
	}
	if schedule(&view.Issuer{}, "theirs", "ours", "old") || schedule(&operator, "theirs") {
		t.Error("a request from before the revocation brought the key back")
	}
}
