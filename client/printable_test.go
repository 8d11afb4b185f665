package client

import (
	"encoding/json"
	"testing"
	"unicode/utf8"
)

func TestPrintable(t *testing.T) {
	for text, want := range map[string]string{
		"a\tb\nZoë שלום 👩\u200d🚒 \ufffd":  "a\tb\nZoë שלום 👩\u200d🚒 \ufffd",
		"\x1b[2J\u009b2J\x7f\r\u202eexe.": `\u001b[2J\u009b2J\u007f\u000d\u202eexe.`,
		"\x9b\u2066\u061c\u2028":          `\ufffd\u2066\u061c\u2028`,
	} {
		if got := string(Printable([]byte(text))); got != want {
			t.Errorf("%q became %q", text, got)
		}
	}
}

func TestPrintableJSONMeansTheSame(t *testing.T) {
	var all []rune
	for r := range rune(utf8.MaxRune) {
		all = append(all, r)
	}
	text, _ := json.Marshal(string(all))
	var got string
	if err := json.Unmarshal(Printable(text), &got); err != nil || got != string(all) {
		t.Errorf("the text changed: %v", err)
	}
}
