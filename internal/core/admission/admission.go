// Package admission lets a host prove that it joined a Body to a member that has not heard so.
//
// An inviter signs a statement that the joiner's key was given a member's id, and hands it over
// on top of its own Chain. A member's id is the height of its join, so a reader can tell which
// statements are news to its View. It believes those, if they lead back to a member that it knows.
package admission

import (
	"bytes"
	"cmp"
	"crypto"
	"crypto/ecdsa"
	"crypto/rand"
	"crypto/sha256"
	"crypto/x509"
	"errors"
	"slices"

	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/core/view"
	"github.com/hearthnet/bodyline/internal/core/wire"
)

// pageLinks, which take about 11 KiB, are sent at a time.
const pageLinks = 64

// Chain is a host's admission, then its inviter's, and so on. A founder's is empty.
// It is no secret: it proves nothing without the host's private key.
type Chain []byte

// link is one admission. Its subject is the signer of the link before it or, for the first,
// the host whose Chain it is.
type link struct {
	id view.MemberID
	// signer is a public key in PKIX form, whose hash is an ident.Key.
	signer, signature []byte
}

// blindMark goes ahead of the signature for a blind holder, where no ordinary one has it. That holder may let nobody in.
const blindMark = 0

func (l *link) blind() bool { return len(l.signature) > 0 && l.signature[0] == blindMark }

// Extend returns the Chain of a member that the owner of c, whose key is inviter, has let in.
func (c Chain) Extend(inviter crypto.Signer, body ident.Body, member *view.Member) (Chain, error) {
	public, err := x509.MarshalPKIXPublicKey(inviter.Public())
	if err != nil {
		return nil, err
	}
	signature, err := inviter.Sign(rand.Reader, statement(body, member.Key, member.ID, member.Blind), crypto.SHA256)
	if err != nil {
		return nil, err
	}
	if member.Blind {
		signature = slices.Insert(signature, 0, blindMark)
	}
	return append(encode([]link{{id: member.ID, signer: public, signature: signature}}), c...), nil
}

// Trimmed drops the links past the first page that are news to none of a View's members, since each knows of its own join.
func (c Chain) Trimmed(v *view.View) Chain {
	links, needed := c.links(), pageLinks
	if len(v.Members) > 0 {
		eldest := slices.MinFunc(v.Members, func(a, b view.Member) int { return cmp.Compare(a.ID, b.ID) })
		needed = max(needed, len(since(links, uint64(eldest.ID))))
	}
	return encode(links[:min(len(links), needed)])
}

// since returns the links up to the first that is no news at a height.
func since(links []link, height uint64) []link {
	if old := slices.IndexFunc(links, func(l link) bool { return uint64(l.id) <= height }); old >= 0 {
		return links[:old]
	}
	return links
}

// The reasons for which Verify refuses.
var (
	ErrNoNews  = errors.New("the admission is no newer than this host's list of members")
	ErrUnknown = errors.New("the admission leads back to no member that this host knows")
	ErrForged  = errors.New("the admission has a wrong signature")
	ErrBlind   = errors.New("a remote holder may let nobody in")
)

// Verify checks that the host with this key joined the Body after view, and may let others in.
func (c Chain) Verify(view *view.View, key ident.Key) error {
	finding, err := c.find(view, key)
	if finding == JoinedBlind {
		return ErrBlind
	}
	return err
}

// find says as what a host has joined after view. It checks no signature until it has
// found a member's, and then that one first, so an invented Chain costs at most one.
func (c Chain) find(view *view.View, key ident.Key) (Finding, error) {
	links, subjects := c.links(), []ident.Key{key}
	for i, l := range links {
		// A subject that had joined by this height, and is not listed, has been removed.
		if uint64(l.id) <= view.Height {
			return 0, ErrNoNews
		}
		signer := ident.Sum(l.signer)
		if view.Owner(signer) == nil {
			subjects = append(subjects, signer)
			continue
		}
		if err := checkSignatures(view.Body, links[:i+1], subjects); err != nil {
			return 0, err
		}
		if links[0].blind() {
			return JoinedBlind, nil
		}
		return Joined, nil
	}
	return 0, ErrUnknown
}

// Inviter returns the Chain of the member that made this one.
func (c Chain) Inviter() Chain {
	links := c.links()
	return encode(links[min(1, len(links)):])
}

func checkSignatures(body ident.Body, links []link, subjects []ident.Key) error {
	for i, l := range slices.Backward(links) {
		if l.blind() && i > 0 {
			return ErrBlind
		}
		parsed, _ := x509.ParsePKIXPublicKey(l.signer)
		signed, signature := statement(body, subjects[i], l.id, l.blind()), bytes.TrimPrefix(l.signature, []byte{blindMark})
		if public, ok := parsed.(*ecdsa.PublicKey); !ok || !ecdsa.VerifyASN1(public, signed, signature) {
			return ErrForged
		}
	}
	return nil
}

// statement is the digest that an inviter signs. Its prefix sets it apart from all that TLS signs
// with the same key.
func statement(body ident.Body, subject ident.Key, id view.MemberID, blind bool) []byte {
	prefix := "bodyline admission\x00"
	if blind {
		prefix = "bodyline blind admission\x00"
	}
	digest := sha256.Sum256(wire.AppendUints(slices.Concat([]byte(prefix), body[:], subject[:]), uint64(id)))
	return digest[:]
}

// links decodes the Chain as far as it is well formed.
func (c Chain) links() (links []link) {
	for in := wire.NewReader(c); in.More(); {
		l := link{id: view.MemberID(in.Uint()), signer: in.Bytes(), signature: in.Bytes()}
		if in.Err() != nil {
			break
		}
		links = append(links, l)
	}
	return links
}

func encode(links []link) (c Chain) {
	for _, l := range links {
		c = wire.AppendBytes(wire.AppendBytes(wire.AppendUints(c, uint64(l.id)), l.signer), l.signature)
	}
	return c
}
