// Package pattern keeps regular expressions that most processes never use out of their start and their heap.
package pattern

import (
	"regexp"
	"sync"
)

// Lazy compiles an expression when it is first needed, and panics then if it is wrong.
func Lazy(source string) func() *regexp.Regexp {
	return sync.OnceValue(func() *regexp.Regexp { return regexp.MustCompile(source) })
}
