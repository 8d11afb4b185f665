package history

import (
	"cmp"
	"hash/maphash"
	"slices"

	"github.com/hearthnet/bodyline/internal/lab/workload"
)

// skimmedPort is that of a component with one reader, from which a meeting may take one input's values ahead of another's.
// A tap and an output must then agree on each value, and on the order of each input's.
type skimmedPort struct {
	recent []namedSighting // by name, modulo portWindow
	// matched has, by input, the last value that both have seen.
	matched map[int]places
}

// places are a value's numbers as a tap saw it and as an output implies, or zero.
type places struct{ tapped, taken uint64 }

type namedSighting struct {
	name, mark uint64
	places
}

func (c *Checker) isSkimmed(at int) bool {
	return slices.ContainsFunc(c.outputs, func(o *output) bool {
		return slices.ContainsFunc(o.oracle.Routes, func(r *workload.Route) bool {
			return slices.ContainsFunc(r.Stages, func(s *workload.Stage) bool { return s.Component == at && s.Skimmed })
		})
	})
}

func (c *Checker) witnessSkimmed(p *port, v *workload.Value, at places, who string) {
	if p.skimmed.recent == nil {
		p.skimmed.recent = make([]namedSighting, portWindow)
	}
	name, mark := uint64(v.N)+maphash.Comparable(fingerprintSeed, [2]int64{v.Sender, v.Route}), fingerprint(v)
	seen := &p.skimmed.recent[name%portWindow]
	if seen.name != name {
		*seen = namedSighting{name, mark, at}
		return
	}
	c.summary.Compared++
	if seen.places = (places{cmp.Or(at.tapped, seen.tapped), cmp.Or(at.taken, seen.taken)}); seen.mark != mark {
		c.violate(Disagreement, "%s and an earlier reader of %s disagree on %s", who, p.name, describe(v))
	}
	if seen.tapped == 0 || seen.taken == 0 {
		return
	}
	input := c.senders[v.Sender].input
	if last, has := p.skimmed.matched[input]; has && cmp.Compare(last.tapped, seen.tapped) != cmp.Compare(last.taken, seen.taken) {
		c.violate(Disagreement, "%s and an earlier reader of %s disagree on the place of %s among its input's values", who, p.name, describe(v))
	}
	p.skimmed.matched[input] = seen.places
}
