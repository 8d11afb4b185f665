package host

// DiskFree is about how many bytes are free on the store's disk, rounded down. It is 0 if that is unknown.
func (h *Host) DiskFree() int64 { return h.storage.space().diskFree }
