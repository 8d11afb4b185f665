package sim

import (
	"math"

	"github.com/hearthnet/bodyline/internal/core/body"
	"github.com/hearthnet/bodyline/internal/core/credit"
	"github.com/hearthnet/bodyline/internal/core/disk"
	"github.com/hearthnet/bodyline/internal/core/view"
)

const (
	// diskScale is how many times smaller than real ones the disks are.
	diskScale = 512
	// headroom is the free space that a host wants left.
	headroom = credit.Headroom / diskScale
	// roomSurvey is how often a host that is writing looks at its free space.
	roomSurvey = 100 * ms
)

// free is the room that is left on m's computer for all its Bodies.
func (m *machine) free() int {
	if m.computer().diskBytes == 0 {
		return math.MaxInt
	}
	return m.computer().diskBytes - m.stored()
}

func (m *machine) stored() (bytes int) {
	for _, member := range m.household() {
		d := member.drive
		bytes += entryBytes(d.entries[d.position(d.trimmed+1):]) + d.blobBytes()
		for _, row := range d.state {
			bytes += len(row.Key) + len(row.Value)
		}
	}
	return bytes
}

func entryBytes(entries []disk.Entry) (bytes int) {
	for _, e := range entries {
		bytes += len(e.Data)
	}
	return bytes
}

// fits reports whether the drive has room for so many more bytes.
func (d *drive) fits(bytes int) bool {
	fits := d.free == nil || bytes <= d.free()
	d.ranOut = d.ranOut || !fits
	return fits && !d.full
}

// cannotOpen reports whether the store must stay shut: one that has run out of room waits for some.
func (m *machine) cannotOpen() bool {
	return m.drive.full || m.drive.ranOut && m.free() < headroom
}

// leaveRoom makes m's disk so small that it has these bytes left above the headroom. They may be fewer than none.
func (w *world) leaveRoom(m *machine, bytes int) heal {
	if m.diskBytes != 0 {
		return func() {}
	}
	m.diskBytes = m.stored() + headroom + bytes
	var survey func()
	survey = func() {
		for _, member := range m.household() {
			member.drive.free = member.free
			member.declareRoom()
		}
		if m.diskBytes != 0 {
			w.after(roomSurvey, survey)
		}
	}
	survey()
	return w.bring("small disk", func() { m.diskBytes = 0; survey() }, m)
}

// declaration is what a process was last told of its room. One that is paused has yet to take it in.
type declaration struct {
	full       bool
	room, free int64
}

// declareRoom tells the member when its disk becomes too full for new work, and when that ends, as its host would.
func (m *machine) declareRoom() {
	p, full := m.process, m.free() < headroom
	if m.drive.ranOut = m.drive.ranOut && full; p != nil && p.diskless && !m.cannotOpen() {
		m.stop(false)
		m.start()
		return
	}
	room := credit.DiskLimit(int64(m.free()-headroom), headroom/4)
	var free int64
	if m.computer().diskBytes != 0 {
		free = credit.DiskFree(int64(m.free()) * diskScale)
	}
	if p == nil || p.diskless || p.declared == (declaration{full, room, free}) {
		return
	}
	p.declared = declaration{full, room, free}
	m.trace(m.name, "has room for", room)
	m.amend(func(c *body.Condition) {
		c.DiskFree, c.Spent = free, credit.Spent(free)
		if c.Full, c.DiskRoom, c.Withdrawn = full, room, nil; full {
			c.Withdrawn = map[string]string{view.Storage: "its disk has no room"}
		}
	})
}

// crampDisk has another program take nearly all the room on m's disk.
func (w *world) crampDisk(m *machine) heal {
	steady := m.unreliable(func() {})
	return all(w.leaveRoom(m, -pick(&w.timeline, 1, headroom-8<<10)), steady, w.reviewAll)
}

// nearlyFull leaves one holder a few bytes of room. That must stop the Body no more than a full disk does.
func (w *world) nearlyFull() {
	m := w.victim()
	w.outlast(all(w.leaveRoom(m, 200), m.unreliable(func() {}), w.reviewAll))
}
