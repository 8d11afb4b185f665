package limits

import (
	"fmt"
	"math"

	"github.com/hearthnet/bodyline/internal/core/view"
)

func (s *Storage) limitWithin(share int64) int64 { return view.LimitWithin(s.besidePrograms(share)) }

// besidePrograms is what a share leaves for state and backlog. That is never none, since no reader could empty such a Body.
func (s *Storage) besidePrograms(share int64) int64 {
	return share - min(s.programs, ForPrograms(share))
}

// ForPrograms is the most of a share that a deploy may give to programs. They have more only if it is lowered afterwards.
func ForPrograms(share int64) int64 { return share - share/8 }

// ShareForValues is what the least `allow disk` leaves beside the programs and the error stream.
func (s *Storage) ShareForValues(saved *view.View) int64 {
	member := saved.LeastShare()
	if member == nil {
		return math.MaxInt64
	}
	return s.besidePrograms(member.DiskShare) - s.failures
}

// PassesShare says why large values of so many bytes may not enter, or is empty.
func (s *Storage) PassesShare(saved *view.View, bytes int64) string {
	member := saved.LeastShare()
	if member == nil {
		return ""
	}
	left := max(s.ShareForValues(saved)-s.stored, 0)
	if bytes <= left {
		return ""
	}
	return fmt.Sprintf("%d KiB of large values would take the Body past its limit, with %d KiB left of `bodyline allow disk` on %s",
		bytes>>10, left>>10, member.Name)
}
