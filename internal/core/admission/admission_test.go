package admission

import (
	"bytes"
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

func TestAChainKeepsAPageAndWhateverItsEldestMemberMayLack(t *testing.T) {
	hosts := lineage(t, 2*pageLinks)
	last := hosts[2*pageLinks]
	for _, c := range []struct{ eldest, want int }{{0, 2 * pageLinks}, {10, 2*pageLinks - 10}, {100, pageLinks}} {
		v := viewAt(1000, hosts[c.eldest], last)
		if got := last.chain.Trimmed(v); len(got.links()) != c.want || !bytes.HasPrefix(last.chain, got) {
			t.Errorf("%+v: %d links are kept", c, len(got.links()))
		}
	}
}

func TestAChainOf64LinksIsSmall(t *testing.T) {
	if chain := lineage(t, 64)[64].chain; len(chain.links()) != 64 || len(chain) > 11<<10 {
		t.Errorf("%d links take %d bytes", len(chain.links()), len(chain))
	}
}

// examine has a caller answer with the pages of a chain, and counts those.
func examine(t *testing.T, v *view.View, caller ident.Key, chain Chain, owner ident.Key) (pages int, err error) {
	small := func(message []byte) []byte {
		if len(message) > 11<<10 {
			t.Errorf("%d bytes are sent at once", len(message))
		}
		return message
	}
	finding, err := DecodeClaim(small(Claim{Chain: chain.Opening()}.Encode())).Examine(v, caller, func(question []byte) ([]byte, error) {
		pages++
		return small(chain.Page(owner, question)), nil
	})
	if (err == nil) != (finding == Joined) {
		t.Errorf("the finding is %v, with the error %v", finding, err)
	}
	return pages, err
}

func TestASleeperOfAnyAgeBelievesALongChain(t *testing.T) {
	testkit.Long(t)
	hosts := lineage(t, 3*pageLinks+8)
	last := hosts[len(hosts)-1]
	for i, known := range hosts[:len(hosts)-1] {
		if _, err := examine(t, viewAt(uint64(known.ID), known), last.Key, last.chain, last.Key); err != nil {
			t.Errorf("after %d joins: %v", len(hosts)-1-i, err)
		}
	}
}

func TestALongChainLetsNoStrangerIn(t *testing.T) {
	hosts, stranger := lineage(t, 3*pageLinks), newHost(t, 250)
	last, v := hosts[3*pageLinks], viewAt(1, hosts[0])
	links := last.chain.links()
	gapped := encode(slices.Concat(links[:pageLinks], links[2*pageLinks:]))
	for what, c := range map[string]struct {
		view          *view.View
		caller, owner ident.Key
		chain         Chain
		pages         int
	}{
		"a copy":                       {v, stranger.Key, stranger.Key, last.chain, 3},
		"a copy in its owner's name":   {v, stranger.Key, last.Key, last.chain, 4},
		"a chain with a page left out": {v, last.Key, last.Key, gapped, 1},
		"a chain from no member":       {viewAt(1, stranger), last.Key, last.Key, last.chain, 1},
		"a chain from a removed one":   {viewAt(20, hosts[0]), last.Key, last.Key, last.chain, 1},
	} {
		if pages, err := examine(t, c.view, c.caller, c.chain, c.owner); err == nil || pages != c.pages {
			t.Errorf("%s: %v after %d pages", what, err, pages)
		}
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
	hosts, stranger := lineage(b, pageLinks), newHost(b, 99)
	v, longest := viewAt(1, hosts[0]), hosts[pageLinks].chain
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
