package broker

// Socket is the two ends of a client's TCP connection.
type Socket struct {
	Client  string `json:"client"`
	Dialled string `json:"dialled"`
}

// Sockets lists the connections that their clients may take to be open: those that are, and those that were
// lost with their host. It needs no running Broker.
func Sockets(saved Saved) (sockets []Socket, err error) {
	st := &store{saved: saved}
	for _, s := range readSessions(st) {
		if s.Dialled != "" && (s.connected() || s.Stranded) {
			sockets = append(sockets, Socket{Client: s.Address, Dialled: s.Dialled})
		}
	}
	return sockets, st.failure()
}
