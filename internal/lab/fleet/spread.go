package fleet

import (
	"encoding/json"
	"errors"
	"math"
	"math/bits"
	"sync/atomic"
)

// spread is a histogram that machines can exchange and merge. Its buckets are at most 1/32 of
// their value wide, and numbers up to 64 are exact.
type spread struct {
	counts [36 << precision]atomic.Int64
	max    atomic.Int64
}

const precision = 5

func (s *spread) add(value int64) {
	value = max(value, 0)
	shift := max(0, bits.Len64(uint64(value))-precision-1)
	s.counts[min(shift<<precision+int(value>>shift), len(s.counts)-1)].Add(1)
	raise(&s.max, value)
}

func (s *spread) merge(other *spread) {
	for i := range s.counts {
		s.counts[i].Add(other.counts[i].Load())
	}
	raise(&s.max, other.max.Load())
}

func (s *spread) total() (total int64) {
	for i := range s.counts {
		total += s.counts[i].Load()
	}
	return total
}

// quantile rounds up. Of the samples, of which there should be outOf, the absent ones are infinite.
func (s *spread) quantile(q float64, outOf int64) float64 {
	rank := int64(math.Ceil(q * float64(outOf)))
	for i := range s.counts {
		if rank -= s.counts[i].Load(); rank <= 0 {
			shift := max(0, i>>precision-1)
			return float64(min(int64(i-shift<<precision+1)<<shift-1, s.max.Load()))
		}
	}
	return math.Inf(1)
}

type sparse struct {
	Max    int64         `json:",omitempty"`
	Counts map[int]int64 `json:",omitempty"`
}

func (s *spread) MarshalJSON() ([]byte, error) {
	form := sparse{s.max.Load(), map[int]int64{}}
	for i := range s.counts {
		if n := s.counts[i].Load(); n > 0 {
			form.Counts[i] = n
		}
	}
	return json.Marshal(form)
}

func (s *spread) UnmarshalJSON(text []byte) error {
	var form sparse
	if err := json.Unmarshal(text, &form); err != nil {
		return err
	}
	s.max.Store(form.Max)
	for i, n := range form.Counts {
		if i < 0 || i >= len(s.counts) {
			return errors.New("a histogram has no such bucket")
		}
		s.counts[i].Store(n)
	}
	return nil
}

// counter is a number that goroutines share, and that is kept in a digest.
type counter struct{ atomic.Int64 }

func (c *counter) MarshalJSON() ([]byte, error) { return json.Marshal(c.Load()) }

func (c *counter) UnmarshalJSON(text []byte) error {
	var n int64
	err := json.Unmarshal(text, &n)
	c.Store(n)
	return err
}

func raise(highest *atomic.Int64, to int64) {
	for old := highest.Load(); to > old && !highest.CompareAndSwap(old, to); {
		old = highest.Load()
	}
}
