package value

import (
	"testing"

	"pgregory.net/rapid"
)

func TestAKeptValueOutlastsItsArena(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var arena Arena
		of := drawType(t, 3)
		want := drawValue(t, of)
		decoded, err := of.DecodeIn(&arena, of.Append(nil, want))
		built := arena.Record(1, func(fields []Value) { fields[0] = decoded })
		kept := List(built, decoded).Keep()
		if arena.Reset(); err != nil || !kept.Equal(List(Record(want), want)) {
			t.Fatalf("a value of %s changed: %v", of, err)
		}
	})
}

func TestAFullArenaTurnsToTheHeap(t *testing.T) {
	var arena Arena
	var records []Value
	for n := range int64(maxBlocks * blockFields / 2) {
		records = append(records, arena.Record(3, func(fields []Value) { fields[2] = Int(n) }))
	}
	for n, record := range records {
		if !record.Equal(Record(Null(), Null(), Int(int64(n)))) {
			t.Fatalf("record %d shares its memory", n)
		}
	}
	if len(arena.blocks) != maxBlocks {
		t.Errorf("the arena took %d blocks", len(arena.blocks))
	}
	arena.Reset()
}

func TestLongListsLieInSlabsUntilThoseAreFull(t *testing.T) {
	var arena Arena
	for range 2 {
		var kept []Value
		for n := range int64(4 * maxSlabs) {
			list := arena.List(slabFields/3, func(items []Value) {
				if !items[0].IsNull() || !items[len(items)-1].IsNull() {
					t.Fatalf("list %d starts with old items", n)
				}
				items[0], items[len(items)-1] = Int(n), Int(n)
			})
			if lent := list.head&borrowed != 0; lent != (n < 3*maxSlabs) {
				t.Fatalf("list %d is borrowed: %t", n, lent)
			}
			kept = append(kept, list.Keep())
		}
		arena.Reset()
		for n, list := range kept {
			if want := Int(int64(n)); !list.Index(0).Equal(want) || !list.Index(list.Len()-1).Equal(want) {
				t.Fatalf("list %d did not outlast the arena", n)
			}
		}
	}
}
