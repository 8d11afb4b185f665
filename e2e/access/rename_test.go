package access

import (
	"fmt"
	"strings"
	"testing"

	. "github.com/hearthnet/bodyline/e2e/harness"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

func TestAGuestsCommandLinksAFileIntoAnotherOfItsFolders(t *testing.T) {
	testkit.Long(t)
	if ranElsewhere(t) {
		return
	}
	linkBetweenFolders(t, "ln a")
}

// journal/bugs/confined-rename-fails.md
func TestAGuestsCommandLinksAFileThatItNamesByADescriptor(t *testing.T) {
	testkit.Long(t)
	if ranElsewhere(t) {
		return
	}
	linkBetweenFolders(t, "exec 7<. && ln /dev/fd/7/a")
	linkBetweenFolders(t, "exec 7<a && ln -L /proc/self/fd/7")
}

func linkBetweenFolders(t *testing.T, link string) {
	shared := NewDevice(t, "shared").Found("storage")
	guest, body := GuestOn(t, shared, "exec")
	Succeed(t, "allow", "command", "--dir", shared.Dir, "--body", body, "--", "sh")
	inbox, done := offerFolder(shared, body), offerFolder(shared, body)
	script := fmt.Sprintf(`cd %q && touch a && %s %q 2>&1 && echo linked; true`, inbox, link, done)
	guest.Deploy(fmt.Sprintf("input \"in\" { type = int }\nexec \"try\" {\n from = in\n command = [\"sh\", \"-c\", %q]\n}\noutput \"out\" { from = try }\n", script))
	guest.Send("in", "1")
	if said := guest.Do("recv", "out", "--count", "1"); !strings.Contains(said, "linked") {
		t.Errorf("the command said %s", said)
	}
}
