package ledger

import (
	"fmt"
	"testing"
	"time"

	"github.com/hearthnet/bodyline/internal/core/disk"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/shape"
)

// countedScans counts the reads of a range of keys.
type countedScans struct {
	disk.Reader
	scans int
}

func (c *countedScans) Scan(lo, hi []byte, visit func(key, value []byte) bool) error {
	c.scans++
	return c.Reader.Scan(lo, hi, visit)
}

// wall gives the house so many displays of its input, and no host for them.
func (h *darkHouse) wall(displays int, keep time.Duration) (outputs []int) {
	p := twoScreens("in1", 0)
	p.Components = p.Components[:1]
	for i := range displays {
		outputs = append(outputs, len(p.Components))
		p.Components = append(p.Components, shape.Component{
			Name: fmt.Sprint("wall", i), Kind: "display", Edge: shape.Output, Outbox: "string", From: []shape.Link{{Component: 0}}, KeepFor: keep,
		})
	}
	h.deploy(p)
	h.place(nil)
	return outputs
}

// place gives a host to the input and to these outputs, and forwards their backlogs.
func (h *darkHouse) place(outputs []int) {
	plan := h.planFor(nil)
	plan.Placement = append(plan.Placement[:1], make([]byte, len(h.Graph.Nodes)-1)...)
	for _, c := range outputs {
		plan.Placement[c] = 1
	}
	h.mustPropose(h.speculative.Encode(record.Command{Plan: plan, Forward: outputs}))
}

func TestAnExpiryFindsItsEndWithoutReadingTheBacklog(t *testing.T) {
	const rows, keep = 300, time.Hour
	h := newDarkHouse(t, 1, 0)
	outputs := h.wall(20, keep)
	queue := h.Graph.Nodes[0].Out
	times, heads := []int64{}, []uint64{0}
	for row := range rows {
		h.speculative.Time += 2 * storedChunkSpan
		h.emit(1+h.random.IntN(9), false)
		times, heads = append(times, h.Time), append(heads, h.Flows[queue].Head)
		if row == rows-10 { // The rest stay in memory.
			h.checkpoint()
		}
	}
	check := func(outlived func(now int64) (gone uint64), times []int64) {
		t.Helper()
		counted := &countedScans{Reader: h.disk}
		h.state = counted
		for expired, at := range append(times, h.Time+1) {
			counted.scans = 0
			if gone := outlived(at + int64(keep)); gone != heads[expired] || counted.scans > 30 {
				t.Fatalf("with %d chunks expired, %d values go after %d reads, and %d should", expired, gone, counted.scans, heads[expired])
			}
		}
	}
	check(func(now int64) uint64 {
		expiries := h.OutlivedInQueues(now, nil)
		if len(expiries) != len(outputs) {
			return uint64(len(expiries))
		}
		return expiries[len(outputs)-1].Through
	}, times)

	// On loan, all have the time of their plan.
	h.place(outputs)
	heads = []uint64{0, heads[rows]}
	check(func(now int64) uint64 { return h.Outlived(h.Graph.Nodes[1].Outbox, now) }, []int64{h.Time})
}
