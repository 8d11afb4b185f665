package archive

import (
	"errors"
	"fmt"
	"io"
	"strings"

	"filippo.io/age"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

const maxIdentityBytes = 32 << 10

// ReadIdentity returns the text of a file of private keys.
func ReadIdentity(file io.Reader) (string, error) {
	text, err := io.ReadAll(io.LimitReader(transform.NewReader(file, unicode.BOMOverride(transform.Nop)), maxIdentityBytes))
	return string(text), err
}

var plainLines = strings.NewReplacer("\r\n", "\n", "\r", "\n", "\ufeff", "")

// parseIdentities reads private keys, one on each line. Its errors never repeat any part of one.
func parseIdentities(text string) (identities []age.Identity, _ error) {
	for i, line := range strings.Split(plainLines.Replace(text), "\n") {
		if line = strings.TrimSpace(line); line == "" || line[0] == '#' {
			continue
		}
		found, err := age.ParseIdentities(strings.NewReader(line))
		if err != nil {
			return nil, fmt.Errorf("--identity takes a file of private keys, and line %d is not one: each starts with %s, and must be copied exactly", i+1, privatePrefix)
		}
		identities = append(identities, found...)
	}
	if len(identities) == 0 {
		return nil, errors.New("--identity takes a file of private keys, and this one has none")
	}
	return identities, nil
}
