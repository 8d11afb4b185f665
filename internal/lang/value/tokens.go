package value

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math/bits"

	"github.com/go-faster/jx"
)

// tokens steps through JSON text. It reads punctuation, plain strings and short integers itself,
// since they are nearly all of a value. All else goes to jx, which also explains bad syntax.
type tokens struct {
	text []byte
	at   int
	rare jx.Decoder
}

// peek skips space and returns the next byte, or 0 at the end.
func (t *tokens) peek() byte {
	for ; t.at < len(t.text); t.at++ {
		if c := t.text[t.at]; c > ' ' || c != ' ' && c != '\n' && c != '\r' && c != '\t' {
			return c
		}
	}
	return 0
}

// skip passes over the next byte if it is c.
func (t *tokens) skip(c byte) bool {
	if t.peek() != c {
		return false
	}
	t.at++
	return true
}

func (t *tokens) ended() bool { return t.peek() == 0 && t.at == len(t.text) }

// more reports whether an array or object has another item, after count of them.
func (t *tokens) more(count int, closing byte) (bool, error) {
	switch c := t.peek(); {
	case c == closing:
		t.at++
		return false, nil
	case count == 0:
		return true, nil
	case c == ',':
		t.at++
		return true, nil
	}
	return false, t.flaw()
}

// key is more for an object, and also reads the item's name.
func (t *tokens) key(count int) (name []byte, more bool, err error) {
	if more, err = t.more(count, '}'); !more {
		return nil, false, err
	}
	if name, err = t.quoted(); err == nil && !t.skip(':') {
		err = t.flaw()
	}
	return name, err == nil, err
}

// quoted reads a string.
func (t *tokens) quoted() ([]byte, error) {
	if t.peek() != '"' {
		return nil, t.flaw()
	}
	rest := t.text[t.at+1:]
	if end := plainPrefix(rest); end < len(rest) && rest[end] == '"' {
		t.at += end + 2
		return rest[:end], nil
	}
	raw, err := t.raw()
	if err != nil {
		return nil, err
	}
	t.rare.ResetBytes(raw)
	text, err := t.rare.StrBytes()
	return text, syntax(err)
}

// plainPrefix returns how many bytes come before the first that JSON strings must escape.
func plainPrefix(text []byte) (n int) {
	const ones, highs = 0x0101010101010101, 0x8080808080808080
	for ; n+8 <= len(text); n += 8 {
		// A subtraction borrows first in the lowest byte that is under a space, a quote or a backslash.
		w := binary.LittleEndian.Uint64(text[n:])
		if found := ((w - ' '*ones) | (w ^ '"'*ones - ones) | (w ^ '\\'*ones - ones)) &^ w & highs; found != 0 {
			return n + bits.TrailingZeros64(found)/8
		}
	}
	for n < len(text) && text[n] >= ' ' && text[n] != '"' && text[n] != '\\' {
		n++
	}
	return n
}

// shortInt reads the number at hand if it is an integer of up to 18 digits.
func (t *tokens) shortInt() (n int64, ok bool) {
	text, first, sign := t.text, t.at, int64(1)
	if text[first] == '-' {
		first, sign = first+1, -1
	}
	end := first
	for ; end < len(text) && text[end]-'0' <= 9; end++ {
		n = n*10 + int64(text[end]-'0')
	}
	if digits := end - first; digits == 0 || digits > 18 || digits > 1 && text[first] == '0' ||
		end < len(text) && text[end] != ',' && text[end] != '}' && text[end] != ']' {
		return 0, false
	}
	t.at = end
	return sign * n, true
}

// raw reads any one value, and returns its text.
func (t *tokens) raw() ([]byte, error) {
	t.peek()
	t.rare.ResetBytes(t.text[t.at:])
	raw, err := t.rare.Raw()
	if err != nil {
		return nil, t.flaw()
	}
	t.at += len(raw)
	return raw, nil
}

// flaw says what is wrong with the syntax, counting places from the start of the text.
func (t *tokens) flaw() error {
	t.rare.ResetBytes(t.text)
	return syntax(cmp.Or(t.rare.Skip(), io.ErrUnexpectedEOF))
}

func syntax(err error) error {
	if err == nil {
		return nil
	}
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return errors.New("invalid JSON: it ends too soon")
	}
	// The layers around the cause name only the decoder's own steps.
	for errors.Unwrap(err) != nil {
		err = errors.Unwrap(err)
	}
	return fmt.Errorf("invalid JSON: %w", err)
}
