package wide

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"strconv"
	"sync"
)

// values is so many numbered values, each with a pad of so many letters.
type values struct{ count, pad int }

func (v values) String() string {
	if v.pad < 1<<10 {
		return fmt.Sprint(v.count, " small")
	}
	return fmt.Sprint(v.count, " of ", v.pad>>10, " KiB")
}

// pads returns the text that pads are cut from. They differ, so that compression gains little.
var pads = sync.OnceValue(func() []byte {
	text, random := make([]byte, 8<<20), rand.NewPCG(1, 2)
	for i := range text {
		text[i] = "abcdefghijklmnopqrstuvwxyzABCDEF"[random.Uint64()>>59]
	}
	return text
})

// appendValue appends value i, with raise added to its number.
func (v values) appendValue(dst []byte, i, raise int) []byte {
	start := i * 100_003 % (len(pads()) - v.pad)
	dst = strconv.AppendInt(append(dst, `{"n":`...), int64(i+raise), 10)
	return append(append(append(dst, `,"pad":"`...), pads()[start:start+v.pad]...), `"}`...)
}

func (v values) lines() (text []byte) {
	for i := range v.count {
		text = append(v.appendValue(text, i, 0), '\n')
	}
	return text
}

// check requires a line for each value, which fits what want appends for it.
func (v values) check(text []byte, fits func(line, wanted []byte) bool, want func(dst []byte, i int) []byte) error {
	var wanted []byte
	i := 0
	for line := range bytes.Lines(text) {
		if wanted = want(wanted[:0], i%v.count); !fits(line, wanted) {
			return fmt.Errorf("line %d is %.200q, which lacks %.100q", i+1, line, wanted)
		}
		i++
	}
	if i != v.count {
		return fmt.Errorf("%d lines came for %d values", i, v.count)
	}
	return nil
}

func (v values) checkSaved(outcomes []byte) error {
	return v.check(outcomes, bytes.HasPrefix, func(dst []byte, i int) []byte {
		return append(strconv.AppendInt(append(dst, `{"n":`...), int64(i+1), 10), `,"outcome":"saved"`...)
	})
}

func (v values) checkDelivered(deliveries []byte) error {
	return v.check(deliveries, bytes.HasSuffix, func(dst []byte, i int) []byte {
		return append(v.appendValue(append(dst, `"value":`...), i, 1), "}\n"...)
	})
}
