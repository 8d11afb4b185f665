package shape

import (
	"math/big"
	"slices"
	"strings"
)

// The paths of one source meet in the Body's broker if they end in outputs that can publish to one topic. Such outputs are kin.
// See journal/bugs/broker-outputs-swap.md.

// Topic stands for those that an output may publish to. Unless it Varies, that is only Start.
type Topic struct {
	Start  string `json:"start,omitempty"`
	Varies bool   `json:"varies,omitempty"`
	End    string `json:"end,omitempty"`
}

// overlaps is only for a Topic that varies.
func (t Topic) overlaps(other Topic) bool {
	if !other.Varies {
		rest, starts := strings.CutPrefix(other.Start, t.Start)
		return starts && strings.HasSuffix(rest, t.End)
	}
	return (strings.HasPrefix(t.Start, other.Start) || strings.HasPrefix(other.Start, t.Start)) &&
		(strings.HasSuffix(t.End, other.End) || strings.HasSuffix(other.End, t.End))
}

// mostKinLinks bounds the work on a program whose topics overlap in very many ways. All its outputs then count as having one topic.
const mostKinLinks = 10 * MaxComponents

// byTopic returns sets of outputs, in each of which any two can publish to one topic. Every such pair is in one.
func byTopic(components []Component) (sets [][]int) {
	var topics []Topic
	var all []int
	users := map[Topic][]int{}
	for c := range components {
		if use := components[c].Broker; use != nil && len(use.Topics) > 0 {
			all = append(all, c)
			for _, topic := range use.Topics {
				if users[topic] = append(users[topic], c); len(users[topic]) == 1 {
					topics = append(topics, topic)
				}
			}
		}
	}
	links := 0
	for i, topic := range topics {
		if sets = append(sets, users[topic]); !topic.Varies {
			continue
		}
		for j, other := range topics {
			if other.Varies && j <= i || !topic.overlaps(other) {
				continue
			}
			sets = append(sets, slices.Concat(users[topic], users[other]))
			if links += len(sets[len(sets)-1]); links > mostKinLinks {
				return [][]int{all}
			}
		}
	}
	for i := range sets {
		sets[i] = slices.Compact(slices.Sorted(slices.Values(sets[i])))
	}
	return slices.DeleteFunc(sets, func(set []int) bool { return len(set) < 2 })
}

// withBroker returns the components as if kindred outputs passed their values on, followed by a reader for each set of those.
func withBroker(components []Component) []Component {
	sets := byTopic(components)
	if len(sets) == 0 {
		return components
	}
	w, all := traceWays(components), slices.Clone(components)
	for _, set := range sets {
		var seen, shared big.Int
		sources := make([]big.Int, len(set))
		for i, c := range set {
			for from := range w.into(c) {
				sources[i].Or(&sources[i], &w.sources[from])
			}
			shared.Or(&shared, new(big.Int).And(&seen, &sources[i]))
			seen.Or(&seen, &sources[i])
		}
		meeting := Component{Edge: Output}
		for i, c := range set {
			if overlap(&sources[i], &shared) {
				all[c].Edge, all[c].Plain = Inner, true
				meeting.From = append(meeting.From, Link{Component: c})
			}
		}
		if len(meeting.From) > 0 {
			all = append(all, meeting)
		}
	}
	return all
}

// Kin says what the kindred outputs of a program wait for.
type Kin struct {
	// Sets has the outputs that meet, in order.
	Sets [][]int
	// sources is that of ways. beside has, for each output, the components on the way to it or its kin, and own the former.
	sources     []big.Int
	beside, own map[int]*big.Int
}

// FindKin returns that of a program.
func FindKin(components []Component) (k Kin) {
	all := withBroker(components)
	if len(all) == len(components) {
		return k
	}
	w, above := traceWays(all), make([]big.Int, len(all))
	for c := range all {
		for from := range w.through(c) {
			above[c].Or(&above[c], &above[from])
		}
		if c < len(components) {
			above[c].SetBit(&above[c], c, 1)
		}
	}
	k.sources, k.beside, k.own = w.sources[:len(components)], map[int]*big.Int{}, map[int]*big.Int{}
	for meeting := len(components); meeting < len(all); meeting++ {
		set := slices.Collect(w.into(meeting))
		k.Sets = append(k.Sets, set)
		for _, c := range set {
			if k.beside[c] == nil {
				k.beside[c], k.own[c] = new(big.Int), &above[c]
			}
			k.beside[c].Or(k.beside[c], &above[meeting])
		}
	}
	return k
}

// Has reports whether a component is an output that has kin.
func (k Kin) Has(c int) bool { return k.beside[c] != nil }

// Beside lists the components at which anything can be that one of these outputs awaits.
func (k Kin) Beside(outputs []int) (components []int) {
	var all big.Int
	for _, c := range outputs {
		if k.Has(c) {
			all.Or(&all, k.beside[c])
		}
	}
	for c := range all.BitLen() {
		if all.Bit(c) == 1 {
			components = append(components, c)
		}
	}
	return components
}

// Awaits reports whether an output's later values wait for one that is at a component, and stems from the sources of the component behind.
// What is on its own way is of another source, or has been put in order. But one of the same turn may have a shorter way left to its kin.
func (k Kin) Awaits(output, at, behind int, sameTurn bool) bool {
	if !k.Has(output) || k.beside[output].Bit(at) == 0 || at == output {
		return false
	}
	return (sameTurn || k.own[output].Bit(at) == 0) && overlap(&k.sources[output], &k.sources[behind])
}
