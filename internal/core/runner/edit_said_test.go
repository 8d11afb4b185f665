package runner

import (
	"fmt"
	"strings"
	"testing"

	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/core/preview"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/view"
)

// said returns all that a dry run lists, and whether the deploy would ask.
func (o *owner) said(source string, back bool) (text string, asks bool) {
	next := o.checked(source, back)
	changes, err := preview.Changes(o.saved, next)
	o.must(err)
	_, rejection := preview.CheckDeploy(o.speculative, &record.Deploy{Program: next}, preview.Facts{})
	return fmt.Sprint(preview.CheckPreview(o.speculative, next, changes, preview.Facts{}).Changes), rejection != nil
}

// See journal/bugs/rollback-repeats-a-retained-press.md.
func TestADeployNamesWhatRetainedMessagesSetOffAndAsksIfTheyMayHaveBefore(t *testing.T) {
	t.Parallel()
	const rest, acts = `input "x" { type = int };`, "it acts on any retained message that is new to "
	for _, broker := range []string{"", `broker = "mqtt://hub.example";`} {
		garage := func(name, more string) string {
			return rest + fmt.Sprintf(`mqtt_in %q {; %s topic = "garage/+"; %s}; map "press" {; from = %[1]s; to = value;};
				http "door" {; from = press; url = "http://door";}`, name, broker, more)
		}
		expect := func(o *owner, source string, back, names, asks bool) {
			t.Helper()
			if text, asked := o.said(source, back); strings.Contains(text, acts) != names || asked != asks {
				t.Errorf("%s\nasks is %v, and it says %s", source, asked, text)
			}
		}
		o := newOwner(t, rest)
		expect(o, garage("button", ""), false, true, false)
		o.put(garage("button", ""))
		expect(o, garage("button", "")+`; input "y" { type = int }`, false, false, false)
		expect(o, strings.Replace(garage("button", ""), "garage/+", "shed/+", 1), false, true, false)
		expect(o, garage("knob", `renamed_from = "button";`), false, false, false)
		expect(o, garage("knob", ""), false, true, true)
		expect(o, garage("knob", `retained = "ignore";`), false, false, false)
		o.put(rest)
		expect(o, garage("button", ""), true, true, true)
	}
}

// See journal/bugs/rename-hides-an-edit.md.
func TestADeploySaysThatItEditsWhatItRenames(t *testing.T) {
	t.Parallel()
	const source = `input "on" { type = bool }; group "light" {; param "switch" {}; map "same" {; from = param.switch; to = value;};
		mqtt_out "lamp" {; from = same; topic = "lamps/%s/set";};}; light %q {; switch = on; %s}`
	for topic, edits := range map[string]int{"${param.name}": 1, "fixed": 0} {
		o := newOwner(t, fmt.Sprintf(source, topic, "bath", ""))
		if text, _ := o.said(fmt.Sprintf(source, topic, "bathroom", `renamed_from = "bath";`), false); strings.Count(text, "it is edited too") != edits {
			t.Errorf("for the topic %s it says %s", topic, text)
		}
	}
}

// See journal/bugs/token-outlives-its-name.md.
func TestAHookTokenStaysWithItsInputAndADeployAsksBeforeCuttingItOff(t *testing.T) {
	t.Parallel()
	const bell, chime, other = `input "bell" { type = int };`, `input "chime" {; type = int; renamed_from = "bell";};`, `input "other" { type = int };`
	type step struct {
		source, asks string
		stays        bool
	}
	for name, steps := range map[string][]step{
		"a rename and back":    {{chime, "bell", true}, {`input "bell" {; type = int; renamed_from = "chime";}`, "", true}, {bell + other, "", true}},
		"a rename, then taken": {{chime, "bell", true}, {`input "chime" { type = int };` + bell, "bell", false}},
		"a removal":            {{other, "bell", false}},
	} {
		t.Run(name, func(t *testing.T) {
			o := newOwner(t, other)
			o.command(record.Command{Grant: &view.Token{Name: "bell", Secret: ident.Sum([]byte("s")), Role: "hook"}})
			for _, s := range append([]step{{bell + other, "", true}}, steps...) { // A token may be issued ahead of its input.
				o.asks(s.source, s.asks)
				if o.put(s.source); (len(o.saved.View.Tokens) == 1) != s.stays {
					t.Fatalf("after %s, the tokens are %+v", s.source, o.saved.View.Tokens)
				}
			}
		})
	}
}

// See journal/bugs/kept-input-repeats-a-retained-press.md.
func TestADeployAsksBeforeAKeptInputReadsRetainedMessagesAgain(t *testing.T) {
	t.Parallel()
	const outside = `broker = "mqtt://hub.example";`
	source := func(a, b string) string {
		return fmt.Sprintf(`mqtt_in "a" {; %s;}; mqtt_in "b" {; %s;}; http "door" {; from = [a, b]; url = "http://door";}`, a, b)
	}
	const one, two, three, moved = `topics = ["g/1"]`, `topics = ["g/1", "g/2"]`, `topics = ["g/3"]`, `topics = ["g/2", "g/3"]`
	for name, c := range map[string]struct {
		before, after string
		back, asks    bool
	}{
		"a topic moves":                   {source(two, three), source(one, moved), false, true},
		"a topic moves outside":           {source(outside+two, outside+three), source(outside+one, outside+moved), false, true},
		"a topic is added":                {source(one, three), source(one, moved), false, false},
		"a topic returns":                 {source(one, three), source(one, moved), true, false},
		"a topic returns outside":         {source(one, outside+three), source(one, outside+moved), true, true},
		"a topic goes":                    {source(outside+two, three), source(outside+one, three), true, false},
		"a move to the Body's broker":     {source(outside+one, three), source(one, three), false, false},
		"back to an outside broker":       {source(one, three), source(outside+one, three), true, true},
		"back to the Body's broker":       {source(outside+one, three), source(one, three), true, true},
		"back to another outside broker":  {source(`broker = "mqtt://new.example";`+one, three), source(outside+one, three), true, true},
		"back to another way of decoding": {source(outside+one+`; emit = "x"`, three), source(outside+one, three), true, false},
	} {
		if text, asks := newOwner(t, c.before).said(c.after, c.back); asks != c.asks {
			t.Errorf("%s: asks is %v, and it says %s", name, asks, text)
		}
	}
}
