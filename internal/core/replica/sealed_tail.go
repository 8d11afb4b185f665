package replica

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/dustin/go-humanize/english"

	"github.com/hearthnet/bodyline/internal/core/blind"
	"github.com/hearthnet/bodyline/internal/core/blob"
	"github.com/hearthnet/bodyline/internal/core/disk"
	"github.com/hearthnet/bodyline/internal/core/ledger"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/seal"
	"github.com/hearthnet/bodyline/internal/core/shape"
	"github.com/hearthnet/bodyline/internal/core/wire"
)

// sealedTail restores what follows the base in an unsealed copy: the names of its blobs, entries to apply, and then the blobs,
// which open only with the hashes that those give. Entries may be ahead of their blobs. A key of state then keeps its last value
// that has arrived, and a deploy is left out with all that follows it.
type sealedTail struct {
	state disk.State
	files blob.Files
	// restored gains the blobs that have been stored.
	restored map[blob.ID]bool

	ledger    *ledger.Ledger
	unwritten int
	// listed has the sealed names of the copy's blobs. Those that the ledger has used are in arrived, and by those names in named.
	listed  map[blob.ID]bool
	arrived map[blob.ID]bool
	named   map[blob.ID]sealedAs
	// secret is the view's, as of the last whole entry.
	secret seal.Secret
	// needed has the blobs to store, once all entries are applied.
	needed map[blob.ID]bool
	// runsTo is the last index at which the program was here, or 0.
	runsTo uint64
	// No entry past until is applied. A first attempt has then shown the end of the log.
	until uint64
	end   *logEnd
}

type sealedAs struct {
	id     blob.ID
	secret seal.Secret
}

// logEnd is what the whole log would have given.
type logEnd struct {
	time    int64
	traffic map[string]ledger.Traffic
}

func newSealedTail(state disk.State, files blob.Files) *sealedTail {
	return &sealedTail{
		state: state, files: files, until: math.MaxUint64,
		restored: map[blob.ID]bool{}, listed: map[blob.ID]bool{}, arrived: map[blob.ID]bool{}, named: map[blob.ID]sealedAs{},
	}
}

func inSealedTail(key []byte) bool {
	return string(key) == openedEntry || string(key) == listedBlob || bytes.HasPrefix(key, []byte(sealedBlob))
}

func readName(encoded []byte) blob.ID {
	in := wire.NewReader(encoded)
	name, _ := blob.ReadStoredID(&in)
	return name
}

// take needs the whole base in the state.
func (t *sealedTail) take(key, value []byte) (err error) {
	if string(key) == listedBlob {
		t.listed[readName(value)] = true
		return nil
	}
	if t.ledger == nil {
		if t.ledger, err = ledger.Open(t.state, 0); err != nil {
			return err
		}
		t.ledger.KeepStopgaps(t.lacks)
		t.follow(t.ledger.Blobs())
	}
	if name, isBlob := bytes.CutPrefix(key, []byte(sealedBlob)); isBlob {
		return t.takeBlob(readName(name), value)
	}
	in := wire.NewReader(value)
	at := readPosition(&in)
	if at.Index > t.until {
		return nil
	}
	if at.Index != t.ledger.Index+1 {
		return errors.New("the copy's log does not follow its base")
	}
	t.ledger.Apply(at.Index, at.Term, in.Rest(), func(record.Result, *record.Rejection) {})
	t.follow(t.ledger.GainedBlobs())
	if t.unwritten += len(value); t.unwritten < offlineBatchBytes {
		return t.ledger.Err()
	}
	t.unwritten = 0
	return checkpointNow(t.ledger, t.state)
}

// follow looks for blobs as they come into use, since the ledger forgets the secret of one that has gone out of it.
func (t *sealedTail) follow(gained []ledger.Use) {
	for _, use := range gained {
		t.lacks(use.ID)
	}
	if t.secret = seal.Secret(t.ledger.View.BlobSecret()); !t.lacks(t.ledger.ProgramBlob()) {
		t.runsTo = t.ledger.Index
	}
}

// lacks may be asked amid an entry that changes the secret.
func (t *sealedTail) lacks(id blob.ID) bool {
	if id.Size == 0 || t.arrived[id] {
		return false
	}
	for _, secret := range slices.Compact([]seal.Secret{seal.Secret(t.ledger.BlobSecret(id)), t.secret}) {
		if name := blind.BlobName(secret, id); t.listed[name] {
			t.arrived[id], t.named[name] = true, sealedAs{id, secret}
		}
	}
	return !t.arrived[id]
}

func (t *sealedTail) takeBlob(name blob.ID, sealed []byte) error {
	if t.runsTo != t.ledger.Index {
		return nil
	}
	if t.needed == nil {
		t.needed = map[blob.ID]bool{}
		for _, id := range t.ledger.RestoredBlobs() {
			t.needed[id] = !t.lacks(id)
		}
	}
	as := t.named[name]
	if !t.needed[as.id] || t.restored[as.id] {
		return nil
	}
	data, err := blind.OpenBlob(as.secret, as.id, sealed)
	if err != nil {
		return err
	}
	t.restored[as.id] = true
	return t.files.Put(blob.Blob{ID: as.id, Data: data})
}

// beforeMissingProgram returns the tail for a second attempt, if this one has ended without a program after it had one.
func (t *sealedTail) beforeMissingProgram() *sealedTail {
	if t.runsTo == 0 || t.runsTo == t.ledger.Index {
		return nil
	}
	again := newSealedTail(t.state, t.files)
	again.until, again.end = t.runsTo, &logEnd{t.ledger.Time, t.ledger.Traffic()}
	return again
}

// finish returns the ledger as the last entry left it, with all of that in the state.
func (t *sealedTail) finish() (*ledger.Ledger, error) {
	if t.ledger == nil {
		return ledger.Open(t.state, 0)
	}
	if t.ledger.ReportRejected(); t.end != nil {
		t.reportLeftOut()
	}
	if err := checkpointNow(t.ledger, t.state); err != nil {
		return nil, err
	}
	first, err := ledger.Open(t.state, 0)
	if err == nil {
		first.InheritStopgaps(t.ledger)
	}
	return first, err
}

func (t *sealedTail) reportLeftOut() {
	l := t.ledger
	l.ReportLoss("recover", fmt.Sprintf("a deployed program had not reached the copy that this Body was recovered from, "+
		"so that deploy is left out, with all that was saved from %s to %s", ledger.Moment(l.Time), ledger.Moment(t.end.time)))
	traffic := l.Traffic()
	for _, c := range l.Graph.Components {
		if had, has := t.end.traffic[c.Name].Out, traffic[c.Name].Out; had > has && (c.Edge == shape.Input || c.Edge == shape.Source) {
			l.ReportLoss(c.Name, "this Body lacks "+english.Plural(int(had-has), "value", "")+" that came after a deploy which its recovery left out")
		}
	}
}
