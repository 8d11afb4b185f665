package broker

import (
	"github.com/hearthnet/bodyline/internal/core/view"
)

// Client describes one saved session.
type Client struct {
	ID   string `json:"id"`
	User string `json:"user,omitempty"`
	// Component is set if ID names a component of the program.
	Component bool `json:"component,omitempty"`
	// Connected says whether it has a connection. Member and Address are those of the latest, which began or ended at Since.
	Connected bool          `json:"connected,omitempty"`
	Member    view.MemberID `json:"member"`
	Address   string        `json:"address,omitempty"`
	Dialled   string        `json:"dialled,omitempty"`
	Since     view.Noted    `json:"since"`
	Waiting   int           `json:"waiting,omitempty"`
	InFlight  int           `json:"in_flight,omitempty"`
	Dropped   uint64        `json:"dropped,omitempty"`
	// Stranded is set if the latest connection was lost with its host, so that the client may not know.
	Stranded bool `json:"stranded,omitempty"`
}

// Clients lists the saved sessions, oldest first. It needs no running Broker.
func Clients(saved Saved) (clients []Client, err error) {
	st := &store{saved: saved}
	for _, s := range readSessions(st) {
		if s.countStages(); !s.Ended && s.Former == nil {
			clients = append(clients, Client{
				ID: s.Client, User: s.User, Component: s.Port != nil, Connected: s.connected(), Member: s.Member, Address: s.Address, Since: s.Since,
				Waiting: s.waiting.count, InFlight: s.outstanding + s.owed, Dropped: s.dropped, Dialled: s.Dialled, Stranded: s.Stranded,
			})
		}
	}
	return clients, st.failure()
}
