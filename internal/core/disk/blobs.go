package disk

// Blobs holds files of bytes by name. Its methods block. Those that change one file are not called at once.
type Blobs interface {
	// List returns every name, and whether it is sealed.
	List() (map[string]bool, error)
	// Write puts bytes in a file, which it creates if need be. A crash may lose or garble them.
	Write(name string, parts []Part) error
	// Seal returns once the file, and the fact that it is sealed, are synced.
	Seal(name string) error
	// Read fills each part's Data. What the file lacks is left as it was, and is no error.
	Read(name string, parts []Part) error
	// Remove deletes a file, if it exists. A crash may bring it back.
	Remove(name string) error
}

// Part is some of a file's bytes.
type Part struct {
	Offset int
	Data   []byte
}
