package main

import (
	"fmt"
	"strings"
	"testing"
)

func TestAGuestsCommandLinksAFileIntoAnotherOfItsFolders(t *testing.T) {
	if ranElsewhere(t) {
		return
	}
	shared := newDevice(t, "shared").found("storage")
	guest, body := guestOn(t, shared, "exec")
	succeed(t, "allow", "command", "--dir", shared.dir, "--body", body, "--", "sh")
	inbox, done := shared.offerFolder(body), shared.offerFolder(body)
	script := fmt.Sprintf(`cd %q && touch a && ln a %q 2>&1 && echo linked; true`, inbox, done)
	guest.deploy(fmt.Sprintf("input \"in\" { type = int }\nexec \"try\" {\n from = in\n command = [\"sh\", \"-c\", %q]\n}\noutput \"out\" { from = try }\n", script))
	guest.send("in", "1")
	if said := guest.do("recv", "out", "--count", "1"); !strings.Contains(said, "linked") {
		t.Errorf("the command said %s", said)
	}
}
