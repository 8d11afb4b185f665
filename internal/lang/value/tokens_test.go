package value

import (
	"encoding/json"
	"strings"
	"testing"

	"pgregory.net/rapid"
)

func TestPlainPrefixStopsAtWhatNeedsAnEscape(t *testing.T) {
	for c := range 256 {
		for place := range 20 {
			text := []byte(strings.Repeat("é]#! ", 4))
			want := len(text)
			if text[place] = byte(c); c < ' ' || c == '"' || c == '\\' {
				want = place
			}
			if got := plainPrefix(text); got != want {
				t.Fatalf("%q is plain for %d bytes, not %d", text, want, got)
			}
		}
	}
}

func TestSyntaxIsJudgedAsEncodingJSONDoes(t *testing.T) {
	pieces := rapid.SampledFrom([]string{"", " ", "\n", "\x00", ",", ":", "[", "]", "{", "}", `"`, `\`, "0", "-", ".", "e", "x"})
	rapid.Check(t, func(t *rapid.T) {
		of := drawType(t, 3)
		good := string(of.AppendJSON(nil, drawValue(t, of)))
		for at := range min(len(good), 200) {
			text := []byte(good[:at] + pieces.Draw(t, "piece") + good[at+rapid.IntRange(0, 1).Draw(t, "cut"):])
			_, err := of.FromJSON(nil, text)
			if valid := json.Valid(text); err == nil && !valid || err != nil && valid && strings.Contains(err.Error(), "invalid JSON") {
				t.Fatalf("%q as %s: %v", text, of, err)
			}
		}
	})
}
