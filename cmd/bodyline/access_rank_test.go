package main

import (
	"testing"

	"github.com/hearthnet/bodyline"
	"github.com/hearthnet/bodyline/internal/host/allow"
)

func TestAChoiceOfConfinementChangesNoBodysRank(t *testing.T) {
	e := newEstate(t)
	e.found("new")
	e.found("old")
	own, tenant := fetch[bodyline.Status](t, "status", "--dir", e.dir("new")).Body, fetch[bodyline.Status](t, "status", "--dir", e.dir("old")).Body
	first := func(body string, args ...string) bool {
		allowed := fetch[allow.Allowance](t, append(args, "--dir", e.dir("new"), "--body", body)...)
		return allowed.DialsAnywhere()
	}
	if !first(own, "deny", "unconfined") {
		t.Error("the first Body became a later one when its commands were confined")
	}
	e.coop(0, "", "replace", "old", "new", "--dir", e.dir("new"), "--select", "name=old", "--keep-tokens")
	if first(tenant, "allow") {
		t.Error("the tenant came first on a host that has a first Body")
	}
	if first(tenant, "allow", "unconfined") {
		t.Error("the tenant became first when its commands were trusted")
	}
}
