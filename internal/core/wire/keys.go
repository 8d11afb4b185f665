package wire

import (
	"encoding/binary"
	"hash/maphash"
	"math/bits"
	"unsafe"
)

// WordBytes is the longest key that its length and its KeyWord tell from all others.
const WordBytes = 8

// The seeds decide only where a key is in an index, which nothing else depends on.
var keySeed, wordSeed = maphash.MakeSeed(), maphash.String(maphash.MakeSeed(), "word")

// KeyWord returns the bytes of a short key, the first lowest, or a hash of a longer one.
func KeyWord(key string) uint64 {
	b := unsafe.Slice(unsafe.StringData(key), len(key))
	switch n := len(b); {
	case n > WordBytes:
		return maphash.String(keySeed, key)
	case n >= 4:
		return uint64(binary.LittleEndian.Uint32(b)) | uint64(binary.LittleEndian.Uint32(b[n-4:]))<<(8*(n-4)&63)
	case n > 0:
		return uint64(b[0]) | uint64(b[n/2])<<(8*(n/2)&63) | uint64(b[n-1])<<(8*(n-1)&63)
	}
	return 0
}

// HashWord spreads KeyWords over an index. It differs from one process to the next.
func HashWord(word uint64) uint32 {
	const odd = 0x9e3779b97f4a7c15
	high, low := bits.Mul64(word^wordSeed, odd)
	return uint32((high ^ low) * odd >> 32)
}
