package record

import (
	"cmp"

	"github.com/hearthnet/bodyline/internal/core/blob"
	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/core/shape"
)

// Name is the component's name after the deploy.
func (c *Change) Name() string { return cmp.Or(c.To, c.Component) }

// Deploy replaces the program. It is refused if it would discard saved data of a component
// that Discard does not name; the Result then lists what would go.
type Deploy struct {
	Program *shape.Program `json:"program,omitempty"`
	Discard []string       `json:"discard,omitempty"`
	// Whole, if set, is the program as a blob, and Program is then only its Outline.
	Whole *blob.ID `json:"whole,omitempty"`
	// Hash and Edit stand for Program in the chain. The ledger fills them in.
	Hash ident.Hash  `json:"hash,omitzero"`
	Edit *shape.Edit `json:"edit,omitempty"`
	// Queued says which keys the values are of that wait at the deploy, so that no replica has to read those. The leader
	// fills it in. It travels beside the record and after the program, and QueuedBytes is its size. No verdict reads it.
	Queued      []byte `json:"-"`
	QueuedBytes int    `json:"queued_bytes,omitempty" since:"7"`
	// SamePaths is set if values wait, and others may pass them as if there had been no deploy. The leader fills it in.
	SamePaths bool `json:"same_paths,omitempty" since:"7"`

	// stored is the StoredProgram, once it is Encoded.
	stored []byte
}

// Change says what a deploy does to one component.
type Change struct {
	Component string `json:"component"`
	// Action is "added", "edited", "renamed" or "removed", or in a preview "kept". Components that are not listed keep everything.
	Action string `json:"action"`
	// To is the new name of a component that is renamed.
	To string `json:"to,omitempty"`
	// Discards describes saved data that would go, and is empty if none would.
	Discards []string `json:"discards,omitempty"`
	// Notes say why, or what becomes of what is kept.
	Notes []string `json:"notes,omitempty"`
	// Unfinished is set if some of Discards holds only until the old program has finished the values that wait.
	Unfinished bool `json:"unfinished,omitempty"`
}
