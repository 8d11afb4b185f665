package device

import (
	"encoding/hex"
	"strings"
)

// mostUnescapes is how many levels of a URL's escapes are taken off a text, beside the one that spelling knows.
const mostUnescapes = 2

// unescapings returns a text, and then what is left of it each time that a URL's escapes are decoded.
// Unlike net/url, it takes any text, and leaves a percent sign that begins no escape.
func unescapings(text string) []string {
	levels := []string{text}
	for len(levels) <= mostUnescapes && strings.Contains(text, "%") {
		plain := make([]byte, 0, len(text))
		for rest := text; rest != ""; {
			b, size := firstUnescaped(rest)
			plain, rest = append(plain, b), rest[size:]
		}
		if len(plain) == len(text) {
			break
		}
		text = string(plain)
		levels = append(levels, text)
	}
	return levels
}

func firstUnescaped(text string) (_ byte, size int) {
	if text[0] == '%' && len(text) >= len("%00") {
		var b [1]byte
		if _, err := hex.Decode(b[:], []byte(text[1:3])); err == nil {
			return b[0], len("%00")
		}
	}
	return text[0], 1
}

// positions returns a function that finds, in the first of some unescapings, a position in the last. Its arguments must not fall.
func positions(levels []string) func(int) int {
	if len(levels) == 1 {
		return func(at int) int { return at }
	}
	above, inFirst := levels[len(levels)-2], positions(levels[:len(levels)-1])
	read, written := 0, 0
	return func(at int) int {
		for ; written < at; written++ {
			_, size := firstUnescaped(above[read:])
			read += size
		}
		return inFirst(read)
	}
}
