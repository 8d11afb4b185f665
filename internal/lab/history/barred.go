package history

// Barred is for traffic that the Checker does not follow itself. If a Cut covers a host now, it returns a function that
// reports whether that Cut still lasts, and so whether what is sent through the host now must still be unsaved. Otherwise it returns nil.
func (c *Checker) Barred(host string) (still func() bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	cut := c.cut
	if !cut.covers(host) {
		return nil
	}
	return func() bool {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		return c.cut == cut && cut.covers(host)
	}
}
