package testkit

import "github.com/hearthnet/bodyline/internal/core/disk"

// Blobs is a disk.Blobs in memory.
type Blobs map[string]*BlobFile

// BlobFile is one of its files.
type BlobFile struct {
	Data   []byte
	Sealed bool
}

func (b Blobs) List() (map[string]bool, error) {
	sealed := map[string]bool{}
	for name, file := range b {
		sealed[name] = file.Sealed
	}
	return sealed, nil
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

func (b Blobs) Seal(name string) error {
	b[name].Sealed = true
	return nil
}

func (b Blobs) Read(name string, parts []disk.Part) error {
	for _, part := range parts {
		if file := b[name]; file != nil {
			copy(part.Data, file.Data[min(part.Offset, len(file.Data)):])
		}
	}
	return nil
}

func (b Blobs) Remove(name string) error {
	delete(b, name)
	return nil
}
