package ledger

import (
	"math/rand/v2"
	"strconv"
	"testing"

	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

// BenchmarkChangedState times what 20 s of a busy Body's writes cost its checkpoint, and a runner that moves to its host.
func BenchmarkChangedState(b *testing.B) {
	random, k := rand.New(rand.NewPCG(1, 2)), keys{}
	for run := range uint64(100 * 25) {
		var writes []byte
		for range 25 {
			writes = record.AppendWrite(writes, []byte("k"+strconv.Itoa(random.IntN(1+random.IntN(200)))), numberKey(run))
		}
		if k.fresh.write(folder{stateKeys, run % 25}, writes); run < 25 {
			k.next = append(k.next, run)
		}
	}
	k.flushing = k.fresh
	b.Run("checkpoint", func(b *testing.B) {
		for b.Loop() {
			_, _ = k.changes(testkit.Memory{})
		}
	})
	b.Run("first read", func(b *testing.B) {
		for b.Loop() {
			unread := k.fresh
			unread.changed(folder{stateKeys, 0})
		}
	})
}
