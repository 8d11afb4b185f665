package nonblock

// OutliveAddress does nothing, since only a host on Linux takes and gives up addresses.
func (c *Conn) OutliveAddress() {}
