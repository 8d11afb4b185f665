package trial

import (
	"strings"
	"testing"

	"github.com/hearthnet/bodyline/internal/lab/testkit"
	"github.com/hearthnet/bodyline/internal/lang/kinds"
	"github.com/hearthnet/bodyline/internal/lang/program"
)

const garden = `input "in" { type = int }; map "far" {; from = in; to = value;}
	sequence "run" {; from = far; steps = [{ emit = "open" }, { wait = "10m", emit = "shut" }];}
	mqtt_out "valve" {; from = run; broker = "mqtt://hub.example"; topic = "valve"; expiry = "1m";}
	mqtt_out "own" {; from = in; topic = "own"; expiry = "1m";}
	history "kept" { from = run }
	input "other" { type = int }; delay "spaced" {; from = other; spacing = "1s";}`

func TestCasesPlayAbsencesAndExpiry(t *testing.T) {
	p, err := program.Compile("p.hcl", []byte(strings.ReplaceAll(garden, ";", "\n")), kinds.Builtin(), nil)
	testkit.Must(t, err)
	const send, hour = `send "in" { value = 1 };`, `wait { for = "1h" };`
	const both, nothing = `expect "valve" { values = [{ payload = "open" }, { payload = "shut" }] };`, `expect "valve" { values = [] };`
	const opened, oneExpires = `expect "valve" { payload = "open" };`, `expect "errors" { value = "valve: expired: it waited %s, and its expiry is 1m0s" };`
	waited := func(time string) string { return strings.Replace(oneExpires, "%s", time, 1) }
	for steps, fails := range map[string]string{
		send + hour + both:                                           "",
		send + `down { for = "10m59s" };` + both:                     "",
		send + `down { for = "12m" };` + opened + waited("2m0s"):     "",
		`away "far" { for = "59s" };` + send + nothing + hour + both: "",
		`away "far" { for = "5m" };` + send + hour + `expect "valve" { payload = "shut" };` + waited("5m0s"): "",
		send + `away "valve" { for = "20m" };` + hour + opened + waited("10m0s"):                             "",
		`away "own" { for = "2m" };` + send + hour + `expect "errors" { value = "own: expired" }`:            "",

		send + `down { for = "1h" }; query "kept" {; end = "2026-01-05T12:11:00Z"; values = ["open", "shut"];};` + waited("50m0s"): "",

		send + `down { for = "12m" };` + opened:                           "valve: expired",
		`away "farr" { for = "1s" };` + nothing:                           `did you mean "far"?`,
		`away "in" { for = "1s" };` + nothing:                             "takes its values from others",
		`away "far" {};` + nothing:                                        `write away "name"`,
		`away "far" { for = "0s" };` + nothing:                            "cannot be away for 0s",
		`away "spaced" { for = "1s" };` + nothing:                         "spaced always sees the present",
		`away "far" { for = "1m" }; away "run" { for = "1m" };` + nothing: "still away",
		`away "far" { for = "1m" }; down { for = "1s" };` + nothing:       "still away",
		`away "far" { for = "1m" }; deploy {};` + nothing:                 "still away",
	} {
		results, err := Run(p, kinds.Builtin(), "t.hcl", []byte("case \"c\" {\n"+strings.ReplaceAll(steps, ";", "\n")+"\n}"))
		var got string
		if err != nil {
			got = err.Error()
		} else {
			got = results[0].Failure
		}
		if !strings.Contains(got, fails) || (got == "") != (fails == "") {
			t.Errorf("%s\n got %s\nwant %s", steps, got, fails)
		}
	}
}
