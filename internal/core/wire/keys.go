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

// FirstPair splits off two fields, as Reader.Pair does, and gives the KeyWord of the first. It takes only the usual pair,
// and then no branch depends on the lengths. Otherwise end is 0. The value starts at middle, and the key lies between the two lengths.
func FirstPair(pairs []byte) (word uint64, middle, end int) {
	if len(pairs) < WordBytes+2 || pairs[0] > WordBytes {
		return 0, 0, 0
	}
	middle = 2 + int(pairs[0])
	if end = middle + int(pairs[middle-1]); end > min(len(pairs), middle+0x7f) {
		return 0, 0, 0
	}
	return binary.LittleEndian.Uint64(pairs[1:]) & (1<<(8*pairs[0]) - 1), middle, end
}

// HashWord spreads KeyWords over an index. It differs from one process to the next.
func HashWord(word uint64) uint32 {
	const odd = 0x9e3779b97f4a7c15
	high, low := bits.Mul64(word^wordSeed, odd)
	return uint32((high ^ low) * odd >> 32)
}
