package program_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/hearthnet/bodyline/internal/core/shape"
	"github.com/hearthnet/bodyline/internal/core/version"
	"github.com/hearthnet/bodyline/internal/lang/kinds"
	"github.com/hearthnet/bodyline/internal/lang/program"
)

// See journal/join-choice.md.

func compileWithDoors(language version.Number, rest string) (*shape.Program, error) {
	source := `input "front" { type = int }; input "back" { type = int }; const { room = "hall" };` + rest
	return program.Dialect{Language: language, AsWritten: true}.Compile("doors.hcl", []byte(strings.ReplaceAll(source, ";", "\n")), kinds.Builtin(), nil)
}

func TestOrdinaryJoinsNeedNoChoice(t *testing.T) {
	const doors, minus = `merge "doors" { from = [front, back] };`, `map "minus" {; from = FROM; to = -value;};`
	of := func(from string) string { return strings.Replace(minus, "FROM", from, 1) }
	for name, source := range map[string]string{
		"a fan-in":                  doors + `output "a" { from = doors }; output "b" { from = [front, back] }`,
		"a diamond":                 of("front") + `output "panel" { from = [front, minus] }`,
		"a diamond and a source":    of("front") + `output "panel" { from = [front, minus, back] }`,
		"a diamond behind a join":   doors + of("doors") + `output "panel" { from = [doors, minus] }`,
		"a timer behind a join":     doors + `debounce "calm" {; from = doors; for = "1s";}; output "panel" { from = [doors, calm] }`,
		"diamonds in a row":         doors + of("doors") + `debounce "calm" {; from = [doors, minus]; for = "1s";}; output "panel" { from = [calm, minus] }`,
		"one source goes round":     doors + of("front") + `output "panel" { from = [doors, minus] }`,
		"joins in front of a gate":  doors + of("[front, back]") + `gate "g" {; from = doors; by = minus; when = latest > 0;}; output "panel" { from = g }`,
		"two joins with two topics": `mqtt_out "a" {; from = [front, back]; topic = "${value}/a";}; mqtt_out "b" {; from = [front, back]; topic = "${value}/b";}`,
	} {
		if _, err := compileWithDoors(version.Newest, source); err != nil {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestAJoinThatMustWaitOrSwapSaysWhich(t *testing.T) {
	for meeting, source := range map[string]string{
		"panel": `merge "it" {; from = [front, back]; CHOICE;}; output "panel" { from = [it, front, back] }`,
		"lamp":  `debounce "it" {; from = [front, back]; for = "1s"; CHOICE;}; output "lamp" { from = [it, front] }`,
		"one MQTT topic": `debounce "it" {; from = [front, back]; for = "1s"; CHOICE;};
			mqtt_out "on" {; from = front; topic = "lamp";}; mqtt_out "off" {; from = it; topic = "lamp";}`,
	} {
		with := func(choice string) string { return strings.Replace(source, "CHOICE", choice, 1) }
		_, err := compileWithDoors(version.Newest, with(""))
		if err == nil || !strings.Contains(err.Error(), "front reaches "+meeting+" both through it and") || !strings.Contains(err.Error(), "one merge") {
			t.Errorf("%s: without a choice, the check gives %v", meeting, err)
		}
		var configs []string
		for _, choice := range []string{`if_stuck = "wait"`, `if_stuck = "pass"`} {
			p, err := compileWithDoors(version.Newest, with(choice))
			if err != nil {
				t.Fatalf("%s: %v", meeting, err)
			}
			for _, instance := range program.Load(p, kinds.Builtin()) {
				if instance.Err != nil {
					t.Errorf("%s: %v", meeting, instance.Err)
				}
			}
			configs = append(configs, p.Components[2].Config)
		}
		if configs[0] != configs[1] {
			t.Errorf("%s: another choice counts as an edit of the block", meeting)
		}
	}
}

func TestAProgramOfVersion5KeepsItsJoinAndHasItNamed(t *testing.T) {
	p, err := compileWithDoors(5, `merge "it" { from = [front, back] }; output "panel" { from = [it, front, back] }`)
	if err != nil {
		t.Fatal(err)
	}
	if got := program.UndecidedJoins(p); !slices.Equal(got, []string{"it"}) {
		t.Errorf("the undecided joins are %v", got)
	}
}

func TestARollbackNeedsNoChoice(t *testing.T) {
	former, err := compileWithDoors(5, `merge "it" { from = [front, back] }; output "panel" { from = [it, front, back] }`)
	if err != nil {
		t.Fatal(err)
	}
	p, err := program.Dialect{Language: version.Newest, AsWritten: true, Kept: true}.Compile("doors.hcl", []byte(former.Source), kinds.Builtin(), nil)
	if err != nil {
		t.Fatal(err)
	}
	if got := program.UndecidedJoins(p); !slices.Equal(got, []string{"it"}) {
		t.Errorf("the undecided joins are %v", got)
	}
}

func TestAChoiceThatCannotBeKeptIsRefused(t *testing.T) {
	for _, c := range []struct {
		language     version.Number
		source, want string
	}{
		{6, `merge "it" {; from = [front, back]; if_stuck = "skip";}`, `if_stuck is "wait" or "pass"`},
		{5, `merge "it" {; from = [front, back]; if_stuck = "pass";}`, "needs version 6"},
		{6, `merge "it" {; from = [front, back]; if_stuck = "pass";}; gate "g" {; from = it; by = back; when = true;}`, "it always waits"},
		{6, `variable "v" { start = 1 }; map "it" {; from = [front, back]; to = value + v; if_stuck = "pass";}`, "it always waits"},
	} {
		if _, err := compileWithDoors(c.language, c.source); err == nil || !strings.Contains(err.Error(), c.want) {
			t.Errorf("%s gives %v", c.source, err)
		}
	}
}

func TestOutputsAreKinIfTheyShareASourceAndCanShareATopic(t *testing.T) {
	for _, c := range []struct {
		from, first, second string
		kin                 bool
	}{
		{"front", `"lamp"`, `"lamp"`, true},
		{"back", `"lamp"`, `"lamp"`, false},
		{"front", `"lamp"`, `"lamp/2"`, false},
		{"front", `"hall/lamp"`, `"${const.room}/lamp"`, true},
		{"front", `"loft/lamp"`, `"${const.room}/lamp"`, false},
		{"front", `"lamp/2"`, `"lamp/${1 + 1}"`, true},
		{"front", `"lamp/3"`, `"lamp/${1 + 1}"`, false},
		{"front", `"lamp/2"`, `"lamp/${value}"`, true},
		{"front", `"a/${value}/set"`, `"a/${value}/get"`, false},
		{"front", `"a/${value}"`, `"${value}/b"`, true},
		{"front", `"aba"`, `"ab${value}ba"`, false},
		{"front", `"lamp"`, `value > 0 ? "fan" : "lamp"`, true},
		{"front", `"lamp"`, `value > 0 ? "fan" : "bell"`, false},
		{"front", `"a/on"`, `"a/${value > 0 ? "on" : "off"}"`, true},
		{"front", `"lamp"`, `lower("${value}")`, true},
		{"front", `"lamp/1"`, `"lamp/${random(0, 1000000)}"`, true},
		{"front", `"lamp/1"`, `"lamp/${hour(now)}"`, true},
		{"front", `"lamp/2"`, `"lamp/${v}"`, true},
	} {
		p, err := compileWithDoors(version.Newest, `zone = "UTC"; variable "v" { start = 1 }; mqtt_out "a" {; from = front; topic = `+c.first+`;};
			mqtt_out "b" {; from = `+c.from+`; topic = `+c.second+`;}`)
		if err != nil {
			t.Errorf("%+v: %v", c, err)
		} else if sets := shape.FindKin(p.Components).Sets; (len(sets) > 0) != c.kin {
			t.Errorf("%+v: the sets are %v", c, sets)
		}
	}
}
