package replica

import (
	"bytes"
	"errors"

	"github.com/hearthnet/bodyline/internal/core/blind"
	"github.com/hearthnet/bodyline/internal/core/blob"
	"github.com/hearthnet/bodyline/internal/core/disk"
	"github.com/hearthnet/bodyline/internal/core/ledger"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/seal"
	"github.com/hearthnet/bodyline/internal/core/wire"
)

// sealedTail restores what follows the base in an unsealed copy: entries to apply, and then blobs, which open only with the hashes that those give.
type sealedTail struct {
	state disk.State
	files blob.Files
	// restored gains the blobs that have been stored.
	restored map[blob.ID]bool

	ledger    *ledger.Ledger
	unwritten int
	// named has the blobs in use by their sealed names, once all entries are applied.
	named map[blob.ID]blob.ID
}

func inSealedTail(key []byte) bool {
	return string(key) == openedEntry || bytes.HasPrefix(key, []byte(sealedBlob))
}

// take needs the whole base in the state.
func (t *sealedTail) take(key, value []byte) (err error) {
	if t.ledger == nil {
		if t.ledger, err = ledger.Open(t.state, 0); err != nil {
			return err
		}
	}
	if name, isBlob := bytes.CutPrefix(key, []byte(sealedBlob)); isBlob {
		return t.takeBlob(name, value)
	}
	in := wire.NewReader(value)
	at := readPosition(&in)
	if at.Index != t.ledger.Index+1 {
		return errors.New("the copy's log does not follow its base")
	}
	t.ledger.Apply(at.Index, at.Term, in.Rest(), func(record.Result, *record.Rejection) {})
	if t.unwritten += len(value); t.unwritten < offlineBatchBytes {
		return t.ledger.Err()
	}
	t.unwritten = 0
	return checkpointNow(t.ledger, t.state)
}

func (t *sealedTail) takeBlob(encoded, sealed []byte) error {
	if t.named == nil {
		t.named = map[blob.ID]blob.ID{}
		for _, use := range t.ledger.Blobs() {
			t.named[blind.BlobName(seal.Secret(t.ledger.BlobSecret(use.ID)), use.ID)] = use.ID
		}
	}
	in := wire.NewReader(encoded)
	name, _ := blob.ReadStoredID(&in)
	id, used := t.named[name]
	if !used {
		return nil
	}
	data, err := blind.OpenBlob(seal.Secret(t.ledger.BlobSecret(id)), id, sealed)
	if err != nil {
		return err
	}
	t.restored[id] = true
	return t.files.Put(blob.Blob{ID: id, Data: data})
}

// finish leaves the state as the last entry did.
func (t *sealedTail) finish() error {
	if t.ledger == nil {
		return nil
	}
	t.ledger.ReportRejected()
	return checkpointNow(t.ledger, t.state)
}
