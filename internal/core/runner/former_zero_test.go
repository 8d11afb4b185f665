package runner

import (
	"fmt"
	"strconv"
	"testing"
	"time"

	"github.com/hearthnet/bodyline/internal/lab/known"
	"github.com/hearthnet/bodyline/internal/lang/program"
)

// firstRelease gives a block readings under the keys that the first release made of them, and then starts it with its own key.
func firstRelease(t *testing.T, block, key string, formerKeys ...string) *owner {
	source := func(key string) string {
		return fmt.Sprintf(`input "in" { type = { t = float, former = string } }; %s; from = in; key = %s;}; output "out" { from = it }`, block, key)
	}
	o := newOwner(t, source(key))
	present := o.config.Instances
	o.config.Instances = program.Load(o.checked(source("value.former"), false), o.kinds)
	o.sleep("")
	for _, former := range formerKeys {
		o.tell("in", fmt.Sprintf(`{"t":0,"former":%q}`, former))
	}
	o.config.Instances = present
	o.sleep("")
	return o
}

const (
	counting  = `fold "it" {; start = 0; next = state + 1`
	zero      = `{"former":"","t":0}`
	belowZero = `{"former":"-0","t":0}`
)

func TestStateUnderASignedZeroGoesToZero(t *testing.T) {
	for name, c := range map[string]struct {
		block, key string
		former     []string
		want       string
	}{
		"a float":         {counting, "value.t", []string{"-0", "-0"}, "1 2 3"},
		"fixed":           {counting, "fixed(value.t, 1 + 1)", []string{"-0.00", "-0.00"}, "1 2 3"},
		"0 has its own":   {counting, "value.t", []string{"-0", "-0", "0"}, "1 2 1 2"},
		"text stays":      {counting, `"0${value.former}"`, []string{"-0", "-0"}, "1 2 1"},
		"varying places":  {counting, "fixed(value.t, length(value.former))", []string{"1"}, "1 1"},
		"with its timer":  {`rate_limit "it" {; count = 1; every = "1m"`, "value.t", []string{"-0"}, belowZero},
		"a window":        {`window "it" {; count = 3`, "value.t", []string{"-0", "-0"}, "[" + belowZero + "," + belowZero + "," + zero + "]"},
		"a timed window":  {`window "it" {; for = "1m"`, "value.t", []string{"-0"}, "[" + belowZero + "," + zero + "]"},
		"a waiting value": {`debounce "it" {; for = "1m"`, "value.t", []string{"-0"}, zero},
	} {
		t.Run(name, func(t *testing.T) {
			o := firstRelease(t, c.block, c.key, c.former...)
			o.restart()
			o.sleep("")
			o.tell("in", zero)
			o.now += int64(time.Hour)
			o.runUntil(o.now)
			o.shows("out", c.want)
		})
	}
}

func TestTheUpgradeReportsTheSignedZerosThatCannotBeMoved(t *testing.T) {
	for _, c := range []struct {
		block string
		keys  []string
		want  string
	}{
		{counting, []string{"hall -0.0", "hall 1.0", "sensor-0"}, `"hall -0.0"`},
		{counting, []string{"-0", "0"}, `"-0"`},
		{counting, []string{"-0"}, ""},
		{`window "it" {; count = 3`, []string{"-0", "hall -0", "hall -0"}, `":hall -0"`},
	} {
		o := newOwner(t, `input "in" { type = string }`)
		o.putFormer(fmt.Sprintf(`input "in" { type = string }; %s; from = in; key = value;}`, c.block), false)
		for _, key := range c.keys {
			o.tell("in", strconv.Quote(key))
		}
		o.reportsAtUpgrade(c.want)
	}
}

func TestTheUpgradeReportsKeysThatFixedHasMade(t *testing.T) {
	for key, want := range map[string]string{"fixed(value, 1)": `"21.2"`, "value": ""} {
		o := newOwner(t, `input "in" { type = float }`)
		o.putFormer(`input "in" { type = float }; `+counting+`; from = in; key = `+key+`;}`, false)
		o.reportsAtUpgrade("")
		o.tell("in", "21.2", "22.4")
		o.reportsAtUpgrade(want)
	}
}

// journal/bugs/upgrade-orphans-keys.md
func TestATieThatTheFirstReleaseRoundedDownKeepsItsState(t *testing.T) {
	if t.Parallel(); known.Bug(t, "out has 1 2 1, not 1 2 3") {
		return
	}
	const source = `input "in" { type = float }; ` + counting + `; from = in; key = %s;}; output "out" { from = it }`
	o := newOwner(t, `input "in" { type = float }`)
	o.putFormer(fmt.Sprintf(source, "fixed(value, 1)"), false)
	present := o.config.Instances
	o.config.Instances = program.Load(o.checked(fmt.Sprintf(source, `"21.2"`), false), o.kinds)
	o.sleep("")
	o.tell("in", "21.25")
	o.tell("in", "21.25")
	o.config.Instances = present
	o.sleep("")
	o.tell("in", "21.25")
	o.shows("out", "1 2 3")
}
