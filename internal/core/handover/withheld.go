package handover

import (
	"math/big"
	"slices"

	"github.com/hearthnet/bodyline/component"
)

// A kept component emits no present value that something behind it has had. If it has no state, its other readers
// work out for themselves what it would have emitted. See journal/bugs/other-reader-voids-present.md.

// withhold notes the present values that are news to a kept component without state, but that it has no prime for.
func (p *planner) withhold(c int, primes []Prime) {
	component := &p.After[c]
	if !p.exact() || !p.Edit.InTurn || p.isNew[c] || !component.Plain || component.State != "" {
		return
	}
	fresh, owed := p.freshInputs(c)
	for input, link := range component.From {
		origins, kept := p.withheldBy(link.Component), !fresh[input] || owed[input]
		if !kept {
			origins = members(&p.origins[link.Component])
		}
		if only := without(origins, &p.reached[c]); only != nil && (&Part{Primes: primes}).prime(input) == nil {
			p.withheld[c] = append(p.withheld[c], Prime{Input: input, Kept: kept, Only: only})
		}
	}
}

// withheldBy lists the origins of all that a component withholds.
func (p *planner) withheldBy(c int) (origins []int) {
	for _, prime := range p.withheld[c] {
		origins = append(origins, prime.Only...)
	}
	slices.Sort(origins)
	return slices.Compact(origins)
}

func members(set *big.Int) (origins []int) {
	for origin := range set.BitLen() {
		if set.Bit(origin) == 1 {
			origins = append(origins, origin)
		}
	}
	return origins
}

// without returns nil if the set has all the origins.
func without(origins []int, set *big.Int) (others []int) {
	for _, origin := range origins {
		if set.Bit(origin) == 0 {
			others = append(others, origin)
		}
	}
	return others
}

// withheld returns what an input of component c would have got of a prime's Only, in order.
func (p *Primer) withheld(ctx component.Context, c int, wanted Prime) (news []present) {
	link := p.Components[c].From[wanted.Input]
	if wanted.Only == nil || p.part(link.Component) == nil || !p.Instances[link.Component].Built() {
		return nil
	}
	for _, prime := range p.part(link.Component).Withheld {
		prime.Only = slices.DeleteFunc(slices.Clone(prime.Only), func(origin int) bool { return !slices.Contains(wanted.Only, origin) })
		var given []present
		switch {
		case len(prime.Only) == 0:
		case prime.Kept:
			given = p.withheld(ctx, link.Component, prime)
		default:
			given = []present{p.read(ctx, link.Component, prime.Input)}
		}
		for _, got := range given {
			s := &scratch{Context: ctx, ports: make([]present, len(p.Components[link.Component].Ports)), is: got.is}
			if got.is != component.Lasting || p.feed(s, link.Component, got.deliver(nil, prime.Input)) != nil {
				continue
			}
			if one := s.presents()[link.Port]; len(one.values) > 0 {
				news = append(news, one)
			}
		}
	}
	return news
}
