package client

import (
	"bytes"
	"encoding/hex"
	"unicode"
	"unicode/utf16"
	"unicode/utf8"
)

// longestEscape is the length of a surrogate pair in JSON.
const longestEscape = len(`\ud83d\ude00`)

// unescape shortens unfinished JSON text in place, from a position on, by writing out its \u
// escapes. Many encoders use them for all but ASCII, which makes a value up to six times as long.
// It returns the text, and the position to go on from when there is more.
func unescape(text []byte, from int) ([]byte, int) {
	out, rest := text[:from], text[from:]
	for len(rest) >= longestEscape {
		r, width := escaped(rest), longestEscape/2
		if utf16.IsSurrogate(r) {
			r, width = utf16.DecodeRune(r, escaped(rest[width:])), longestEscape
		}
		switch {
		case r >= ' ' && r != '"' && r != '\\' && r != unicode.ReplacementChar:
			out = utf8.AppendRune(out, r)
		case rest[0] == '\\':
			out, width = append(out, rest[:2]...), 2
		default:
			out, width = append(out, rest[0]), 1
		}
		rest = rest[width:]
	}
	return append(out, rest...), len(out)
}

// hasHalfPair reports whether JSON text escapes half of a surrogate pair, which decoding would replace.
func hasHalfPair(text []byte) bool {
	const unit = longestEscape / 2
	for {
		at := bytes.IndexByte(text, '\\')
		if at < 0 || len(text)-at < unit {
			return false
		}
		text = text[at:]
		switch r := escaped(text); {
		case !utf16.IsSurrogate(r):
			text = text[2:]
		case len(text) < longestEscape || utf16.DecodeRune(r, escaped(text[unit:])) == unicode.ReplacementChar:
			return true
		default:
			text = text[longestEscape:]
		}
	}
}

// escaped returns the code unit of the \u escape that text starts with, or 0.
func escaped(text []byte) rune {
	if text[0] != '\\' || text[1] != 'u' {
		return 0
	}
	var unit [2]byte
	if _, err := hex.Decode(unit[:], text[2:6]); err != nil {
		return 0
	}
	return rune(unit[0])<<8 | rune(unit[1])
}
