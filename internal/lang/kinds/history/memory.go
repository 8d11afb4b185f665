package history

import "sync"

// The bulk of a search's memory is used again, since collecting it would hold up live values. See journal/history.md.
var (
	workspaces = sync.Pool{New: func() any { return new(workspace) }}
	sheets     = sync.Pool{New: func() any { return new(sheet) }}
)

// workspace is a reader's memory.
type workspace struct {
	unpacker
	found []entry
	// These are the present key's open run.
	rows     []byte
	readings []reading
}

func (w *workspace) recycle() {
	clear(w.found)
	w.found, w.extract, w.lines = w.found[:0], nil, nil
	workspaces.Put(w)
}

// sheet is an answer's memory.
type sheet struct {
	points    []Point
	summaries []Summary
	means     []byte
}

// Recycle lets a later search use the memory of an answer. Nothing may read its points afterwards.
func Recycle(a *Answer) {
	if a.memory != nil {
		clear(a.memory.points)
		sheets.Put(a.memory)
	}
	a.memory, a.Points = nil, nil
}
