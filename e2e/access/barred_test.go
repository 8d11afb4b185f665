package access

import (
	"slices"
	"strings"
	"testing"

	"github.com/hearthnet/bodyline"
	. "github.com/hearthnet/bodyline/e2e/harness"
)

func TestASharedHostSaysWhomItMayNotDialUntilThatMemberCalls(t *testing.T) {
	t.Parallel()
	shared, other := NewDevice(t, "shared").Found("storage"), NewDevice(t, "other").Found("storage")
	later := Fetch[struct{ Body string }](t, "init", "--another", "--name", "shared", "--dir", shared.Dir).Body
	other.Kill()
	code := strings.TrimSpace(shared.Do("invite", "--body", later))
	Expect(t, 0, "will look for its members at 127.", "", "join", code, "--name", "other", "--dir", other.Dir)
	barred := func() bool {
		status := Fetch[bodyline.Status](t, "status", "--body", later, "--dir", shared.Dir)
		return slices.ContainsFunc(status.Troubles, func(trouble bodyline.Trouble) bool { return trouble.Kind == "barred" })
	}
	Eventually(t, "the report", barred)
	other.Run()
	Eventually(t, "the report to end", func() bool { return !barred() })
}
