package transport

// macOS can neither limit a connection's rate nor show what waits behind a lost packet.

func (tcpWire) count() count      { return count{} }
func (tcpWire) limitRate(float64) {}
func (tcpWire) holdsBytes() bool  { return false }
