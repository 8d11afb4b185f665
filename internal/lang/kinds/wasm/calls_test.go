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

func TestOperandsAreNotTakenForBulkInstructions(t *testing.T) {
	const fill = "\xfc\x0b\x00"
	for _, code := range []string{
		"\x41\xfc\x0b", "\x28\x02\xfc\x0b", "\x43\x00" + fill, "\x44\x00\x00" + fill + fill, "\x0e\x01\x00\xfc\x0b", "\x11\x00\xfc\x0b", "\x1c\x01\x7f",
		"\xfd\x0c\x00" + strings.Repeat(fill, 5), "\xfd\x54\x00\xfc\x0b\x01", "\xfd\x15\x02", "\xfd\xfc\x01", "\xfc\x09\xfc\x0b", "\xfc\x02",
	} {
		if got := checkBulk([]byte(code+fill+code), 7); string(got) != code+"\x10\x07"+fill+code {
			t.Errorf("%x became %x", code, got)
		}
	}
}
