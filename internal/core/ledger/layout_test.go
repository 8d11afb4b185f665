package ledger

import (
	"bytes"
	"errors"
	"testing"

	"github.com/hearthnet/bodyline/internal/core/disk"
	"github.com/hearthnet/bodyline/internal/lab/layouts"
)

func TestNoFieldOfACheckpointChangesAndEachNewOneNamesItsVersion(t *testing.T) {
	layouts.Check(t, map[string]any{"checkpoint": storedMetadata{}, "segment": segment{}})
}

// One field can say where all the state is, so a build that passed over it would see none.
func TestACheckpointWithAnUnknownFieldIsNeitherOpenedNorCalledDamaged(t *testing.T) {
	r := newRig(t)
	r.restart()
	key := string(r.path(folder{kind: metadataKeys}, nil))
	r.disk[key] = bytes.Replace(r.disk[key], []byte(`{`), []byte(`{"elsewhere":true,`), 1)
	if _, err := Open(r.disk, 0); err == nil || errors.Is(err, disk.ErrDamaged) {
		t.Errorf("opening it gave %v", err)
	}
}
