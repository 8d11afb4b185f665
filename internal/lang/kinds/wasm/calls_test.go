package wasm

import (
	"strings"
	"testing"

	"github.com/hearthnet/bodyline/internal/core/wire"
)

func TestEveryLongRunOfCallsLooksAtTheClock(t *testing.T) {
	// Function 0 is imported. Each of the last 20 calls the next twice.
	bodies := []string{"\x0b", "\x10\x01\x10\x00\x0b", "\x10\x03\x0b", "\x10\x05\x0b", "\x10\x04\x0b", "\x11\x00\x00\x0b"}
	for range 20 {
		bodies = append(bodies, strings.Repeat("\x10"+string(rune(len(bodies)+2)), 2)+"\x0b")
	}
	section := wire.AppendUints(nil, uint64(len(bodies)))
	for _, code := range bodies {
		section = wire.AppendBytes(section, "\x00"+code)
	}
	bounded, err := boundCalls(section, 1)
	checks := ""
	for body := range wire.Each(bounded[1:]) {
		checks += map[bool]string{true: "x", false: "."}[strings.HasPrefix(string(body[1:]), emptyLoop)]
	}
	if err != nil || checks[:6] != "..xx.x" || strings.Contains(checks[6:], strings.Repeat(".", 11)) {
		t.Errorf("the functions with a check are %s: %v", checks, err)
	}
}
