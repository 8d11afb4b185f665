package sim

import (
	"maps"
	"slices"

	"github.com/hearthnet/bodyline/internal/core/disk"
)

// blobFile is one file of a drive's blobs. Its slices are replaced, never edited.
type blobFile struct {
	// synced is what a power cut is sure to leave of data.
	data, synced []byte
	sealed       bool
}

// blobDrive is a drive as disk.Blobs.
type blobDrive struct{ *drive }

func (d blobDrive) set(name string, file *blobFile) {
	d.blobs = maps.Clone(d.blobs) // an image may share it
	if d.blobs == nil {
		d.blobs = map[string]blobFile{}
	}
	if delete(d.blobs, name); file != nil {
		d.blobs[name] = *file
	}
}

func (d blobDrive) List() (map[string]bool, error) {
	sealed := map[string]bool{}
	for name, file := range d.blobs {
		sealed[name] = file.sealed
	}
	return sealed, nil
}

func (d blobDrive) Write(name string, parts []disk.Part) error {
	file := d.blobs[name]
	data := slices.Clone(file.data)
	for _, part := range parts {
		data = append(data, make([]byte, max(0, part.Offset+len(part.Data)-len(data)))...)
		copy(data[part.Offset:], part.Data)
	}
	if d.uses++; !d.fits(len(data) - len(file.data)) {
		return errFull
	}
	file.data = data
	d.set(name, &file)
	return nil
}

func (d blobDrive) Seal(name string) error {
	d.uses++
	data := d.blobs[name].data
	d.set(name, &blobFile{data, data, true})
	return nil
}

func (d blobDrive) Read(name string, parts []disk.Part) error {
	d.uses++
	data := d.blobs[name].data
	for _, part := range parts {
		copy(part.Data, data[min(part.Offset, len(data)):])
	}
	return d.readError()
}

func (d blobDrive) Remove(name string) error {
	d.uses++
	d.set(name, nil)
	return nil
}

// crashBlobs keeps some first part of each file that was not synced.
func (d *drive) crashBlobs() {
	for _, name := range slices.Sorted(maps.Keys(d.blobs)) {
		if file := d.blobs[name]; file.sealed {
			blobDrive{d}.set(name, &blobFile{file.synced, file.synced, true})
		} else {
			kept := pick(&d.world.timeline, len(file.data), len(file.data)-d.world.random.IntN(len(file.data)+1))
			blobDrive{d}.set(name, &blobFile{data: file.data[:kept]})
		}
	}
}

func (d *drive) blobBytes() (bytes int) {
	for _, file := range d.blobs {
		bytes += len(file.data)
	}
	return bytes
}
