package ledger

import (
	"slices"
	"testing"

	"github.com/hearthnet/bodyline/internal/lab/known"
)

// See journal/bugs/holders-differ-unnoticed.md.
func TestAnInspectionTellsHoldersWhoseWaitingValuesDiffer(t *testing.T) {
	if known.Bug(t, `["shut"] and of ["open"] have the same sums`) {
		return
	}
	sound, wrong := newRig(t), newRig(t)
	sound.accept(sound.send(sound.open("door", 1), 1, "shut"))
	wrong.accept(wrong.send(wrong.open("door", 1), 1, "open"))
	if slices.Equal(sound.inspectAll(), wrong.inspectAll()) {
		t.Errorf("holders of %q and of %q have the same sums", sound.values(sound.Graph.Nodes[in].Inbox), wrong.values(wrong.Graph.Nodes[in].Inbox))
	}
}
