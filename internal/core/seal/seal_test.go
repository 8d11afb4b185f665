package seal

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"filippo.io/age"

	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/core/view"
)

var (
	home           = ident.Body{1}
	server, laptop = OpenerOf([]byte("server")), OpenerOf([]byte("laptop"))
	text           = []byte("the front door is unlocked")
)

func chance(seed uint64) func() uint64 { return rand.New(rand.NewPCG(seed, 0)).Uint64 }

func only(members ...Opener) (a Audience) {
	for _, m := range members {
		a.Members = append(a.Members, m.Reader())
	}
	return a
}

func opened(r *Ring, e Envelope, at Label, sealed []byte) ([]byte, error) {
	if err := r.Add(e); err != nil {
		return nil, err
	}
	return r.Open(at, sealed)
}

func TestOnlyTheAudienceOpens(t *testing.T) {
	backup, other := must(age.GenerateX25519Identity()), must(age.GenerateX25519Identity())
	to := only(server, laptop)
	to.Members = append(to.Members, []byte("no key"), make([]byte, ReaderBytes))
	to.Recipients = []string{"no key", backup.Recipient().String()}
	key, envelope := Draw(home, to, chance(1))
	sealed := key.Seal(nil, Entry(7, 2), text)
	if len(sealed) != len(text)+Overhead || bytes.Contains(sealed, text[:8]) {
		t.Fatalf("sealed as %q", sealed)
	}
	for name, c := range map[string]struct {
		ring *Ring
		want error
	}{
		"the first member":        {NewRing(home, server), nil},
		"the last member":         {NewRing(home, OpenerOf([]byte("laptop"))), nil},
		"the backup key":          {NewRing(home, Opener{}, other, backup), nil},
		"a stranger":              {NewRing(home, OpenerOf([]byte("stranger"))), ErrNotForUs},
		"another backup key":      {NewRing(home, Opener{}, other), ErrNotForUs},
		"no key":                  {NewRing(home, Opener{}), ErrNotForUs},
		"a member, elsewhere":     {NewRing(ident.Body{2}, server), ErrNotForUs},
		"a backup key, elsewhere": {NewRing(ident.Body{2}, Opener{}, backup), ErrDamaged},
	} {
		got, err := opened(c.ring, envelope, Entry(7, 2), sealed)
		if !errors.Is(err, c.want) || err == nil && !bytes.Equal(got, text) {
			t.Errorf("%s got %q, %v; want %v", name, got, err, c.want)
		}
	}
}

func TestARemovedMemberOpensNothingLater(t *testing.T) {
	random, ring := chance(1), NewRing(home, laptop)
	_, before := Draw(home, only(server, laptop), random)
	key, after := Draw(home, only(server), random)
	if err := ring.Add(before); err != nil {
		t.Fatal(err)
	}
	if err := ring.Add(after); !errors.Is(err, ErrNotForUs) {
		t.Errorf("the later envelope gave %v", err)
	}
	if _, err := ring.Open(View(3), key.Seal(nil, View(3), text)); !errors.Is(err, ErrNoKey) {
		t.Errorf("the later view gave %v", err)
	}
}

func TestAPublicKeyAloneForgesNoEnvelope(t *testing.T) {
	reader := server.Reader()
	clear(reader[secretBytes:])
	_, forged := Draw(home, Audience{Members: [][]byte{reader}}, chance(1))
	if err := NewRing(home, server).Add(forged); !errors.Is(err, ErrNotForUs) {
		t.Errorf("got %v", err)
	}
}

func TestSealedBytesOpenUnderNoOtherLabel(t *testing.T) {
	key, envelope := Draw(home, only(server), chance(1))
	ring := NewRing(home, server)
	labels := []Label{
		Entry(1, 0), Entry(1, 1), Entry(2, 1), View(1), View(2), Base(1, 0, 0, 0, false), Base(1, 1, 1, 1, false),
		Base(2, 1, 1, 1, false), Base(1, 2, 1, 1, false), Base(1, 1, 2, 1, false), Base(1, 1, 1, 2, false), Base(1, 1, 1, 1, true),
	}
	for i, sealedAs := range labels {
		for j, openedAs := range labels {
			_, err := opened(ring, envelope, openedAs, key.Seal(nil, sealedAs, text))
			if (err == nil) != (i == j) {
				t.Errorf("sealed as %v and opened as %v: %v", sealedAs, openedAs, err)
			}
		}
	}
}

func TestEveryFlippedOrMissingByteIsRefused(t *testing.T) {
	backup := must(age.GenerateX25519Identity())
	for name, c := range map[string]struct {
		to   Audience
		ring func() *Ring
	}{
		"member": {only(server), func() *Ring { return NewRing(home, server) }},
		"backup": {Audience{Recipients: []string{backup.Recipient().String()}}, func() *Ring { return NewRing(home, Opener{}, backup) }},
	} {
		key, envelope := Draw(home, c.to, chance(1))
		sealed := key.Seal(nil, Entry(1, 1), text)
		for _, bad := range spoiled(envelope) {
			if _, err := opened(c.ring(), bad, Entry(1, 1), sealed); err == nil {
				t.Errorf("%s: opened the envelope %x", name, bad)
			}
		}
		ring := c.ring()
		for _, bad := range spoiled(sealed) {
			if _, err := opened(ring, envelope, Entry(1, 1), bad); err == nil {
				t.Errorf("%s: opened %x", name, bad)
			}
		}
	}
}

func spoiled(whole []byte) (all [][]byte) {
	for i := range whole {
		flipped := slices.Clone(whole)
		flipped[i] ^= 1
		all = append(all, flipped, whole[:i])
	}
	return all
}

// A machine that is restored with its memory has the same key, and may put another entry at the same index.
func TestNoNonceFollowsFromTheLabel(t *testing.T) {
	key, _ := Draw(home, only(server), chance(1))
	first, second := key.Seal(nil, Entry(1, 1), text), key.Seal(nil, Entry(1, 1), text)
	if bytes.Equal(first[idBytes+nonceBytes:], second[idBytes+nonceBytes:]) {
		t.Error("one nonce was used twice")
	}
}

func TestASeedFixesAllThatARunCanSee(t *testing.T) {
	to := only(server, laptop)
	to.Recipients = []string{must(age.GenerateX25519Identity()).Recipient().String()}
	a, first := Draw(home, to, chance(1))
	b, second := Draw(home, to, chance(1))
	id, _ := first.ID()
	if id != b.ID() || len(first) != len(second) || !bytes.Equal(a.Seal(nil, View(1), text), b.Seal(nil, View(1), text)) {
		t.Error("two runs of one seed differ")
	}
}

func TestAudiences(t *testing.T) {
	v := &view.View{Members: []view.Member{
		{SealKey: server.Reader()}, {Name: "has given no key"}, {SealKey: laptop.Reader(), Remote: true},
	}}
	if !AudienceOf(v).Equal(only(server)) {
		t.Errorf("the audience is %x", AudienceOf(v).Members)
	}
	v.Backups.Schedule.Recipients = []string{"age1"}
	if only(server).Covers(AudienceOf(v)) || only(server).Covers(only(laptop, server)) {
		t.Error("a new reader is covered")
	}
	if !only(laptop, server).Covers(only(server)) || only(laptop, server).Equal(only(server)) {
		t.Error("a removal needs a new key, and no new base")
	}
}

func TestABlobNeedsItsHashAndTheSecret(t *testing.T) {
	secret, other := DrawSecret(chance(1)), DrawSecret(chance(2))
	hash := ident.Sum(text)
	name, sealed := secret.SealBlob(nil, text)
	if name != secret.Name(hash) || name == hash || name == other.Name(hash) || len(sealed) != len(text)+BlobOverhead {
		t.Errorf("sealed as %v, %q", name, sealed)
	}
	if got, err := secret.OpenBlob(hash, sealed); err != nil || !bytes.Equal(got, text) {
		t.Errorf("got %q, %v", got, err)
	}
	if _, err := other.OpenBlob(hash, sealed); err == nil {
		t.Error("another secret opens it")
	}
	if _, err := secret.OpenBlob(name, sealed); err == nil {
		t.Error("its name opens it")
	}
	for _, bad := range spoiled(sealed) {
		if _, err := secret.OpenBlob(hash, bad); err == nil {
			t.Errorf("opened %x", bad)
		}
	}
}

func TestARingThatRequiresACountersignOpensOnlyWhatProvesIt(t *testing.T) {
	older, newer := ident.Hash{1}, ident.Hash{2}
	to := only(server)
	to.Countersigns = []ident.Hash{older}
	_, old := Draw(home, to, chance(1))
	to.Countersigns = []ident.Hash{older, newer}
	_, present := Draw(home, to, chance(2))
	for name, c := range map[string]struct {
		envelope Envelope
		required ident.Hash
		want     error
	}{
		"the newest":                   {present, newer, nil},
		"a sleeper's":                  {present, older, nil},
		"an earlier key":               {old, newer, ErrUnproven},
		"with another key's proof":     {slices.Concat(old, present[len(present)-1-proofBytes:]), newer, ErrUnproven},
		"an earlier key, wrapped anew": {must(Rewrap(home, old, server, to)), newer, ErrUnproven},
		"the newest, wrapped anew":     {must(Rewrap(home, present, server, only(server))), newer, nil},
	} {
		ring := NewRing(home, server)
		must(0, ring.Add(c.envelope))
		if ring.Require(c.required); !errors.Is(ring.Add(c.envelope), c.want) {
			t.Errorf("%s: got %v", name, ring.Add(c.envelope))
		}
	}
}
