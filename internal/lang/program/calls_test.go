package program_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/hearthnet/bodyline/internal/core/shape"
	"github.com/hearthnet/bodyline/internal/core/version"
)

func TestAProgramSaysWhichInnerRecordHasACallsOwnID(t *testing.T) {
	const inputs = `input "in" { type = { call = string, quoted = string } }; input "wrapped" { type = { order = { call = string, quoted = string } } };
		variable "open" { start = true };`
	to := func(expression string) string { return `map "it" {; from = in; to = ` + expression + `;};` }
	const whole = `map "whole" {; from = in; to = { order = value };};`
	for source, want := range map[string]string{
		to("{ order = value }"):                                                    "order",
		to("{ call = value.call, order = value }"):                                 "",
		to("{ a = { call = value.quoted }, b = { c = ({ call = value.call }) } }"): "b.c",
		to("{ id = value.call, about = { call = value.quoted } }"):                 "",
		to(`{ about = { call = "${value.call}${value.quoted}" } }`):                "",
		to("open ? { order = value } : { order = value }"):                         "order",
		to("{ about = { call = open ? value.call : value.quoted } }"):              "",
		to(`{ order = { call = lower(value["call"]) } }`):                          "order",
		to(`{ about = { call = lower(value["quoted"]) } }`):                        "",
		to(`{ about = { call = "none" }, order = value }`):                         "order",
		to(`{ about = { call = "of ${value.call}" }, order = value }`):             "order",
		to("{ order = value, sign = tomap({ a = value.quoted })[\"e\u0301\"] }"):   "order",
		to("{ about = { call = { \"e\u0301\" = value.quoted }[\"e\u0301\"] } }"):   "",
		to(`{ order = merge(value, { seats = 1 }) }`):                              "order",
		to(`{ about = merge(value, { call = value.quoted }) }`):                    "",

		whole + `map "other" {; from = wrapped; to = { order = { call = "", quoted = value.order.call } };}; merge "it" { from = [other, whole] };`: "order",
		whole + `gate "g" {; from = whole; by = open;}; delay "it" {; from = g; for = "1s";};`:                                                      "order",
		whole + `fold "it" {; from = whole; start = 0; next = state + 1; emit = { job = value, n = state };};`:                                      "job.order",
		whole + `fold "it" {; from = whole; start = value; next = state;};`:                                                                         "",
		whole + `request "it" {; from = whole; url = "http://a"; emit = { job = request.order, text = value };};`:                                   "job",
		whole + `merge "it" { from = [whole, wrapped] };`:                                                                                           "",
		whole + `map "again" {; from = in; to = { order = value };}; merge "it" { from = [whole, again] };`:                                         "order",
		whole + `map "it" {; from = whole; to = { order = { call = value.order.quoted, id = value.order.call } };};`:                                "",
	} {
		for language, want := range map[version.Number]string{6: "", 7: want} {
			p, err := compileWithDoors(language, inputs+source+`map "last" {; from = it; to = 1;}`)
			if err != nil {
				t.Fatal(source, err)
			}
			last := p.Components[slices.IndexFunc(p.Components, func(c shape.Component) bool { return c.Name == "last" })]
			if got := strings.Join(last.CallIn, "."); got != want {
				t.Errorf("in language %d, %s has the id in %q, not %q", language, source, got, want)
			}
		}
	}
}
