package device

import (
	"bytes"
	"cmp"
	"encoding/base64"
	"errors"
	"fmt"
	"net/url"
	"slices"
	"strings"
	"unicode/utf16"
	"unicode/utf8"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/lang/pattern"
)

// shortestDistinct is the length below which a secret is often part of an ordinary word.
const shortestDistinct = 6

// mask takes a secret's place.
const mask = "[secret]"

// Secrets fetches the secrets for one action, and keeps them out of whatever it returns.
type Secrets struct {
	Site  component.Site
	known []string
	// Of the parts of a secret URL, likely look like keys, and suspect like ordinary words. Only errors go without the latter.
	likely, suspect []string
	// Public has the names that the program reads in an answer, which are therefore no keys.
	Public string
}

func (s *Secrets) Get(name string) (string, error) {
	secret, err := s.Site.Secret(name)
	if err != nil {
		return "", fmt.Errorf("secret %q: %w", name, err)
	}
	s.add(secret)
	if !strings.Contains(secret, "\n") {
		if scheme, credential, _ := strings.Cut(secret, " "); isCredential(scheme, credential) {
			s.add(credential)
		} else if credential != "" {
			s.suspect = append(s.suspect, credential)
		}
		return secret, nil
	}
	for line := range strings.Lines(secret) { // a sensor reads them one by one
		if line = strings.TrimSpace(line); len(line) >= shortestDistinct {
			s.add(line)
		}
	}
	return secret, nil
}

// With returns Secrets that also hide some which have been replaced. It changes nothing, since others may be reading.
func (s *Secrets) With(former []string) *Secrets {
	for _, secret := range former {
		if secret != "" && !slices.Contains(s.known, secret) {
			s = &Secrets{s.Site, withSecret(slices.Clip(s.known), secret), s.likely, s.suspect, s.Public}
		}
	}
	return s
}

// Within lists those that the texts of a value in JSON repeat.
func (s *Secrets) Within(value []byte) (found []string) {
	for _, secret := range s.known {
		alone := Secrets{known: []string{secret}, Public: s.Public}
		if !slices.Contains(found, secret) && !bytes.Equal(alone.MaskedTexts(value), value) {
			found = append(found, secret)
		}
	}
	return found
}

// isCredential reports whether what follows a secret's first word is a secret by itself.
func isCredential(first, rest string) bool {
	return commonScheme().MatchString(first) || len(rest) >= shortestDistinct && (authScheme().MatchString(first) || !plainWords().MatchString(rest))
}

func (s *Secrets) add(secret string) { s.known = withSecret(s.known, secret) }

func withSecret(list []string, secret string) []string {
	if secret != "" {
		list = append(list, secret)
	}
	// Each level of JSON doubles a backslash, and spelling knows the last.
	for n := 2; n < mostBackslashes && strings.Contains(secret, `\`); n *= 2 {
		list = append(list, strings.ReplaceAll(secret, `\`, strings.Repeat(`\`, n)))
	}
	if len(secret) >= shortestDistinct { // JSON has bytes in this form
		list = append(list, base64.StdEncoding.EncodeToString([]byte(secret)))
	}
	return list
}

var (
	credentialName = pattern.Lazy(`(?i)key|token|secret|pass|pwd|auth|sig|credential|^(app_?id|code|pw|pin)$`)
	// authScheme is a word before a credential, as in "Bearer ...". After any other, plainWords are not one by themselves.
	authScheme = pattern.Lazy(`(?i)bearer|basic|token|key|auth`)
	plainWords = pattern.Lazy(`^([A-Za-z][a-z]{0,14}( |$))*$`)
	// commonScheme is one after which even a short word is a credential.
	commonScheme = pattern.Lazy(`(?i)^(bearer|basic|token|(api[-_]?)?key|oauth)$`)
	// lookalike is a word that only happens to have one of those in it.
	lookalike = pattern.Lazy(`(?i)keyword|keyboard|signal|design|assign|sight|compass|passenger|authors?($|[^i])`)
	// phrase is words that are joined by capitals, with one number at most.
	phrase = pattern.Lazy(`^[A-Za-z][a-z]{1,18}([A-Z][a-z]{2,18})*([0-9]{1,3}[a-z]?([A-Z][a-z]{2,18})*)?$`)
	// turn is where letters give way to digits or capitals, or digits to letters, as they seldom do in words.
	turn    = pattern.Lazy(`[A-Za-z][0-9]|[0-9][A-Za-z]|[a-z][A-Z]`)
	longRun = pattern.Lazy(`[A-Za-z0-9]{20}`)
)

// AddURL takes the parts of a secret URL that a server may quote back. Most, such as the name of a place, are no secret.
// But if none looks like a key, the ordinary words are all that the owner can have meant to hide.
func (s *Secrets) AddURL(u *url.URL) {
	keys, words := len(s.likely), len(s.suspect)
	if password, _ := u.User.Password(); u.User != nil {
		s.add(cmp.Or(password, u.User.Username())) // some servers take a key in place of a name
		s.add(u.User.Username() + ":" + password)
	}
	for label := range strings.SplitSeq(u.Hostname(), ".") {
		if looksRandom(label) {
			s.likely = withSecret(s.likely, label)
		}
	}
	parts := strings.Split(u.Path, "/")
	for pair := range strings.SplitSeq(u.RawQuery, "&") {
		name, text, named := strings.Cut(pair, "=")
		if !named {
			name, text = "", pair
		}
		if plain, err := url.PathUnescape(text); err == nil {
			text = plain
		}
		if credentialName().MatchString(lookalike().ReplaceAllString(name, " ")) {
			s.likely = withSecret(s.likely, text)
		} else {
			parts = append(parts, strings.Split(text, ",")...)
		}
	}
	for _, part := range parts {
		if looksRandom(part) {
			s.likely = withSecret(s.likely, part)
		} else if len(part) >= shortestDistinct {
			s.suspect = append(s.suspect, part)
		}
	}
	if u.User == nil && len(s.likely) == keys {
		for _, word := range s.suspect[words:] {
			s.likely = withSecret(s.likely, word)
		}
	}
}

func looksRandom(part string) bool {
	return len(part) >= 2*shortestDistinct && !phrase().MatchString(part) && (len(turn().FindAllString(part, 3)) == 3 || longRun().MatchString(part))
}

// masker is given a text and a secret. What it returns is called for each place that spells the secret, in order,
// and gives what to put there, or "" to leave it.
type masker func(text, secret string) func(from, to int) string

func maskEverywhere(string, string) func(int, int) string {
	return func(int, int) string { return mask }
}

// hide replaces secrets, however they are spelt.
func hide(text string, known []string, masks masker) string {
	levels := unescapings(text)
	for _, secret := range slices.SortedFunc(slices.Values(known), func(a, b string) int { return len(b) - len(a) }) {
		// The deepest goes first, since the escape of a percent sign begins with one.
		for depth := mostUnescapes; depth >= 0; depth-- {
			if depth >= len(levels) {
				continue
			}
			if hidden := hideAt(levels[:depth+1], secret, masks(text, secret)); hidden != text {
				text, levels = hidden, unescapings(hidden)
			}
		}
	}
	return text
}

// hideAt returns the first of a text's unescapings, without the places where the last spells a secret.
func hideAt(levels []string, secret string, maskAt func(from, to int) string) string {
	text, plain, inText := levels[0], levels[len(levels)-1], positions(levels)
	var hidden strings.Builder
	copied := 0
	for at := 0; at < len(plain); at++ {
		if b := plain[at]; b != secret[0] && b != '\\' && b != '%' {
			continue
		}
		if size := spelling(plain[at:], secret); size > 0 {
			from, to := inText(at), inText(at+size)
			if with := maskAt(from, to); with != "" {
				hidden.WriteString(text[copied:from] + with)
				copied = to
			}
			at += size - 1
		}
	}
	return hidden.String() + text[copied:]
}

// spelling returns how many bytes at the start of text spell secret, each character as it is or as JSON or a URL escapes it.
func spelling(text, secret string) (size int) {
	if strings.HasPrefix(text, secret) {
		return len(secret)
	}
	for secret != "" {
		_, width := utf8.DecodeRuneInString(secret)
		n := spellingOfOne(text[size:], secret[:width])
		if n == 0 {
			return 0
		}
		size, secret = size+n, secret[width:]
	}
	return size
}

var shortEscapes = map[string]string{"/": `\/`, `"`: `\"`, `\`: `\\`, "\n": `\n`, "\r": `\r`, "\t": `\t`, "\b": `\b`, "\f": `\f`, " ": "+", "+": " "}

// mostBackslashes is how many an escape has in JSON that is four levels deep.
const mostBackslashes = 15

func spellingOfOne(text, char string) int {
	// JSON inside JSON escapes the backslash of an escape.
	if head := text[:min(len(text), mostBackslashes)]; char != `\` && strings.HasPrefix(head, `\\`) {
		extra := len(head) - len(strings.TrimLeft(head, `\`)) - 1
		if n := spellingAtOneLevel(text[extra:], char); n > 0 {
			return extra + n
		}
	}
	return spellingAtOneLevel(text, char)
}

func spellingAtOneLevel(text, char string) int {
	if short := shortEscapes[char]; short != "" && strings.HasPrefix(text, short) {
		return len(short)
	}
	var escaped []byte
	if strings.HasPrefix(text, "%") {
		for _, b := range []byte(char) {
			escaped = fmt.Appendf(escaped, "%%%02x", b)
		}
	} else if strings.HasPrefix(text, `\u`) {
		for _, unit := range utf16.Encode([]rune(char)) {
			escaped = fmt.Appendf(escaped, `\u%04x`, unit)
		}
	}
	switch n := len(escaped); {
	case n > 0 && n <= len(text) && strings.EqualFold(text[:n], string(escaped)):
		return n
	case strings.HasPrefix(text, char):
		return len(char)
	}
	return 0
}

func (s *Secrets) hideAll(text string) string {
	return hide(text, slices.Concat(s.known, s.likely, s.suspect), maskEverywhere)
}

// Clean returns an error with the same text but for the secrets, and with nothing inside it.
func (s *Secrets) Clean(err error) error {
	if err == nil {
		return nil
	}
	return errors.New(s.hideAll(err.Error()))
}

// Excerpt quotes the start of what a server or command said about a failure.
func (s *Secrets) Excerpt(said []byte) string {
	if text := strings.TrimSpace(s.hideAll(string(said))); text != "" {
		return fmt.Sprintf(": %.200q", text)
	}
	return ""
}
