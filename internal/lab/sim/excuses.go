package sim

// An excuse frees a Body of the limit for recovery. It quotes the words of docs/promises.md that allow that, or that list the miss.
type excuse string

const (
	noExcuse     excuse = ""
	fullDisks    excuse = "a majority of holders whose disks work"
	atItsLimit   excuse = "A full Body stays full, and says so"
	disputed     excuse = "the Body stands still until the owner chooses a side"
	narrowLinks  excuse = "Values of 4 KiB are three times what links of 2 Mbit/s carry"
	strained     excuse = "New values wait behind a backlog, on hosts that are short of time"
	crowdedHosts excuse = "hosts with no processor time to spare"
)

// excuse holds until the next, and begins a new reckoning.
func (w *world) excuse(why excuse) {
	w.excused = why
	w.review()
}

func (w *world) excuseAll(why excuse) {
	for _, b := range w.bodies() {
		b.excuse(why)
	}
}
