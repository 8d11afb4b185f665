package process_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/hearthnet/bodyline/internal/lab/testkit"
	"github.com/hearthnet/bodyline/internal/lang/kinds/device/rig"
)

func TestAllThatACommandStartedEndsAtItsTimeout(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	for name, script := range map[string]string{
		"in another group": `timeout 50 sh -c "$1" "$0"; true`, "an orphan": `(timeout 50 sh -c "$1" "$0" &); sleep 50`, "in another session": `setsid sh -c "$1" "$0"; true`,
		"a daemon": `(setsid sh -c "$1" "$0" &); sleep 50`,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			note := filepath.Join(t.TempDir(), "pid")
			r := rig.New(t, `exec "it" { ; from = in ; timeout = "1s" ; command = ["sh", "-c", %q, %q, "echo $$ >$0; exec sleep 50"] ; }`, script, note)
			var child int
			r.Eventually("the child has run", func() bool {
				rig.Mentions(t, r.Expect("", "unsure"), "was stopped")
				text, _ := os.ReadFile(note)
				_, err := fmt.Sscanln(string(text), &child)
				return err == nil
			})
			r.Eventually("it has ended", func() bool {
				state, err := os.ReadFile(fmt.Sprintf("/proc/%d/stat", child))
				return err != nil || strings.Contains(string(state), ") Z")
			})
		})
	}
}
