package sim

import (
	"maps"
	"slices"

	"github.com/hearthnet/bodyline/internal/core/disk"
)

// blobFile is one file of a drive's blobs, as the writes that made it. They are only appended to, so a copy is an image.
type blobFile struct {
	writes []disk.Part
	bytes  int
	// synced counts the writes that a power cut is sure to leave.
	synced int
	sealed bool
}

// blobDrive is a drive as disk.Blobs.
type blobDrive struct{ *drive }

func (d blobDrive) set(name string, file *blobFile) {
	if d.blobs == nil {
		d.blobs = map[string]blobFile{}
	}
	if delete(d.blobs, name); file != nil {
		d.blobs[name] = *file
	}
}

func (d blobDrive) List() (map[string]disk.BlobFile, error) {
	found := map[string]disk.BlobFile{}
	for name, file := range d.blobs {
		size := 0
		for _, part := range file.writes {
			size = max(size, part.Offset+len(part.Data))
		}
		found[name] = disk.BlobFile{Size: size, Sealed: file.sealed}
	}
	return found, nil
}

func (d blobDrive) Write(name string, parts []disk.Part) error {
	file := d.blobs[name]
	bytes := 0
	for _, part := range parts {
		file.writes, bytes = append(file.writes, disk.Part{Offset: part.Offset, Data: slices.Clone(part.Data)}), bytes+len(part.Data)
	}
	if d.uses++; !d.fits(bytes) {
		return errFull
	}
	file.bytes += bytes
	d.set(name, &file)
	return nil
}

func (d blobDrive) Replace(name string, parts []disk.Part) error {
	const temporary = "new"
	err := d.Write(temporary, parts)
	if file := d.blobs[temporary]; err == nil {
		file.synced = len(file.writes)
		d.set(name, &file)
	}
	d.set(temporary, nil)
	return err
}

func (d blobDrive) Unseal(name string) error {
	d.uses++
	if file, found := d.blobs[name]; found {
		file.sealed = false
		d.set(name, &file)
	}
	return nil
}

func (d blobDrive) Seal(name string) error {
	d.uses++
	file := d.blobs[name]
	file.synced, file.sealed = len(file.writes), true
	d.set(name, &file)
	return nil
}

func (d blobDrive) Read(name string, parts []disk.Part) error {
	d.uses++
	for _, written := range d.blobs[name].writes {
		for _, part := range parts {
			if from := max(written.Offset, part.Offset); from < written.Offset+len(written.Data) && from < part.Offset+len(part.Data) {
				copy(part.Data[from-part.Offset:], written.Data[from-written.Offset:])
			}
		}
	}
	return d.readError()
}

func (d blobDrive) Remove(name string) error {
	d.uses++
	d.set(name, nil)
	return nil
}

// crashBlobs loses some of the writes that were not synced, in any order.
func (d *drive) crashBlobs() {
	for _, name := range slices.Sorted(maps.Keys(d.blobs)) {
		file, oneIn := d.blobs[name], pick(&d.world.timeline, 1, 8, 1000)
		unsynced := slices.DeleteFunc(slices.Clone(file.writes[file.synced:]), func(disk.Part) bool { return d.world.random.IntN(oneIn) == 0 })
		file.writes = slices.Concat(file.writes[:file.synced], unsynced)
		d.blobs[name] = file
	}
}

// copyBlobs returns a copy that later writes leave alone.
func copyBlobs(blobs map[string]blobFile) map[string]blobFile {
	copied := make(map[string]blobFile, len(blobs))
	for name, file := range blobs {
		file.writes = slices.Clip(file.writes)
		copied[name] = file
	}
	return copied
}

func (d *drive) blobBytes() (bytes int) {
	for _, file := range d.blobs {
		bytes += file.bytes
	}
	return bytes
}
