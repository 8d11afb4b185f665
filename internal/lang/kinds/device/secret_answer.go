package device

import (
	"bytes"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/hearthnet/bodyline/internal/lang/pattern"
)

// shortestGuess is the length below which a part of a URL is not taken for a key in an answer, as in "auth=1".
const shortestGuess = 4

// longestPIN is the most digits that another number is likely to contain by chance.
const longestPIN = 10

// Message makes a message of an answer, without the secrets that it repeats.
func (s *Secrets) Message(data []byte) Message {
	if len(data) > MaxPayload {
		return NewMessage(data)
	}
	return NewMessage(s.Masked(data))
}

// Masked returns an answer without the secrets that it repeats.
func (s *Secrets) Masked(data []byte) []byte { return s.masked(data, maskInAnswer) }

// MaskedTexts is Masked for one value in JSON, and leaves its numbers alone.
func (s *Secrets) MaskedTexts(value []byte) []byte {
	if len(s.known) == 0 {
		return value
	}
	listed := s.masked(slices.Concat([]byte("[ "), value), func(text, secret string) func(from, to int) string {
		maskAt := maskInAnswer(text, secret)
		return func(from, to int) string {
			with := maskAt(from, to)
			if quoted := with == mask; !quoted && strings.Trim(secret, "0123456789+-.eE") == "" {
				return ""
			}
			return with
		}
	})
	return bytes.TrimPrefix(listed, []byte("[ ")) // That only showed it to be JSON.
}

func (s *Secrets) masked(data []byte, masks masker) []byte {
	if len(s.known) == 0 {
		return data
	}
	secrets := slices.Concat(
		slices.DeleteFunc(slices.Clone(s.likely), func(part string) bool { return len(part) < shortestGuess || strings.Contains(s.Public, part) }),
		slices.DeleteFunc(slices.Clone(s.known), func(secret string) bool { return len(secret) < shortestDistinct && s.isPublicWord(secret) }),
	)
	if !utf8.Valid(data) && bytes.ContainsRune(data, 0) { // A picture holds any few bytes by chance.
		secrets = slices.DeleteFunc(secrets, func(secret string) bool { return len(secret) < shortestDistinct })
	}
	return []byte(hide(string(data), secrets, masks))
}

func (s *Secrets) isPublicWord(secret string) bool {
	return slices.Contains(strings.FieldsFunc(s.Public, func(r rune) bool { return strings.ContainsRune(`[]{}(),=" `, r) }), secret)
}

// maskInAnswer leaves what only happens to contain a secret, and keeps JSON valid.
func maskInAnswer(text, secret string) func(from, to int) string {
	isJSON, isPIN := startsAsJSON().MatchString(text), len(secret) <= longestPIN && strings.Trim(secret, "0123456789") == ""
	scanned, quoted := 0, false
	return func(from, to int) string {
		if isPIN && withinReading(text, from, to) || !isPIN && len(secret) < shortestDistinct && withinWord(text, from, to) {
			return ""
		}
		for ; isJSON && scanned < from; scanned++ {
			switch text[scanned] {
			case '\\':
				scanned++
			case '"':
				quoted = !quoted
			}
		}
		if isJSON && !quoted {
			return `"` + mask + `"`
		}
		return mask
	}
}

var (
	startsAsJSON = pattern.Lazy(`^\x{feff}?\s*(\{\s*"|\[\s*([-\d"\[{]|true|false|null))`)
	// reading finds dates with their times, and numbers. It also finds escapes, whose digits belong to neither.
	reading = pattern.Lazy(`\\u[[:xdigit:]]{4}|%(?:25)*[[:xdigit:]]{2}|\d{4}-\d\d-\d\d(?:[T ]\d\d:[\d:.]+ ?(?:[+-][\d:]+)?)?|\d{8}T\d{4,6}|(?:\B-)?\d+(?:\.\d+)*(?:[eE][+-]?\d+)?`)
	// An escape ends in a letter or digit, but is no part of the word that follows it.
	endsInEscape = pattern.Lazy(`(\\[bfnrt]|\\u[[:xdigit:]]{4}|%(?:25)*[[:xdigit:]]{2})$`)
)

// readingReach is how far around some digits the rest of their number or date is looked for.
const readingReach = 40

// withinReading reports whether the digits in text[from:to] are only a part of a number or a date.
func withinReading(text string, from, to int) bool {
	start := max(from-readingReach, 0)
	return slices.ContainsFunc(reading().FindAllStringIndex(text[start:min(to+readingReach, len(text))], -1), func(span []int) bool {
		return start+span[0] <= from && to <= start+span[1] && span[1]-span[0] > to-from
	})
}

// withinWord reports whether a letter or digit adjoins text[from:to].
func withinWord(text string, from, to int) bool {
	before, _ := utf8.DecodeLastRuneInString(text[:from])
	after, _ := utf8.DecodeRuneInString(text[to:])
	inWord := func(r rune) bool { return unicode.In(r, unicode.Latin, unicode.Digit) }
	return inWord(after) || inWord(before) && !endsInEscape().MatchString(text[max(from-len("%252520"), 0):from])
}
