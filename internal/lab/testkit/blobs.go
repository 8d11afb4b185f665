package testkit

import "github.com/hearthnet/bodyline/internal/core/disk"

// Blobs is a disk.Blobs in memory.
type Blobs map[string]*BlobFile

// BlobFile is one of its files.
type BlobFile struct {
	Data   []byte
	Sealed bool
	// Unwritten is set while Data is only in the kernel's cache, as after a failed sync.
	Unwritten bool
	// BadSector is the offset of a byte that cannot be read, or 0.
	BadSector int
}

func (b Blobs) List() (map[string]disk.BlobFile, error) {
	found := map[string]disk.BlobFile{}
	for name, file := range b {
		found[name] = disk.BlobFile{Size: len(file.Data), Sealed: file.Sealed}
	}
	return found, nil
}

func (b Blobs) Write(name string, parts []disk.Part) error {
	if b[name] == nil {
		b[name] = &BlobFile{}
	}
	for _, part := range parts {
		file := b[name]
		file.Data = append(file.Data, make([]byte, max(0, part.Offset+len(part.Data)-len(file.Data)))...)
		copy(file.Data[part.Offset:], part.Data)
	}
	return nil
}

func (b Blobs) Replace(name string, parts []disk.Part) error {
	delete(b, name)
	return b.Write(name, parts)
}

func (b Blobs) Unseal(name string) error {
	if file := b[name]; file != nil {
		file.Sealed = false
	}
	return nil
}

func (b Blobs) Seal(name string) error {
	b[name].Sealed = true
	return nil
}

func (b Blobs) Read(name string, parts []disk.Part) (err error) {
	for _, part := range parts {
		if file := b[name]; file != nil {
			copy(part.Data, file.Data[min(part.Offset, len(file.Data)):])
			if at := file.BadSector - part.Offset; file.BadSector > 0 && at >= 0 && at < len(part.Data) {
				part.Data[at], err = ^part.Data[at], disk.ErrUnreadable
			}
		}
	}
	return err
}

func (b Blobs) Remove(name string) error {
	delete(b, name)
	return nil
}
