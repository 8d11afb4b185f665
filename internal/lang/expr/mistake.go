package expr

import (
	"fmt"
	"slices"
	"strings"

	"github.com/agext/levenshtein"
	"github.com/hashicorp/hcl/v2"
)

// Mistake is something wrong at one place in a program's text.
type Mistake struct {
	At      hcl.Range
	Message string
}

// Mistakef returns a Mistake with a formatted message.
func Mistakef(at hcl.Range, format string, args ...any) *Mistake {
	return &Mistake{At: at, Message: fmt.Sprintf(format, args...)}
}

func (m *Mistake) Error() string {
	return fmt.Sprintf("%s:%d:%d: %s", m.At.Filename, m.At.Start.Line, m.At.Start.Column, m.Message)
}

// Catch runs check, which gives up by panicking with a *Mistake, and returns that mistake.
func Catch(check func()) (mistake *Mistake) {
	defer func() {
		if caught := recover(); caught != nil {
			var ok bool
			if mistake, ok = caught.(*Mistake); !ok {
				panic(caught)
			}
		}
	}()
	check()
	return nil
}

// Closest returns the choice that name is most likely a misspelling of, if there is one.
func Closest(name string, choices []string) (best string, found bool) {
	limit, bestGap := min(len(name)/4+2, 4), 0
	for _, choice := range slices.Sorted(slices.Values(choices)) {
		gap := max(len(name)-len(choice), len(choice)-len(name))
		if gap > limit || len(name) > 100 || choice == name {
			continue
		}
		// Swapped letters cost as much as two lost ones, so a tie goes to the nearer length.
		distance := levenshtein.Distance(strings.ToLower(name), strings.ToLower(choice), nil)
		if distance < min(len(name), len(choice)) && (distance < limit || distance == limit && (!found || gap < bestGap)) {
			best, found, limit, bestGap = choice, true, distance, gap
		}
	}
	return best, found
}

// Suggest returns the end of a message about an unknown name: the likely fix, or the choices.
func Suggest(name string, choices []string) string {
	for i, r := range name {
		if r == '-' && slices.Contains(choices, name[:i]) {
			return fmt.Sprintf("; HCL reads %s as one name, so to subtract write %s - %s", name, name[:i], name[i+1:])
		}
	}
	if best, found := Closest(name, choices); found {
		return fmt.Sprintf("; did you mean %q?", best)
	}
	if len(choices) == 0 || len(choices) > 12 {
		return ""
	}
	return "; the choices are " + strings.Join(slices.Sorted(slices.Values(choices)), ", ")
}
