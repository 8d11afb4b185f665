package admission

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/x509"
	"errors"
	"slices"
	"testing"

	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/core/view"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

var home = ident.Body{1}

type host struct {
	view.Member
	private *ecdsa.PrivateKey
	chain   Chain
}

// newHost derives the key from the id, so that the workers of a fuzz test agree on it.
func newHost(t testing.TB, id view.MemberID) host {
	secret := ident.Sum([]byte{byte(id)})
	private, err := ecdsa.ParseRawPrivateKey(elliptic.P256(), secret[:])
	must(t, err)
	public, err := x509.MarshalPKIXPublicKey(private.Public())
	must(t, err)
	return host{Member: view.Member{ID: id, Key: ident.Sum(public)}, private: private}
}

func (h host) admit(t testing.TB, joiner host) host {
	var err error
	joiner.chain, err = h.chain.Extend(h.private, home, &joiner.Member)
	must(t, err)
	return joiner
}

func viewAt(height uint64, hosts ...host) *view.View {
	view := &view.View{Body: home, Height: height}
	for _, h := range hosts {
		view.Members = append(view.Members, h.Member)
	}
	return view
}

// lineage returns a founder and its successors, each let in by the one before.
func lineage(t testing.TB, successors int) []host {
	hosts := []host{newHost(t, 1)}
	for i := range successors {
		hosts = append(hosts, hosts[i].admit(t, newHost(t, view.MemberID(i+2))))
	}
	return hosts
}

var must = testkit.Must

func TestVerify(t *testing.T) {
	founder, stranger := newHost(t, 1), newHost(t, 99)
	first := founder.admit(t, newHost(t, 10))
	second := first.admit(t, newHost(t, 20))
	third := second.admit(t, newHost(t, 30))
	late := founder.admit(t, newHost(t, 40))
	thief, grafter := stranger, stranger
	thief.chain, grafter.chain = third.chain, second.chain
	elsewhere := viewAt(5, founder)
	elsewhere.Body = ident.Body{2}

	for _, c := range []struct {
		what   string
		view   *view.View
		caller host
		want   error
	}{
		{"let in by a known member", viewAt(9, founder), first, nil},
		{"three generations on", viewAt(9, founder), third, nil},
		{"its inviter's inviter is known, and the founder gone", viewAt(15, first), third, nil},
		{"a join repeated through a younger member", viewAt(9, founder), late.admit(t, first), nil},
		{"no chain", viewAt(9, founder), stranger, ErrUnknown},
		{"signed by itself", viewAt(9, founder), stranger.admit(t, stranger), ErrUnknown},
		{"another host's chain", viewAt(9, founder), thief, ErrForged},
		{"its own link on another host's chain", viewAt(9, founder), grafter.admit(t, stranger), ErrForged},
		{"another Body's chain", elsewhere, first, ErrForged},
		{"removed before the view", viewAt(10, founder), first, ErrNoNews},
		{"let in by a member removed before the view", viewAt(15, founder), first.admit(t, stranger), ErrNoNews},
		{"signed by a removed founder", viewAt(15, first), founder.admit(t, stranger), ErrUnknown},
		{"the reader is itself removed", viewAt(9, founder).For(stranger.Key), first, ErrUnknown},
	} {
		if err := c.caller.chain.Verify(c.view, c.caller.Key); !errors.Is(err, c.want) {
			t.Errorf("%s: got %v, want %v", c.what, err, c.want)
		}
	}
}

func TestALongChainKeepsItsNewestLinks(t *testing.T) {
	hosts := lineage(t, maxLinks+1)
	last := hosts[maxLinks+1]
	must(t, last.chain.Verify(viewAt(2, hosts[1]), last.Key))
	if err := last.chain.Verify(viewAt(1, hosts[0]), last.Key); !errors.Is(err, ErrUnknown) || len(last.chain) > 11<<10 {
		t.Errorf("a chain of %d bytes that should not reach the founder: %v", len(last.chain), err)
	}
}

// No bytes let a stranger in, and none let a member in under another id than its own.
func FuzzVerify(f *testing.F) {
	hosts, stranger := lineage(f, 3), newHost(f, 99)
	for _, h := range append(hosts, stranger.admit(f, stranger)) {
		f.Add([]byte(h.chain))
	}
	view := viewAt(1, hosts[0])
	f.Fuzz(func(t *testing.T, data []byte) {
		chain := Chain(data)
		if chain.Verify(view, stranger.Key) == nil {
			t.Fatal("a stranger was let in")
		}
		if last := hosts[3]; chain.Verify(view, last.Key) == nil && chain.links()[0].id != last.ID {
			t.Fatal("a member was let in under another id")
		}
	})
}

func BenchmarkVerify(b *testing.B) {
	hosts, stranger := lineage(b, maxLinks), newHost(b, 99)
	v, longest := viewAt(1, hosts[0]), hosts[maxLinks].chain
	forged := slices.Clone(longest)
	forged[len(forged)-1]++
	run := func(name string, view *view.View, chain Chain) {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				if chain.Verify(view, stranger.Key) == nil {
					b.Fatal("a stranger was let in")
				}
			}
		})
	}
	run("unknown", viewAt(1), longest)
	run("forged", v, forged)
	run("copied", v, longest)
}
