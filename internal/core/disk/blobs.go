package disk

import "errors"

// ErrUnreadable says that the disk could not read some of a blob's file. The rest has been read.
var ErrUnreadable = errors.New("part of a file is unreadable")

// Blobs holds files of bytes by name. Its methods block. Those that change one file are not called at once.
type Blobs interface {
	// List describes every file, by name.
	List() (map[string]BlobFile, error)
	// Write puts bytes in a file, which it creates if need be. A crash may lose or garble them.
	Write(name string, parts []Part) error
	// Replace puts a new, synced file in the place of an unsealed one. A crash leaves one or the other.
	Replace(name string, parts []Part) error
	// Unseal returns once it is synced that a file is not sealed.
	Unseal(name string) error
	// Seal returns once the file, and the fact that it is sealed, are synced.
	Seal(name string) error
	// Read fills each part's Data. What the file lacks is left as it was, and is no error.
	Read(name string, parts []Part) error
	// Remove deletes a file, if it exists. A crash may bring it back.
	Remove(name string) error
}

// BlobFile is what a listing shows of a file.
type BlobFile struct {
	Size   int
	Sealed bool
}

// Part is some of a file's bytes.
type Part struct {
	Offset int
	Data   []byte
}
