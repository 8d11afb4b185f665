package seal

import (
	"crypto/ed25519"
	"fmt"
	"testing"

	"github.com/hearthnet/bodyline/internal/core/ident"
)

// These give the figures in journal/countersigns.md.

func BenchmarkEnvelope(b *testing.B) {
	for _, count := range []int{0, 1, 32} {
		to := only(server, laptop, OpenerOf([]byte("pi")))
		to.Countersigns = make([]ident.Hash, count)
		b.Run(fmt.Sprint(count, " countersigns"), func(b *testing.B) {
			for random := chance(1); b.Loop(); {
				Draw(home, to, random)
			}
		})
	}
}

func BenchmarkEntry(b *testing.B) {
	key, _ := Draw(home, only(server), chance(1))
	entry, signer := make([]byte, 200), ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	b.Run("sealed", func(b *testing.B) {
		for b.Loop() {
			key.Seal(nil, Entry(1, 1), entry)
		}
	})
	b.Run("signed too", func(b *testing.B) {
		for b.Loop() {
			ed25519.Sign(signer, key.Seal(nil, Entry(1, 1), entry))
		}
	})
}
