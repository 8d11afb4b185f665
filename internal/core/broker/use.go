package broker

// InUse reports whether any device or component has a session.
func (b *Broker) InUse() bool { return len(b.sessions)+len(b.ports) > 0 }
