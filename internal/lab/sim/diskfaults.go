package sim

import "time"

func (w *world) takeBackups() {
	for _, m := range w.members() {
		m.backup = backup{m.drive.image(), m.view}
	}
}

func (w *world) stallDisk(m *machine) heal { return w.stallStore("stalled disk", m, &m.drive.stalled) }
func (w *world) stallLog(m *machine) heal  { return w.stallStore("stalled log", m, &m.drive.logStalled) }

func (w *world) stallState(m *machine) heal {
	return w.stallStore("stalled state store", m, &m.drive.stateStalled)
}

func (w *world) stallStore(name string, m *machine, stalled *bool) heal {
	if *stalled {
		return func() {}
	}
	*stalled = true
	return w.bring(name, m.unreliable(func() {
		*stalled = false
		m.drive.wake()
	}), m)
}

func (w *world) slowDisk(m *machine) heal {
	m.drive.slow++
	return w.bring("slow disk", func() { m.drive.slow-- }, m)
}

// fillDisk fails every write. The host carries on without storage until there is room again.
func (w *world) fillDisk(m *machine) heal {
	if m.drive.full {
		return func() {}
	}
	m.drive.full = true
	return w.bring("full disk", m.unreliable(func() {
		if m.drive.full = false; m.process != nil && m.process.diskless {
			m.stop(false)
			m.start()
		}
	}), m)
}

// mayHarm reports whether one more disk can lose its data within promise 2. During a change,
// it must be a minority of both sets: a sole holder is needed until the plan shows the new ones alone.
func (w *world) mayHarm(m *machine) bool {
	holders := w.newest.Needed()
	return !w.harmed && len(holders.Voters) >= 3 && len(holders.Outgoing) != 1 && m.backup.view != nil
}

// harm stops the machine and spoils its disk.
func (w *world) harm(name string, m *machine, reboot bool, spoil func()) heal {
	if !w.mayHarm(m) {
		return w.kill(m)
	}
	on := m.switchOff(reboot)
	spoil()
	m.condemn()
	return w.bring(name, on, m)
}

func (m *machine) condemn() { m.harmed, m.suspect, m.sound = true, true, nil }

func (m *machine) restore() {
	m.drive.load(m.backup.files)
	m.view, m.watched = m.backup.view, m.watched && m.drive.syncs == m.marker
}

func (w *world) emptyDisk(m *machine) heal { return w.harm("empty disk", m, w.oneIn(2), m.drive.erase) }

// copyBack restores the files from a backup, which gives them a new identity.
func (w *world) copyBack(m *machine) heal {
	return w.harm("old files", m, w.oneIn(2), func() {
		m.restore()
		m.drive.lineage.Copied = w.random.Uint64()
	})
}

// rollBack puts a filesystem snapshot back. Only the machine's memory shows it, and the store is
// taken to open, and so record that, before any power cut.
func (w *world) rollBack(m *machine) heal {
	if m.process == nil {
		return w.kill(m)
	}
	return w.harm("old snapshot", m, false, func() {
		if m.restore(); m.drive.syncs < m.marker {
			m.drive.lineage.Behind = w.random.Uint64()
		}
	})
}

// reimage puts a disk image back across a reboot. Only the other members can tell, so it is
// within the promises unless a holder that they know as away has come back.
func (w *world) reimage(m *machine) heal { return w.harm("old image", m, true, m.restore) }

// flipBits makes every read fail. The host finds out at its next read, and sets the files aside.
func (w *world) flipBits(m *machine) heal {
	if !w.mayHarm(m) {
		return w.kill(m)
	}
	m.condemn()
	m.drive.damaged = true
	return w.bring("flipped bits", m.unreliable(func() {
		if m.drive.damaged {
			m.switchOff(false)()
		}
	}), m)
}

// likeness says how close a clone is to its original.
type likeness string

const (
	copiedFiles    likeness = "cloned files"
	imageElsewhere likeness = "image on other hardware"
	// perfectImage leaves no local evidence, and is within the promises only as reimage is.
	perfectImage likeness = "cloned image"
)

// clone starts a second machine from a copy of m's disk. Healing destroys the clone.
func (w *world) clone(m *machine, how likeness) heal {
	if !w.mayHarm(m) {
		return w.kill(m)
	}
	twin := &machine{world: w, number: len(w.machines), name: m.name, key: m.key, private: m.private, admission: m.admission, offers: m.offers, place: m.place, release: m.release, drive: w.newDrive(), clock: clock{origin: dawn}}
	twin.backup = pick(&w.timeline, m.backup, backup{m.drive.image(), m.view})
	if how != imageElsewhere {
		twin.mimics = m
	}
	if twin.restore(); how == copiedFiles {
		twin.drive.lineage.Copied = w.random.Uint64()
	}
	w.machines = append(w.machines, twin)
	m.condemn()
	twin.condemn()
	m.cloned, twin.cloned, twin.retiring = true, true, true
	w.after(w.between(0, time.Second/2), twin.start)
	return w.bring(string(how), func() {
		twin.gone = true
		twin.stop(w.oneIn(2))
		m.cloned, m.sound = false, nil
		if w.oneIn(2) {
			m.switchOff(false)()
		}
	}, m)
}
