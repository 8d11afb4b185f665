package access

import (
	"testing"

	"github.com/hearthnet/bodyline"
	. "github.com/hearthnet/bodyline/e2e/harness"
	"github.com/hearthnet/bodyline/internal/host/allow"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

func TestAChoiceOfConfinementChangesNoBodysRank(t *testing.T) {
	testkit.Long(t)
	e := NewCoop(t)
	e.Found("new")
	e.Found("old")
	own, tenant := Fetch[bodyline.Status](t, "status", "--dir", e.Dir("new")).Body, Fetch[bodyline.Status](t, "status", "--dir", e.Dir("old")).Body
	first := func(body string, args ...string) bool {
		allowed := Fetch[allow.Allowance](t, append(args, "--dir", e.Dir("new"), "--body", body)...)
		return allowed.DialsAnywhere()
	}
	if !first(own, "deny", "unconfined") {
		t.Error("the first Body became a later one when its commands were confined")
	}
	e.Coop(0, "", "replace", "old", "new", "--dir", e.Dir("new"), "--select", "name=old", "--keep-tokens")
	if first(tenant, "allow") {
		t.Error("the tenant came first on a host that has a first Body")
	}
	if first(tenant, "allow", "unconfined") {
		t.Error("the tenant became first when its commands were trusted")
	}
}
