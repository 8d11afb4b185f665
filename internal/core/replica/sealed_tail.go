package replica

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize/english"

	"github.com/hearthnet/bodyline/internal/core/blind"
	"github.com/hearthnet/bodyline/internal/core/blob"
	"github.com/hearthnet/bodyline/internal/core/disk"
	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/core/ledger"
	"github.com/hearthnet/bodyline/internal/core/seal"
	"github.com/hearthnet/bodyline/internal/core/wire"
)

// Preference says what the restore of a sealed copy keeps, if the log has gone past the last large state that arrived.
// No position has both, since an older state beside later outputs would emit values again. See journal/sealed-positions.md.
type Preference string

// With neither, a restore fails with ErrUndecided if the two would differ.
const (
	// PreferState ends at the last position that lacks the fewest keys, which is none unless the copy has no whole one.
	PreferState Preference = "state"
	// PreferValues ends at the last position that has its program, and drops the keys that are missing there.
	PreferValues Preference = "values"
)

// Check passes those and the empty one.
func (p Preference) Check() error {
	if p != "" && p != PreferState && p != PreferValues {
		return fmt.Errorf("a restore can prefer %s or %s, not %q", PreferState, PreferValues, string(p))
	}
	return nil
}

// ErrUndecided is the error of a restore that needs a Preference.
var ErrUndecided = errors.New("this copy can give a large state or the values that were saved after it, but not both")

// sealedTail restores what follows the base in an unsealed copy: the names of its blobs, entries to apply, and then the blobs,
// which open only with the hashes that those give. Entries may be ahead of their blobs, so the restore may end before the log does.
type sealedTail struct {
	state  disk.State
	files  blob.Files
	prefer Preference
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
	// latest is the last position at which the program was here, and fullest the last of those that lacked the fewest keys of state.
	latest, fullest restorePoint
	fewest          int
	intake          intake
	// No entry past until is applied. A first attempt has then shown the end of the log.
	until uint64
	end   *logEnd
}

// restorePoint is zero if there is none.
type restorePoint struct {
	index uint64
	time  int64
}

type sealedAs struct {
	id     blob.ID
	secret seal.Secret
}

// logEnd is what the whole log would have given.
type logEnd struct {
	time    int64
	program ident.Hash
	latest  restorePoint
	intake  intake
}

func newSealedTail(state disk.State, files blob.Files, prefer Preference) *sealedTail {
	return &sealedTail{
		state: state, files: files, prefer: prefer, until: math.MaxUint64, fewest: math.MaxInt,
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
		t.ledger.WatchState(t.lacks)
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
	t.intake.apply(t.ledger, at, in.Rest())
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
	if secret := seal.Secret(t.ledger.View.BlobSecret()); secret != t.secret {
		t.secret = secret
		t.ledger.WatchState(t.lacks)
	}
	if t.lacks(t.ledger.ProgramBlob()) {
		return
	}
	t.latest = restorePoint{t.ledger.Index, t.ledger.Time}
	if missing := t.ledger.MissingKeys(); missing <= t.fewest {
		t.fullest, t.fewest = t.latest, missing
	}
}

// chosen is the index at which the restore would end, of those so far, or 0.
func (t *sealedTail) chosen() uint64 {
	if t.prefer == PreferState {
		return t.fullest.index
	}
	return t.latest.index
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
	if t.chosen() != t.ledger.Index {
		return nil
	}
	if t.needed == nil {
		t.needed = map[blob.ID]bool{}
		for _, use := range t.ledger.Blobs() {
			t.needed[use.ID] = !t.lacks(use.ID)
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

// secondAttempt returns the tail for one, if this one has gone past its chosen position.
func (t *sealedTail) secondAttempt() *sealedTail {
	if t.chosen() == 0 || t.chosen() == t.ledger.Index {
		return nil
	}
	again := newSealedTail(t.state, t.files, t.prefer)
	again.until, again.end = t.chosen(), &logEnd{t.ledger.Time, t.ledger.View.Program, t.latest, t.intake.endingAt(t.ledger)}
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
	if t.fullest != t.latest {
		if t.prefer == "" {
			return nil, t.undecided(t.ledger.LackingState())
		}
		t.ledger.ReportLoss("recover", "some large state had not reached the copy that this Body was recovered from, or was damaged there; "+
			"`recover --prefer state` ends before that state was written, and leaves out all that was saved after "+ledger.Moment(t.fullest.time))
	}
	if err := checkpointNow(t.ledger, t.state); err != nil {
		return nil, err
	}
	return ledger.Open(t.state, 0)
}

func (t *sealedTail) undecided(components []string) error {
	return fmt.Errorf("%w, so nothing was restored. Run recover again with one of these; you can try each in a folder of its own.\n"+
		"  --prefer state   goes back to %s, and leaves out all that was saved in the %v after that\n"+
		"  --prefer values  keeps what was saved until %s, but drops %s of state, such as that of %s",
		ErrUndecided, ledger.Moment(t.fullest.time), time.Duration(t.latest.time-t.fullest.time).Round(time.Millisecond),
		ledger.Moment(t.latest.time), english.Plural(t.ledger.MissingKeys(), "large key", ""), strings.Join(components, ", "))
}

func (t *sealedTail) reportLeftOut() {
	l := t.ledger
	cause := fmt.Sprintf("a large state or program had not reached the copy that this Body was recovered from, "+
		"so all that was saved from %s to %s is left out", ledger.Moment(l.Time), ledger.Moment(t.end.time))
	if t.end.program != l.View.Program {
		cause += ", including a deploy"
	}
	if t.end.latest != t.latest {
		cause += "; `recover --prefer values` keeps what was saved until " + ledger.Moment(t.end.latest.time) + ", without the missing state"
	}
	l.ReportLoss("recover", cause)
	lacking := t.end.intake.since(l)
	for _, name := range slices.Sorted(maps.Keys(lacking)) {
		l.ReportLoss(name, "this Body lacks "+english.Plural(int(lacking[name]), "value", "")+" that came in the time which its recovery left out")
	}
}
