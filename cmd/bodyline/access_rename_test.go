package main

import (
	"fmt"
	"strings"
	"testing"

	"github.com/hearthnet/bodyline/internal/lab/known"
)

func TestAGuestsCommandLinksAFileIntoAnotherOfItsFolders(t *testing.T) {
	if ranElsewhere(t) {
		return
	}
	linkBetweenFolders(t, "ln a")
}

// journal/bugs/confined-rename-fails.md
func TestAGuestsCommandLinksAFileThatItNamesByADescriptor(t *testing.T) {
	if ranElsewhere(t) || known.Bug(t, "cross-device link") {
		return
	}
	linkBetweenFolders(t, "exec 7<. && ln /dev/fd/7/a")
}

func linkBetweenFolders(t *testing.T, link string) {
	shared := newDevice(t, "shared").found("storage")
	guest, body := guestOn(t, shared, "exec")
	succeed(t, "allow", "command", "--dir", shared.dir, "--body", body, "--", "sh")
	inbox, done := shared.offerFolder(body), shared.offerFolder(body)
	script := fmt.Sprintf(`cd %q && touch a && %s %q 2>&1 && echo linked; true`, inbox, link, done)
	guest.deploy(fmt.Sprintf("input \"in\" { type = int }\nexec \"try\" {\n from = in\n command = [\"sh\", \"-c\", %q]\n}\noutput \"out\" { from = try }\n", script))
	guest.send("in", "1")
	if said := guest.do("recv", "out", "--count", "1"); !strings.Contains(said, "linked") {
		t.Errorf("the command said %s", said)
	}
}
