package prefetch

import "unsafe"

const (
	// A Habit is learnt anew every relearn passes, and more often at first. It has at most habitLines.
	relearn    = 64
	habitLines = 768
)

// Habit is the memory that some recurring work uses, such as a wave on its way along many paths. Now and
// then a pass notes what it uses, and the next ones ask for all of that as they begin. Its zero value is ready.
type Habit struct {
	lines    List
	passes   uint32
	learning bool
}

// Begin starts a pass, and reports whether that is to note what it uses.
func (h *Habit) Begin() (learning bool) {
	h.lines.Fetch()
	h.passes++
	if h.learning = h.passes%relearn == 0 || h.passes >= 4 && h.passes&(h.passes-1) == 0; h.learning {
		h.lines = h.lines[:0]
	}
	return h.learning
}

// Learning is what Begin reported.
func (h *Habit) Learning() bool { return h.learning }

// Fetch asks for the memory, for other work that uses it too.
func (h *Habit) Fetch() { h.lines.Fetch() }

// Pause comes before work that is not of the usual kind. Nothing is noted until the next Begin.
func (h *Habit) Pause() { h.learning = false }

// Note says that the present pass uses a variable.
func Note[T any](h *Habit, p *T) {
	if h.learning && p != nil {
		h.lines.add(Address(p), unsafe.Sizeof(*p), habitLines)
	}
}

// NoteSlice is Note for what AddSlice lists.
func NoteSlice[T any](h *Habit, s []T) {
	if h.learning {
		addSlice(&h.lines, s, habitLines)
	}
}
