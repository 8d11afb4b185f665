package lab

import (
	"encoding/json"
	"errors"
	"math"
	"math/bits"
	"sync/atomic"
	"time"
)

// Histogram counts numbers for any goroutine, and machines can exchange and merge it. Its buckets
// are at most 1/64 of their value wide, and numbers up to 128 are exact.
type Histogram struct {
	counts [buckets]atomic.Int64
	max    atomic.Int64
}

const (
	precision = 6
	buckets   = 36 << precision
)

// Add counts one sample.
func (h *Histogram) Add(value int64) {
	value = max(value, 0)
	h.counts[bucket(value)].Add(1)
	Raise(&h.max, value)
}

// AddSince counts the microseconds from each time until now. Neighbours that share a bucket take one write.
func (h *Histogram) AddSince(times []time.Duration, now time.Duration) {
	var at int
	var run, most int64
	for _, since := range times {
		value := max((now - since).Microseconds(), 0)
		if next := bucket(value); next != at {
			if run > 0 {
				h.counts[at].Add(run)
			}
			at, run = next, 0
		}
		run, most = run+1, max(most, value)
	}
	h.counts[at].Add(run)
	Raise(&h.max, most)
}

func bucket(value int64) int {
	shift := max(0, bits.Len64(uint64(value))-precision-1)
	return min(shift<<precision+int(value>>shift), buckets-1)
}

// Merge counts the samples of another.
func (h *Histogram) Merge(other *Histogram) {
	for i := range h.counts {
		h.counts[i].Add(other.counts[i].Load())
	}
	Raise(&h.max, other.max.Load())
}

// Max is the largest sample.
func (h *Histogram) Max() int64 { return h.max.Load() }

// Total is the number of samples.
func (h *Histogram) Total() (total int64) {
	for i := range h.counts {
		total += h.counts[i].Load()
	}
	return total
}

// UpTo counts the samples in the buckets that hold nothing larger than value.
func (h *Histogram) UpTo(value int64) (total int64) {
	for i := range h.counts[:bucket(value+1)] {
		total += h.counts[i].Load()
	}
	return total
}

// Quantile rounds up. Of the samples, of which there should be outOf, the absent ones are infinite.
func (h *Histogram) Quantile(q float64, outOf int64) float64 {
	rank := int64(math.Ceil(q * float64(outOf)))
	for i := range h.counts {
		if rank -= h.counts[i].Load(); rank <= 0 {
			shift := max(0, i>>precision-1)
			return float64(min(int64(i-shift<<precision+1)<<shift-1, h.max.Load()))
		}
	}
	return math.Inf(1)
}

type sparse struct {
	Max    int64         `json:",omitempty"`
	Counts map[int]int64 `json:",omitempty"`
}

// MarshalJSON implements json.Marshaler.
func (h *Histogram) MarshalJSON() ([]byte, error) {
	form := sparse{h.max.Load(), map[int]int64{}}
	for i := range h.counts {
		if n := h.counts[i].Load(); n > 0 {
			form.Counts[i] = n
		}
	}
	return json.Marshal(form)
}

// UnmarshalJSON implements json.Unmarshaler.
func (h *Histogram) UnmarshalJSON(text []byte) error {
	var form sparse
	if err := json.Unmarshal(text, &form); err != nil {
		return err
	}
	h.max.Store(form.Max)
	for i, n := range form.Counts {
		if i < 0 || i >= len(h.counts) {
			return errors.New("a histogram has no such bucket")
		}
		h.counts[i].Store(n)
	}
	return nil
}

// Raise keeps the highest number that it is given.
func Raise(highest *atomic.Int64, to int64) {
	for old := highest.Load(); to > old && !highest.CompareAndSwap(old, to); {
		old = highest.Load()
	}
}
