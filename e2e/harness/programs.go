package harness

import (
	"fmt"
)

const TwoApps = `
input "ask" { type = int }
output "told" { from = ask }
input "private_in" { type = int }
output "private_out" { from = private_in }
`

const Family = "../testdata/family.hcl"

// MeterProgram has no source and no effect.
const MeterProgram = "input \"meter\" { type = int }\noutput \"readings\" { from = meter }\n"

const RelayProgram = "input \"in\" { type = string }\noutput \"out\" { from = in }\n"

const PassOnText = "input \"in\" { type = string }\noutput \"out\" { from = in }\n"

func PassOn(version int) string {
	return fmt.Sprintf("name = \"v%d\"\ninput \"in\" { type = int }\noutput \"out\" { from = in }\n", version)
}
