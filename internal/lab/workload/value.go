package workload

import (
	"bytes"
	"fmt"
	"math/bits"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync"
	"unsafe"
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
	v := [1]Value{{N: n}}
	p.Fill(v[:], input, sender)
	return v[0]
}

// Fill makes each of some values what Value returns for its N.
func (p *Program) Fill(values []Value, input int, sender int64) {
	short := shortText()
	for i := range values {
		v := &values[i]
		random := scramble(p.Seed ^ scramble(uint64(sender)<<40^uint64(v.N)))
		key := p.keys.pick(random)
		random = scramble(random)
		size, text := p.padBytes, short
		if p.largeEvery != 0 && random%p.largeEvery == 0 && (p.largeInputs == nil || slices.Contains(p.largeInputs, input)) {
			size = p.largeBytes
		}
		if size > len(text)/2 {
			text = longText()
		}
		start := int(random >> 52)
		v.Sender, v.Route, v.Hash = sender, int64(input), int64(random>>8%modulus)
		v.Key, v.Pad = keyName(key), text[start:start+size]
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
func ParseValue(data []byte) (Value, error) { return ViewValue(bytes.Clone(data)) }

// ViewValue is ParseValue without a copy: the Value is good only while data stays as it is.
func ViewValue(data []byte) (Value, error) {
	var v Value
	rest, ok := strings.CutPrefix(unsafe.String(unsafe.SliceData(data), len(data)), `{`)
	for seen := 0; ok; {
		var field int
		if field, rest, ok = v.parseField(rest); !ok || seen&field != 0 {
			break
		}
		if seen |= field; seen == 1<<6-1 && rest == "}" {
			return v, nil
		}
		rest, ok = strings.CutPrefix(rest, `,`)
	}
	return Value{}, fmt.Errorf("not a workload value: %.200q", data)
}

// parseField reads one name and its value, and returns a bit that stands for the name.
func (v *Value) parseField(text string) (field int, rest string, ok bool) {
	if rest, ok = strings.CutPrefix(text, `"hash":`); ok {
		v.Hash, rest, ok = cutNumber(rest)
		return 1, rest, ok
	}
	if rest, ok = strings.CutPrefix(text, `"key":"`); ok {
		v.Key, rest, ok = cutText(rest)
		return 2, rest, ok
	}
	if rest, ok = strings.CutPrefix(text, `"n":`); ok {
		v.N, rest, ok = cutNumber(rest)
		return 4, rest, ok
	}
	if rest, ok = strings.CutPrefix(text, `"pad":"`); ok {
		v.Pad, rest, ok = cutText(rest)
		return 8, rest, ok
	}
	if rest, ok = strings.CutPrefix(text, `"route":`); ok {
		v.Route, rest, ok = cutNumber(rest)
		return 16, rest, ok
	}
	if rest, ok = strings.CutPrefix(text, `"sender":`); ok {
		v.Sender, rest, ok = cutNumber(rest)
	}
	return 32, rest, ok
}

// cutText reads the rest of a string that has been opened.
func cutText(text string) (inside, rest string, ok bool) {
	end := strings.IndexByte(text, '"')
	if end < 0 {
		return "", "", false
	}
	return text[:end], text[end+1:], true
}

func cutNumber(text string) (n int64, rest string, ok bool) {
	i := 0
	for ; i < len(text) && i < 18 && text[i]-'0' <= 9; i++ {
		n = n*10 + int64(text[i]-'0')
	}
	return n, text[i:], i > 0
}

// popularity draws a rank from a uniformly random number.
type popularity struct {
	count int
	// If ends is set, each rank has as many slots as Zipf's law with s = 1 says, up to its end. nearest has the
	// rank at each slotStride. A table of all slots would be in no cache when a wave needs it.
	ends    []uint32
	nearest []uint16
}

const slotStride = 32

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
	slots := 0
	for rank := range count {
		for slots += max(1, int(16384/total/float64(rank+1)+0.5)); len(p.nearest)*slotStride < slots; {
			p.nearest = append(p.nearest, uint16(rank))
		}
		p.ends = append(p.ends, uint32(slots))
	}
	zipfTables.Store(count, p)
	return p
}

func (p *popularity) pick(random uint64) int {
	if p.ends == nil {
		rank, _ := bits.Mul64(random, uint64(p.count))
		return int(rank)
	}
	slot, _ := bits.Mul64(random, uint64(p.ends[p.count-1]))
	rank := int(p.nearest[slot/slotStride])
	rank += int((p.ends[rank] - uint32(slot) - 1) >> 31) // The loop's first step, which a processor cannot foresee, without a branch.
	for p.ends[rank] <= uint32(slot) {
		rank++
	}
	return rank
}

// scramble is the finaliser of SplitMix64.
func scramble(x uint64) uint64 {
	x += 0x9e3779b97f4a7c15
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}

// commonKeys lie together in memory.
var commonKeys = func() (names [1024]string) {
	for key := range names {
		names[key] = "k" + strconv.Itoa(key)
	}
	return [len(names)]string(strings.Fields(strings.Join(names[:], " ")))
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
