package discovery

import (
	"fmt"
	"regexp"
	"strings"

	"github.com/hearthnet/bodyline/internal/lang/pattern"
)

// Home Assistant's templates are programs. Only those that pick a part of a message, or put a value in a text, are understood.

const (
	step = `\.(\w+)|\[\s*(?:'([^']*)'|"([^"]*)"|(\d+))\s*\]`
	// harmless filters leave a reading what it is, apart from its digits.
	harmless = `(?:\s*\|\s*(?:int|float|string|is_defined|round|default|truncate)(?:\([^(){}]*\))?)*`
)

var (
	steps = pattern.Lazy(step)
	// guard only tests that the part is there.
	guard = pattern.Lazy(`(?s)^\{%-?\s*if\s+(?:["'][^"']*["']\s+in\s+value_json|value_json(?:` + step + `)*\s+is\s+defined)\s*-?%\}(?P<inner>.*)\{%-?\s*endif\s*-?%\}$`)
	picks = pattern.Lazy(`^\{\{-?\s*(?:value|value_json(?P<path>(?:` + step + `)*))` + harmless + `\s*-?\}\}$`)
	// tests says true or false for a part that is a bool.
	tests = pattern.Lazy(`^\{%\s*if\s+value_json(?P<path>(?:` + step + `)*)\s*%\}true\{%\s*else\s*%\}false\{%\s*endif\s*%\}$`)
	fills = pattern.Lazy(`\{\{\s*(?:value|position|tilt_position)(?:\s*\|\s*default\(''\))?\s*\}\}`)
)

// pathOf returns the part of a message that a template picks.
func pathOf(template string) (path []string, err error) {
	inner := strings.TrimSpace(template)
	if match := guard().FindStringSubmatch(inner); match != nil {
		inner = strings.TrimSpace(match[guard().SubexpIndex("inner")])
	}
	for _, form := range []*regexp.Regexp{picks(), tests()} {
		if match := form.FindStringSubmatch(inner); match != nil {
			for _, one := range steps().FindAllStringSubmatch(match[form.SubexpIndex("path")], -1) {
				path = append(path, strings.Join(one[1:], ""))
			}
			return path, nil
		}
	}
	if inner == "" {
		return nil, nil
	}
	return nil, notUnderstood(template)
}

// aroundOf returns the text that a template puts before and after a value.
func aroundOf(template string) (around [2]string, err error) {
	parts := fills().Split(template, -1)
	if template == "" {
		return around, nil
	} else if rest := strings.Join(parts, " "); len(parts) != 2 || strings.Contains(rest, "{{") || strings.Contains(rest, "{%") {
		return around, notUnderstood(template)
	}
	return [2]string(parts), nil
}

func notUnderstood(template string) error {
	return fmt.Errorf("its template computes: %.200s", template)
}
