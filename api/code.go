package api

import (
	"bytes"
	"crypto/rand"
	"encoding/base64"
	"fmt"
	"strings"

	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/core/wire"
)

const (
	invitePrefix = "bli1_"
	tokenPrefix  = "blt1_"
	secretBytes  = 20
	checkBytes   = 4
)

// NewSecret draws the secret of an invite or token. The Body keeps only its hash.
func NewSecret() []byte {
	secret := make([]byte, secretBytes)
	rand.Read(secret)
	return secret
}

// Invite is what an invite code holds: whom to dial, and what to show them.
type Invite struct {
	Body    ident.Body
	Inviter ident.Key
	Secret  []byte
	Addrs   []string
}

// Code is the text that a person copies to the new device.
func (i Invite) Code() string {
	fields := [][]byte{i.Body[:], i.Inviter[:], i.Secret}
	for _, addr := range i.Addrs {
		fields = append(fields, []byte(addr))
	}
	return seal(invitePrefix, fields...)
}

// ParseInvite reads what Code wrote.
func ParseInvite(code string) (Invite, error) {
	fields, err := unseal("invite code", invitePrefix, code, len(ident.Body{}), len(ident.Key{}), secretBytes)
	if err != nil {
		return Invite{}, err
	}
	invite := Invite{Body: ident.Body(fields[0]), Inviter: ident.Key(fields[1]), Secret: fields[2]}
	for _, addr := range fields[3:] {
		invite.Addrs = append(invite.Addrs, string(addr))
	}
	return invite, nil
}

// Bearer is what a token holds. It names its issuer's key so that a client need trust no stranger.
type Bearer struct {
	Issuer ident.Key
	Secret []byte
	// Body is how the id of its Body begins. Older tokens have none.
	Body []byte
}

// NewBearer makes the content of a new token.
func NewBearer(id ident.Body, issuer ident.Key) Bearer {
	return Bearer{Issuer: issuer, Secret: NewSecret(), Body: id[:4]}
}

// Token is the text of the token.
func (b Bearer) Token() string { return seal(tokenPrefix, b.Issuer[:], b.Secret, b.Body) }

// ParseBearer reads what Token wrote.
func ParseBearer(token string) (Bearer, error) {
	fields, err := unseal("token", tokenPrefix, token, len(ident.Key{}), secretBytes)
	if err != nil {
		return Bearer{}, err
	}
	return Bearer{Issuer: ident.Key(fields[0]), Secret: fields[1], Body: bytes.Join(fields[2:], nil)}, nil
}

// seal adds a checksum, so that a slip in copying is called that and not a refusal.
func seal(prefix string, fields ...[]byte) string {
	var packed []byte
	for _, field := range fields {
		packed = wire.AppendBytes(packed, field)
	}
	sum := ident.Sum(packed)
	return prefix + base64.RawURLEncoding.EncodeToString(append(packed, sum[:checkBytes]...))
}

// unseal returns the fields of text, of which the first have the given sizes.
func unseal(what, prefix, text string, sizes ...int) ([][]byte, error) {
	// Mail and chat programs fold long lines.
	encoded, ok := strings.CutPrefix(strings.Join(strings.Fields(text), ""), prefix)
	if !ok {
		return nil, fmt.Errorf("that is no %s: one starts with %s", what, prefix)
	}
	damaged := func() error { return fmt.Errorf("the %s is mistyped or cut short; copy all of it again", what) }
	data, err := base64.RawURLEncoding.Strict().DecodeString(encoded)
	if err != nil || len(data) < checkBytes {
		return nil, damaged()
	}
	packed, check := data[:len(data)-checkBytes], data[len(data)-checkBytes:]
	if sum := ident.Sum(packed); !bytes.HasPrefix(sum[:], check) {
		return nil, damaged()
	}
	var fields [][]byte
	for field := range wire.Each(packed) {
		fields = append(fields, field)
	}
	for i, size := range sizes {
		if i >= len(fields) || len(fields[i]) != size {
			return nil, damaged()
		}
	}
	return fields, nil
}
