package discovery

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/hearthnet/bodyline/internal/lang/pattern"
	"github.com/hearthnet/bodyline/internal/lang/value"
)

// Home Assistant's templates are programs. Only those that pick a part of a message, or put a value in a text, are understood.

const step = `\.(\w+)|\[\s*(?:'([^'\\]*)'|"([^"\\]*)"|(\d+))\s*\]`

var (
	steps = pattern.Lazy(step)
	// guard only tests that a part is there.
	guard = pattern.Lazy(`(?s)^\{%-?\s*if\s+(?:(?P<key>'[^'\\]*'|"[^"\\]*")\s+in\s+value_json|value_json(?P<path>(?:` + step + `)*)\s+is\s+defined)\s*-?%\}(?P<inner>.*)\{%-?\s*endif\s*-?%\}$`)
	picks = pattern.Lazy(`^\{\{-?\s*(?:value|value_json(?P<path>(?:` + step + `)*))\s*(?P<filters>(?:\|\s*\w+\s*(?:\([^(){}|]*\)\s*)?)*)-?\}\}$`)
	fills = pattern.Lazy(`\{\{\s*(value|position)(?:\s*\|\s*default\(''\))?\s*\}\}`)

	// keepsAll are the filters that leave any reading as it is, and a missing one missing.
	keepsAll = pattern.Lazy(`^(?:string|is_defined|default(?:\(\s*(?:''|""|[Nn]one)?\s*\))?)$`)
	// keepsText are those that only fit a text to the 255 characters of a state in Home Assistant.
	keepsText = pattern.Lazy(`^(?:default\(\s*(?:''|"")\s*,\s*[Tt]rue\s*\)|truncate\(\s*25[45]\s*(?:,[^()]*)?\))$`)
	converts  = pattern.Lazy(`^(int|float)(?:\(\s*(?:(?:default\s*=\s*)?(?:(-?[\d.]+)|[Nn]one))?\s*\))?$`)
	rounds    = pattern.Lazy(`^round(?:\(\s*(?:(?:precision\s*=\s*)?(\d))?\s*\))?$`)
)

// picked is what a template makes of a message.
type picked struct {
	path []string
	// number is an expression over value, if the part is taken as a number.
	number string
	// madeUp is what it gives where there is no number.
	madeUp string
}

// pickedBy understands the template of a reading of type t.
func pickedBy(template string, t *value.Type) (p picked, err error) {
	inner := cmp.Or(strings.TrimSpace(template), "{{ value }}")
	var needed []string
	if match := guard().FindStringSubmatch(inner); match != nil {
		inner = strings.TrimSpace(match[guard().SubexpIndex("inner")])
		needed = pathOf(match[guard().SubexpIndex("path")] + "[" + match[guard().SubexpIndex("key")] + "]")
	}
	understood := false
	if match := picks().FindStringSubmatch(inner); match != nil {
		p.path = pathOf(match[picks().SubexpIndex("path")])
		understood = p.follow(strings.Split(match[picks().SubexpIndex("filters")], "|")[1:], t)
	}
	// A guard on another part than the one that is picked chooses among messages.
	if !understood || !slices.Equal(needed, p.path[:min(len(needed), len(p.path))]) {
		return p, notUnderstood(template)
	}
	return p, nil
}

func pathOf(text string) (path []string) {
	for _, one := range steps().FindAllStringSubmatch(text, -1) {
		path = append(path, strings.Join(one[1:], ""))
	}
	return path
}

// maxFilters keeps an expression shallow.
const maxFilters = 8

func (p *picked) follow(filters []string, t *value.Type) (understood bool) {
	if len(filters) > maxFilters {
		return false
	}
	for _, filter := range filters {
		filter = strings.TrimSpace(filter)
		if match := converts().FindStringSubmatch(filter); match != nil {
			if p.number, p.madeUp = cmp.Or(p.number, "value"), cmp.Or(p.madeUp, match[2]); match[1] == "int" {
				p.number = "int(" + p.number + ")"
			}
		} else if match = rounds().FindStringSubmatch(filter); match != nil {
			p.number = fmt.Sprintf("round(%s, %s)", cmp.Or(p.number, "value"), cmp.Or(match[1], "0"))
		} else if !keepsAll().MatchString(filter) && (t != value.StringType || !keepsText().MatchString(filter)) {
			return false
		}
	}
	// Only a whole number is sure to be spelt as the words for a bool are.
	return p.number == "" || t == value.FloatType || t == value.StringType || t == value.BoolType && strings.HasPrefix(p.number, "int(")
}

// aroundOf returns the text that a template puts before and after a value, and what it calls that value.
func aroundOf(template string) (around [2]string, variable string, err error) {
	template = cmp.Or(strings.TrimSpace(template), "{{ value }}")
	parts := fills().Split(template, -1)
	if rest := strings.Join(parts, " "); len(parts) != 2 || strings.Contains(rest, "{{") || strings.Contains(rest, "{%") || strings.Contains(rest, "{#") {
		return around, "", notUnderstood(template)
	}
	return [2]string(parts), fills().FindStringSubmatch(template)[1], nil
}

func notUnderstood(template string) error {
	return fmt.Errorf("its template computes: %.200s", template)
}
