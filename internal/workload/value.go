package workload

import (
	"bytes"
	"fmt"
	"math/bits"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
)

// Value is what travels on every connection of a generated program.
type Value struct {
	// Sender and N, which counts from 1, identify the input that this value came from.
	Sender int64 `json:"sender"`
	N      int64 `json:"n"`
	// Route tells apart the ways from the inputs to one output.
	Route int64  `json:"route"`
	Hash  int64  `json:"hash"`
	Key   string `json:"key"`
	Pad   string `json:"pad"`
}

// Value returns a sender's nth value for the input at this position. It is a pure function,
// so nobody has to remember what was sent.
func (p *Program) Value(input int, sender, n int64) Value {
	random := scramble(p.Seed ^ scramble(uint64(sender)<<40^uint64(n)))
	key := p.keys.pick(random)
	random = scramble(random)
	size, text := p.padBytes, shortText()
	if p.largeEvery != 0 && random%p.largeEvery == 0 && (p.largeInputs == nil || slices.Contains(p.largeInputs, input)) {
		size = p.largeBytes
	}
	if size > len(text)/2 {
		text = longText()
	}
	start := int(random >> 52)
	return Value{
		Sender: sender, N: n, Route: int64(input), Hash: int64(random >> 8 % modulus),
		Key: keyName(key), Pad: text[start : start+size],
	}
}

// AppendJSON appends v as JSON. Generated text needs no escapes.
func (v *Value) AppendJSON(dst []byte) []byte {
	dst = strconv.AppendInt(append(dst, `{"sender":`...), v.Sender, 10)
	dst = strconv.AppendInt(append(dst, `,"n":`...), v.N, 10)
	dst = strconv.AppendInt(append(dst, `,"route":`...), v.Route, 10)
	dst = strconv.AppendInt(append(dst, `,"hash":`...), v.Hash, 10)
	dst = append(append(dst, `,"key":"`...), v.Key...)
	dst = append(append(dst, `","pad":"`...), v.Pad...)
	return append(dst, `"}`...)
}

// ParseValue reads a Value from compact JSON, with its fields in any order. It exists because
// encoding/json would cost more than the system that is being measured.
func ParseValue(data []byte) (Value, error) {
	var v Value
	rest, ok := bytes.CutPrefix(data, []byte(`{`))
	for seen := 0; ok; {
		var field int
		if field, rest, ok = v.parseField(rest); !ok || len(rest) == 0 || seen&field != 0 {
			break
		}
		if seen |= field; seen == 1<<6-1 && string(rest) == "}" {
			return v, nil
		}
		rest, ok = bytes.CutPrefix(rest, []byte(`,`))
	}
	return Value{}, fmt.Errorf("not a workload value: %.200q", data)
}

// parseField reads one name and its value, and returns a bit that stands for the name.
func (v *Value) parseField(data []byte) (field int, rest []byte, ok bool) {
	name, rest, ok := cutString(data)
	if !ok || len(rest) == 0 || rest[0] != ':' {
		return 0, nil, false
	}
	var text []byte
	switch rest = rest[1:]; string(name) {
	case "sender":
		v.Sender, rest, ok = cutNumber(rest)
		return 1, rest, ok
	case "n":
		v.N, rest, ok = cutNumber(rest)
		return 2, rest, ok
	case "route":
		v.Route, rest, ok = cutNumber(rest)
		return 4, rest, ok
	case "hash":
		v.Hash, rest, ok = cutNumber(rest)
		return 8, rest, ok
	case "key":
		text, rest, ok = cutString(rest)
		v.Key = string(text)
		return 16, rest, ok
	case "pad":
		text, rest, ok = cutString(rest)
		v.Pad = string(text)
		return 32, rest, ok
	}
	return 0, nil, false
}

func cutString(data []byte) (text, rest []byte, ok bool) {
	if len(data) == 0 || data[0] != '"' {
		return nil, nil, false
	}
	end := bytes.IndexByte(data[1:], '"')
	if end < 0 {
		return nil, nil, false
	}
	return data[1 : end+1], data[end+2:], true
}

func cutNumber(data []byte) (n int64, rest []byte, ok bool) {
	i := 0
	for ; i < len(data) && i < 18 && data[i]-'0' <= 9; i++ {
		n = n*10 + int64(data[i]-'0')
	}
	return n, data[i:], i > 0
}

// popularity draws a rank from a uniformly random number.
type popularity struct {
	count int
	// ranks, if set, holds each rank as often as Zipf's law with s = 1 says.
	ranks []uint16
}

func uniform(count int) popularity { return popularity{count: count} }

var zipfTables sync.Map // by count, since a fleet has thousands of programs

func zipf(count int) popularity {
	if known, ok := zipfTables.Load(count); ok {
		return known.(popularity)
	}
	total := 0.0
	for rank := range count {
		total += 1 / float64(rank+1)
	}
	p := popularity{count: count}
	for rank := range count {
		for range max(1, int(16384/total/float64(rank+1)+0.5)) {
			p.ranks = append(p.ranks, uint16(rank))
		}
	}
	zipfTables.Store(count, p)
	return p
}

func (p popularity) pick(random uint64) int {
	if p.ranks == nil {
		rank, _ := bits.Mul64(random, uint64(p.count))
		return int(rank)
	}
	slot, _ := bits.Mul64(random, uint64(len(p.ranks)))
	return int(p.ranks[slot])
}

// scramble is the finaliser of SplitMix64.
func scramble(x uint64) uint64 {
	x += 0x9e3779b97f4a7c15
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}

var commonKeys = func() (names [1024]string) {
	for key := range names {
		names[key] = "k" + strconv.Itoa(key)
	}
	return names
}()

func keyName(key int) string {
	if key < len(commonKeys) {
		return commonKeys[key]
	}
	return "k" + strconv.Itoa(key)
}

// Pads are slices of these texts, so they cost nothing to make or keep.
var (
	shortText = sync.OnceValue(func() string { return letters(32 << 10) })
	longText  = sync.OnceValue(func() string { return letters(largestPad + 4096) })
)

const largestPad = 2 << 20

func letters(count int) string {
	const alphabet = "abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789-_"
	random := rand.NewPCG(1, 2)
	text := make([]byte, count)
	for i := range text {
		text[i] = alphabet[random.Uint64()>>58]
	}
	return string(text)
}
