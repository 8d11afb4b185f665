package edge

import (
	"slices"
	"sync"
	"time"

	"github.com/hearthnet/bodyline/internal/core/record"
)

// unseenGap is the least time between two reports of one possible loss by an effect.
const unseenGap = time.Minute

// actingSite is the site of one round of actions.
type actingSite struct {
	site
	mu     sync.Mutex
	causes []string
}

// MayBeLost lists a possible loss of actions that count as done. The cause is a constant sentence, of up to 200 bytes.
func (s *actingSite) MayBeLost(cause string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !slices.Contains(s.causes, cause) {
		s.causes = append(s.causes, cause)
	}
}

// reportUnseen tells the ledger of the possible losses of a round that is over.
func (f *effect) reportUnseen(r *round) {
	now := f.edges.Env.Now()
	for _, cause := range r.acting.causes {
		if last, reported := f.unseen[cause]; !reported || now-last >= unseenGap {
			f.unseen[cause] = now
			f.report(record.Command{Bookmark: &record.Bookmark{Component: f.shape.Name, Tenure: f.ID, Missed: cause}})
		}
	}
}
