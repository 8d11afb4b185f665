package client

import (
	"bufio"
	"encoding/json"
	"errors"
	"io"
	"strings"
	"testing"

	"pgregory.net/rapid"
)

func TestUnescapingKeepsWhatTextMeans(t *testing.T) {
	parts := rapid.SampledFrom([]string{`a`, `u00e9`, `é`, `\u00e9`, `\u003c`, `\u0022`, `\u005c`, `\u000a`, `\\`, `\"`, `\ud83d`, `\ude00`, `\ufffd`})
	rapid.Check(t, func(t *rapid.T) {
		whole := `"` + strings.Join(rapid.SliceOf(parts).Draw(t, "parts"), "") + `"`
		cut := rapid.IntRange(0, len(whole)).Draw(t, "cut")
		text, from := unescape([]byte(whole[:cut]), 0)
		text, _ = unescape(append(text, whole[cut:]...), from)
		var got, want string
		if err := errors.Join(json.Unmarshal(text, &got), json.Unmarshal([]byte(whole), &want)); err != nil || got != want {
			t.Fatalf("%s became %s: %v", whole, text, err)
		}
	})
}

func TestEscapesDoNotCountTowardTheLimit(t *testing.T) {
	var l line
	err := l.read(t.Context(), bufio.NewReader(strings.NewReader(`"`+strings.Repeat(`\u00e9`, 6e6)+`"`)), nil)
	var got string
	if !errors.Is(err, io.EOF) || l.flaw != nil || json.Unmarshal(l.text, &got) != nil || got != strings.Repeat("é", 6e6) {
		t.Fatalf("read %d bytes: %v, %v", len(got), err, l.flaw)
	}
}
