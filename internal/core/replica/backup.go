package replica

import (
	"bytes"
	"errors"
	"slices"

	"github.com/hearthnet/bodyline/internal/core/blob"
	"github.com/hearthnet/bodyline/internal/core/ledger"
	"github.com/hearthnet/bodyline/internal/core/wire"
)

// awaitedImage is a backup that waits for a checkpoint. It is replaying while its image is being made from the log instead.
type awaitedImage struct {
	done      func(*Image)
	replaying bool
}

// Backup calls done with an image of everything applied so far. It needs a Ledger.
func (r *Replica) Backup(done func(*Image)) {
	awaited := &awaitedImage{done: done}
	r.backups = append(r.backups, awaited)
	r.afterCheckpoint(func() { r.give(awaited, r.image()) })
}

// Prove reads back the log and everything applied so far, and calls sound unless that fails the replica. It needs a Ledger.
func (r *Replica) Prove(sound func()) {
	log := r.Storage.Log
	r.Backup(func(image *Image) {
		var err error
		r.Owner.Go(func() {
			defer image.Close()
			if err = log.Prove(); err == nil {
				err = image.Each(func(_, _ []byte) bool { return true })
			}
		}, func() {
			if r.fail(err); err == nil {
				sound()
			}
		})
	})
}

func (r *Replica) give(awaited *awaitedImage, image *Image) {
	i := slices.Index(r.backups, awaited)
	if i < 0 {
		image.Close()
		return
	}
	r.backups = slices.Delete(r.backups, i, i+1)
	awaited.done(image)
}

// backUpFromLog serves the oldest backup while no checkpoint fits, since a full disk is when one is most wanted.
func (r *Replica) backUpFromLog() {
	if len(r.backups) == 0 || r.backups[0].replaying || len(r.writes) > 0 {
		return
	}
	awaited, image, log, last, era := r.backups[0], r.image(), r.Storage.Log, r.ledger.Index, r.era
	awaited.replaying = true
	var err error
	r.Owner.Go(func() { err = image.replay(log, last) }, func() {
		// A checkpoint that fits after all may have trimmed the log, and then serves it.
		if awaited.replaying = false; err != nil || era != r.era {
			image.Close()
		} else {
			r.give(awaited, image)
		}
	})
}

// blobPrefix starts the keys under which a Whole has its blobs. It sorts after those of any ledger.
const blobPrefix = "~blob"

// Whole is an Image together with the blobs that it names. It may be used off the loop.
type Whole struct {
	*Image
	Files blob.Files
	Blobs []blob.ID
	// End is the last entry that the image has applied.
	End Position
	// Partial is set if the image lacks segments. A Body that is founded on it goes without their values.
	Partial bool
	// Lenient leaves out a blob or segment that the disk lacks, which otherwise is an error.
	Lenient bool
}

// Whole lists the blobs that an image names.
func (i *Image) Whole(files blob.Files) (*Whole, error) {
	l, err := ledger.Open(i.snapshot, i.area)
	if err != nil {
		return nil, err
	}
	w := &Whole{Image: i, Files: files, End: Position{Index: l.Index, Term: l.Term}, Partial: l.LacksSegments()}
	for _, use := range l.Blobs() {
		w.Blobs = append(w.Blobs, use.ID)
	}
	return w, nil
}

// ErrMissing is the error of a Whole whose disk lacks a blob or a segment.
var ErrMissing = errors.New("a large value is damaged on this disk; try again once it has been fetched anew")

// Each visits the keys and values, and then the blobs. The slices are valid only during the call.
func (w *Whole) Each(visit func(key, value []byte) bool) error {
	if w.Partial && !w.Lenient {
		return ErrMissing
	}
	more := true
	err := w.Image.Each(func(key, value []byte) bool {
		more = visit(key, value)
		return more
	})
	for i := 0; i < len(w.Blobs) && more && err == nil; i++ {
		var data []byte
		switch data, err = w.Files.Get(w.Blobs[i]); {
		case data != nil:
			more = visit(w.Blobs[i].Append([]byte(blobPrefix)), data)
		case err == nil && !w.Lenient:
			err = ErrMissing
		}
	}
	return err
}

// restoreBlob stores a key and value of a Whole if they are a blob, and returns its ID.
func restoreBlob(files blob.Files, key, value []byte) (id blob.ID, isBlob bool, err error) {
	name, isBlob := bytes.CutPrefix(key, []byte(blobPrefix))
	if !isBlob {
		return id, false, nil
	}
	r := wire.NewReader(name)
	id, ok := blob.ReadID(&r)
	if !ok {
		return id, true, errors.New("a large value has no name")
	}
	return id, true, files.Put(blob.Blob{ID: id, Data: value})
}
