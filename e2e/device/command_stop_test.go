package device

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	. "github.com/hearthnet/bodyline/e2e/harness"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

func TestAStopDuringTheWaitForAQuietJobLeavesNoDoubt(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	pi, folder := NewDevice(t, "pi").Found("storage,exec"), t.TempDir()
	const script = `echo 4711; (while kill -0 $$; do sleep 0.1; done; mkdir "$0/exited"; while [ -d "$0" ]; do sleep 0.1; done) &`
	pi.Deploy(fmt.Sprintf("input \"in\" { type = int }\nexec \"run\" {\n from = in\n timeout = \"1h\"\n command = [\"sh\", \"-c\", %q, %q]\n}\noutput \"out\" { from = run }\n", script, folder))
	pi.Send("in", "1")
	Eventually(t, "the command has exited", func() bool {
		_, err := os.Stat(filepath.Join(folder, "exited"))
		return err == nil
	})
	pi.Host.Stop()
	pi.Run().Await("a settled Body", Settled)
	if losses := pi.Do("losses"); strings.Contains(losses, "run") {
		t.Fatalf("the losses are %s", losses)
	}
	if report := pi.Do("recv", "errors", "--count", "1"); !strings.Contains(report, "has succeeded") || !strings.Contains(report, "4711") {
		t.Fatalf("the error is %s", report)
	}
}
