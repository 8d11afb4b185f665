package sim

import (
	"bytes"
	"cmp"
	"errors"
	"maps"
	"slices"

	"github.com/hearthnet/bodyline/internal/core/disk"
	"github.com/hearthnet/bodyline/internal/lab/history"
)

// blobFile is one file of a drive's blobs, as the writes that made it. They are only appended to, so a copy is an image.
type blobFile struct {
	writes []disk.Part
	bytes  int
	// synced counts the writes that a power cut is sure to leave.
	synced int
	sealed bool
	// clean holds the writes whose sync failed. They can be read until a power cut, and no later sync saves them.
	clean []disk.Part
	// bad has the offsets of the sectors that cannot be read.
	bad []int
}

const sectorBytes = 512

var errSyncFailed = errors.New("a sync failed")

// sync fails if the drive is set to, and then leaves the file's pages as the kernel would.
func (d blobDrive) sync(name string) error {
	file, err := d.blobs[name], error(nil)
	if d.failingSync {
		file.clean, file.writes = slices.Concat(file.clean, file.writes[file.synced:]), slices.Clip(file.writes[:file.synced])
		d.failingSync, err = false, errSyncFailed
	}
	file.synced = len(file.writes)
	d.set(name, &file)
	return err
}

// content is what a read finds. A blob's bytes never differ, so the order does not matter.
func (f blobFile) content() []disk.Part { return slices.Concat(f.clean, f.writes) }

// volatile reports whether some of what can be read was never written again after a failed sync.
func (f blobFile) volatile() bool {
	return slices.ContainsFunc(f.clean, func(clean disk.Part) bool {
		durable := make([]byte, len(clean.Data))
		readInto(disk.Part{Offset: clean.Offset, Data: durable}, f.writes)
		return !bytes.Equal(durable, clean.Data)
	})
}

func readInto(part disk.Part, writes []disk.Part) {
	for _, written := range writes {
		if from := max(written.Offset, part.Offset); from < written.Offset+len(written.Data) && from < part.Offset+len(part.Data) {
			copy(part.Data[from-part.Offset:], written.Data[from-written.Offset:])
		}
	}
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
		for _, part := range file.content() {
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
	if err == nil {
		err = d.sync(temporary)
	}
	if file := d.blobs[temporary]; err == nil {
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
	if err := d.sync(name); err != nil {
		return err
	}
	d.plantBlob(name)
	file := d.blobs[name]
	if file.sealed = true; file.volatile() {
		d.world.checker.Report(history.Missing, "a large value was sealed on pages whose sync had failed")
	}
	d.set(name, &file)
	return nil
}

func (d blobDrive) Read(name string, parts []disk.Part) error {
	d.uses++
	file, unreadable := d.blobs[name], error(nil)
	content := file.content()
	for _, part := range parts {
		readInto(part, content)
		for _, sector := range file.bad {
			if from, to := max(sector-part.Offset, 0), min(sector+sectorBytes-part.Offset, len(part.Data)); from < to {
				clear(part.Data[from:to])
				unreadable = disk.ErrUnreadable
			}
		}
	}
	return cmp.Or(d.readError(), unreadable)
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
		file.writes, file.clean = slices.Concat(file.writes[:file.synced], unsynced), nil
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
