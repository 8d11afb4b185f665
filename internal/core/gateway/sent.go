package gateway

import "sort"

// sent holds the operations that the leader has yet to answer, by id.
type sent []*operation

// find returns the position of the operation that has this among its ids, or where one would go.
func (s sent) find(id uint64) (at int, found bool) {
	at = sort.Search(len(s), func(i int) bool { return s[i].id+s[i].ids > id })
	return at, at < len(s) && s[at].id <= id
}

// remove moves the shorter side, since most answers are for one of the oldest.
func (s *sent) remove(at int) {
	all, last := *s, len(*s)-1
	if at < last/2 {
		copy(all[1:], all[:at])
		all[0], *s = nil, all[1:]
	} else {
		copy(all[at:], all[at+1:])
		all[last], *s = nil, all[:last]
	}
}
