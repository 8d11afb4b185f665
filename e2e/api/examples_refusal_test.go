package api

import (
	"fmt"
	"testing"

	"github.com/hearthnet/bodyline/api"
	. "github.com/hearthnet/bodyline/e2e/harness"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

// See journal/bugs/examples-leave-a-hole.md.
func TestTheExampleClientsAccountForEveryValueOfARefusedList(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	dir, _ := Alone(t)
	Redeploy(t, dir, "input \"in\" { type = int }\noutput \"out\" { from = in }")
	access := accessTo(t, dir)
	python := Script(t, "python3", "-c", fmt.Sprintf(`
import bodyline, json
try: bodyline.Body(json.load(open(%q))).send("in", *["bad" if n in (1200, 1700) else n for n in range(1, 5001)])
except bodyline.Refused as refusal: print(refusal)`, access))
	node := Script(t, "node", "--input-type=module", "-e", fmt.Sprintf(`
		import { readFileSync } from "node:fs";
		import { Body } from %q;
		const values = Array.from({ length: 5000 }, (_, i) => ([1200, 1700].includes(i + 1) ? "bad" : i + 1));
		await new Body(JSON.parse(readFileSync(%q))).send("in", ...values).catch((refusal) => console.log(refusal.message));`, ExampleClient(t, "node"), access))
	const want = "value 1200: expected int, found \"bad\"; not saved: 1200, 1700; all others up to 2000 were saved; none after 2000 was sent\n"
	if python != want || node != want {
		t.Errorf("the clients said %q and %q", python, node)
	}
	if in := Fetch[api.Values](t, "show", "in", "--dir", dir).Components[0].Flow; in.In+in.Waiting != 2*1998 {
		t.Errorf("the input has had %+v", in)
	}
}
