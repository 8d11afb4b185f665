package cli

import (
	"strings"
	"testing"

	bodyline "github.com/hearthnet/bodyline"
	. "github.com/hearthnet/bodyline/e2e/harness"
)

func TestABodyIsFoundByThePresentName(t *testing.T) {
	t.Parallel()
	d := NewDevice(t, "server").Found("storage")
	first := Fetch[bodyline.Status](t, "status", "--dir", d.Dir).Body
	d.Do("init", "--another")
	d.Do("label", "name=home", "--body", first)
	if got := d.Do("label", "--body", "home"); !strings.Contains(got, "home") {
		t.Fatalf("the labels are %q", got)
	}
	d.Do("label", "name=old", "--body", first)
	Expect(t, 1, "belongs to no Body", "", "label", "--body", "home", "--dir", d.Dir)
}
