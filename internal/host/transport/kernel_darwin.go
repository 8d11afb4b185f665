package transport

// macOS cannot limit a connection's rate.

func (tcpWire) count() count      { return count{} }
func (tcpWire) limitRate(float64) {}
