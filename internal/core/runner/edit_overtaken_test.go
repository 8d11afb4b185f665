package runner

import (
	"fmt"
	"strings"
	"testing"
	"time"
)

// See journal/bugs/edit-overtakes-waiting-values.md and journal/edits-under-test.md.

func TestADeployAsksOnlyIfItChangesWhatWaitingValuesHaveYetToMeet(t *testing.T) {
	t.Parallel()
	const source = `input "in" { type = int }; input "side" { type = int }; variable "limit" { start = 30 };
		map "far" {; from = in; to = value;}; filter "hot" {; from = [far]; when = value > limit;}; output "out" { from = hot };
		map "aside" {; from = side; to = value + 1;}; http "fan" {; from = far; url = "http://fan/a"; headers = { "X-Room" = "den" }; body = "on";};`
	for name, c := range map[string]struct {
		edit  []string
		asked string
	}{
		"an expression":      {[]string{"value > limit", "value < limit"}, "hot"},
		"the stopped block":  {[]string{"to = value;", "to = value * 2;"}, "far"},
		"a lost connection":  {[]string{"from = [far]", "from = [side]"}, "hot"},
		"an action's body":   {[]string{`"on"`, `"off"`}, "fan"},
		"an action's header": {[]string{"den", "hall"}, "fan"},
		"a removed effect":   {[]string{source[strings.Index(source, "http "):], ""}, "fan"},

		"another branch":     {edit: []string{"value + 1", "value + 2"}},
		"an address":         {edit: []string{"fan/a", "fan/b"}},
		"needs":              {edit: []string{"to = value;", `to = value; needs = ["attic"];`}},
		"a further source":   {edit: []string{"from = [far]", "from = [far, side]"}},
		"a wider input":      {edit: []string{`"in" { type = int }`, `"in" { type = float }`}},
		"a renamed variable": {edit: []string{`"limit" { start = 30 }`, `"top" {; start = 30; renamed_from = "limit";}`, "> limit", "> top"}},
	} {
		t.Run(name, func(t *testing.T) {
			o, edited := newOwner(t, source), strings.NewReplacer(c.edit...).Replace(source)
			o.sleep("far")
			o.tellLater("in", "25")
			o.asks(edited, c.asked)
			o.sleep("")
			o.endAction("fan", 1)
			o.asks(edited, "")
		})
	}
}

func TestADeployAsksIfABlockComesToReadAWaitingSourceInAnotherWay(t *testing.T) {
	t.Parallel()
	const base = `input "in" { type = int }; input "side" { type = int }; map "far" {; from = in; to = value;}; output "out" { from = it };`
	const variable, sequence = `variable "it" {; start = 0; from = %s; get = far;}`, `sequence "it" {; from = %s; cancel = %s; steps = [{ wait = "1s", emit = value }];}`
	for before, after := range map[string]string{
		fmt.Sprintf(variable, "side"):        fmt.Sprintf(variable, "[far, side]"),
		fmt.Sprintf(sequence, "side", "far"): fmt.Sprintf(sequence, "far", "side"),
	} {
		o := newOwner(t, base+before)
		o.sleep("far")
		o.tellLater("in", "1")
		o.waitsFor(base+after, "it")
	}
}

func TestADeployAsksIfWaitingValuesWouldComeOutInAnotherField(t *testing.T) {
	t.Parallel()
	const base = `input "in" { type = string }; input "side" { type = string }; map "far" {; from = in; to = value;}; output "out" {; from = it; keep = 1;};`
	const parse, combine = `parse "it" {; from = far; type = { %s = float };}`, `combine "it" { from = { %s } }`
	for _, c := range [][3]string{
		{parse, "temp", "hum"},
		{combine, "p = far, q = side", "q = far, p = side"},
		{combine, "p = far, q = side", "p = far, r = side"},
		{combine, "p = far", "p = far, q = side"},
	} {
		o := newOwner(t, base+fmt.Sprintf(c[0], c[1]))
		o.sleep("far")
		o.tellLater("in", `"{}"`)
		if text, _ := o.said(base+fmt.Sprintf(c[0], c[2]), false); !strings.Contains(text, "{it edited  [the meaning") && !strings.Contains(text, "{it edited  [earlier values") {
			t.Errorf("from %s to %s it says %s", c[1], c[2], text)
		}
	}
}

func TestADeployAsksWhileAWaitingValueWouldEndARunningWait(t *testing.T) {
	t.Parallel()
	const base = `input "in" { type = int }; input "span" { type = duration }; variable "linger" {; from = span; type = duration; start = "1h";};
		debounce "calm" {; from = in; for = linger;}; output "out" { from = %s }`
	o := newOwner(t, fmt.Sprintf(base, "calm"))
	o.tellLater("in", "1")
	o.without("linger")
	o.tellLater("span", `"1ms"`)
	o.asks(fmt.Sprintf(base, "in"), "out")
}

const scene = `input "in" { type = int }; variable "level" { start = 1 }; map "far" {; from = in; to = value;};
	mqtt_out "say" {; from = %s; topic = "scene/${value}";};`

const hearsScene = `mqtt_in "hear" {; topic = "scene/+"; payload = int; retained = "ignore";}; http "lamp" {; from = hear; url = "http://lamp"; body = "on";}`

func TestADeployFollowsWaitingValuesThroughTheBodysBroker(t *testing.T) {
	t.Parallel()
	says := fmt.Sprintf(scene, "far")
	for _, c := range []struct{ before, after, asked string }{
		{"", hearsScene, "hear"},
		{hearsScene, strings.Replace(hearsScene, `"on"`, `"off"`, 1), "lamp"},
		{"", strings.Replace(hearsScene, "scene/", "other/", 1), ""},
	} {
		o := newOwner(t, says+c.before)
		o.asks(says+c.after, "")
		o.sleep("far")
		o.tellLater("in", "1")
		o.asks(says+c.after, c.asked)
	}
}

func TestADeployAsksBeforeItEditsABlockAtTheBodysBrokerAheadOfWaitingValues(t *testing.T) {
	t.Parallel()
	source := fmt.Sprintf(scene, "far") + hearsScene
	for name, c := range map[string]struct{ before, after, asked string }{
		"a payload":        {`${value}";`, `${value}"; payload = 0 - value;`, "say"},
		"retain":           {`${value}";`, `${value}"; retain = true;`, "say"},
		"a topic":          {`${value}";`, `${value + 1}";`, "say"},
		"a path":           {"payload = int;", `payload = int; path = ["b"];`, "hear"},
		"a further source": {`from = far; topic`, `from = [far, side]; topic`, ""},
	} {
		t.Run(name, func(t *testing.T) {
			source := source + `; input "side" { type = int }`
			o := newOwner(t, source)
			o.sleep("far")
			o.tellLater("in", "1")
			o.asks(strings.Replace(source, c.before, c.after, 1), c.asked)
		})
	}
}

func TestADryRunNamesAnEffectThatActsThroughTheBodysBroker(t *testing.T) {
	t.Parallel()
	o := newOwner(t, fmt.Sprintf(scene, "far")+hearsScene)
	o.says(fmt.Sprintf(scene, "level")+hearsScene, false, `"lamp","action":"kept","notes":["it acts once on any present value of level"]`)
}

func TestADryRunNamesAnEffectBehindAVariableThatHasYetToBegin(t *testing.T) {
	t.Parallel()
	const base = `input "in" { type = int };`
	const source = base + `variable "level" {; from = in; start = 1;};`
	o := newOwner(t, base)
	o.tellLater("in", "5")
	o.putWithout(source, "level")
	o.says(source+`http "lamp" {; from = level; url = "http://lamp";}`, false, "any present value of level")
}

func TestADeployAsksIfAPresentValueThatIsOwedWouldChangeItsOutcome(t *testing.T) {
	t.Parallel()
	const base = `input "a" { type = int }; variable "level" { start = 1 }; variable "copy" {; from = level; start = 0;};`
	const both, lamp = `combine "both" { from = { a = a } };`, `output "lamp" { from = %s };`
	for name, c := range map[string]struct{ away, first, second string }{
		"it loses its source":        {"lamp", fmt.Sprintf(lamp, "level"), fmt.Sprintf(lamp, "a")},
		"it would get it twice":      {"lamp", fmt.Sprintf(lamp, "copy"), fmt.Sprintf(lamp, "[copy, level]")},
		"a new reader would lack it": {"both", both, both + fmt.Sprintf(lamp, "both")},
	} {
		t.Run(name, func(t *testing.T) {
			o := newOwner(t, base)
			o.tellLater("a", "5")
			o.putWithout(base+c.first, c.away)
			o.waitsFor(base+c.second, "lamp")
		})
	}
}

// See journal/bugs/present-value-sees-its-effects-time.md.
func TestAPresentValueIsJudgedByItsDeployThoughItsReaderSeesThePresent(t *testing.T) {
	t.Parallel()
	const base = `variable "armed" { start = true };`
	o := newOwner(t, base)
	o.putWithout(base+fmt.Sprintf(`filter "late" {; from = armed; when = unix(now) > %d;};
		delay "paced" {; from = late; spacing = "1s";}; output "siren" { from = paced }`, o.now/1e9+60), "paced")
	o.planAfter(time.Hour)
	o.letPass(time.Minute)
	o.shows("siren", "")
}

func TestASlotIsFilledAsOfItsDeployThoughAnotherComesFirst(t *testing.T) {
	t.Parallel()
	const source = `input "in" { type = int }; input "ask" { type = int }; map "when" {; from = in; to = unix(now);};
		variable "it" {; start = 0; from = %s; get = ask;}; output "out" { from = it };`
	o := newOwner(t, fmt.Sprintf(source, "in"))
	o.tellLater("in", "1")
	deployed := o.now / 1e9
	o.putWithout(fmt.Sprintf(source, "when"), "it")
	o.planAfter(time.Hour, "it")
	o.putWithout(fmt.Sprintf(source, "when")+`input "other" { type = int }`, "it")
	o.without()
	o.tellLater("ask", "1")
	o.shows("out", fmt.Sprint("0 1 ", deployed))
}
