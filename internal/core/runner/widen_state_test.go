package runner

import (
	"fmt"
	"strings"
	"testing"
	"time"
)

// See journal/bugs/widening-resets-large-state.md.
func TestADeployAsksBeforeItWidensStatePastTheLimit(t *testing.T) {
	for name, block := range map[string]string{
		"fold":  `fold "it" {; from = in; start = []; next = concat(state, value); emit = length(state);}`,
		"delay": `delay "it" {; from = in; for = "1h";}`,
		"gate":  `input "door" { type = int }; gate "it" {; from = door; by = in; when = length(latest) > 0;}`,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			with := func(fields int) string {
				return fmt.Sprintf(`input "in" { type = list({ a = int, %s }) }; %s; output "out" { from = it }`, repeated("b%d = optional(int),", fields), block)
			}
			o := newOwner(t, with(0))
			o.tellLater("in", "["+strings.Repeat(`{"a":1},`, 49_999)+`{"a":1}]`)
			o.live(o.now + int64(time.Second))
			o.asks(with(17), "")
			o.asks(with(19), "it")
			o.put(with(10)) // which leaves the state as it is stored
			o.asks(with(19), "it")
		})
	}
}

func TestADeployAsksAboutAWideningStateBehindManyOthers(t *testing.T) {
	t.Parallel()
	const source = `input "in" { type = { key = string, items = list({ a = int, %s }) } };
		changed "it" {; from = in; key = value.key;}; output "out" { from = it }`
	o := newOwner(t, fmt.Sprintf(source, ""))
	for key := range 5000 {
		o.tellLater("in", fmt.Sprintf(`{"key":"%d","items":[]}`, key))
	}
	o.tellLater("in", `{"key":"last","items":[`+strings.Repeat(`{"a":1},`, 49_999)+`{"a":1}]}`)
	o.live(o.now + int64(time.Second))
	o.asks(fmt.Sprintf(source, repeated("b%d = optional(int),", 19)), "it")
}
