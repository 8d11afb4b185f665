package broker

import "github.com/hearthnet/bodyline/internal/core/brokerlink"

// Readable reports whether the sessions and subscriptions of a state can be read. Unlike New, it needs no open term.
func Readable(saved Saved) bool {
	st := store{saved: saved}
	readSessions(&st)
	for _, pair := range st.allSaved(subscriptionTable) {
		st.decodeJSON(pair.Value, new(brokerlink.Filter))
	}
	return st.failure() == nil
}
