package client

import (
	"encoding/binary"
	"fmt"
	"slices"
	"unicode"
	"unicode/utf8"
)

// Printable returns text with \uXXXX for each character that a terminal would obey, or that
// reorders what it shows. Tabs and line feeds stay. JSON keeps its meaning, since it has such
// characters only inside strings. The result may be text itself.
func Printable(text []byte) []byte {
	var escaped []byte
	copied := 0
	for at := 0; at < len(text); {
		if at+8 <= len(text) && visible(binary.LittleEndian.Uint64(text[at:])) {
			at += 8
			continue
		}
		if b := text[at]; ' ' <= b && b <= '~' || b == '\n' || b == '\t' {
			at++
			continue
		}
		r, size := utf8.DecodeRune(text[at:])
		if r == utf8.RuneError && size == 1 || unicode.In(r, unicode.Cc, unicode.Bidi_Control, unicode.Zl, unicode.Zp) {
			escaped, copied = fmt.Appendf(append(escaped, text[copied:at]...), `\u%04x`, r), at+size
		}
		at += size
	}
	if escaped == nil {
		return text
	}
	return slices.Concat(escaped, text[copied:])
}

// visible reports whether eight bytes are all from ' ' to '~'.
func visible(word uint64) bool {
	const ones, highs = 0x0101010101010101, 0x8080808080808080
	return (word|(word-' '*ones)|(word+ones))&highs == 0
}
