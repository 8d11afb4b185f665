package chaos

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"github.com/hearthnet/bodyline/internal/lab"
	"github.com/hearthnet/bodyline/internal/lab/history"
	"github.com/hearthnet/bodyline/internal/lab/hosts"
)

// tamper stops some holders, changes their disks, and starts them again. Half the time their
// machines reboot too, which leaves less evidence.
func (e *episode) tamper(what string, members []*hosts.Member, change func(*hosts.Member) error) error {
	stop := kill
	if e.random.IntN(2) == 0 {
		stop, what = reboot, "reboot and "+what
	}
	e.unsure = true
	if err := e.lose(what, members, atOnce(members, stop)); err != nil {
		return err
	}
	for _, m := range members {
		if err := change(m); err != nil {
			return err
		}
		if err := m.Start(e.ctx); err != nil {
			return err
		}
	}
	return nil
}

func (e *episode) emptyDisk() error {
	return e.tamper("empty the disk of", e.minority(), func(m *hosts.Member) error { return os.RemoveAll(m.Data()) })
}

// snapshot copies a running host's folder as it is at one instant.
func (e *episode) snapshot(m *hosts.Member, to string) error {
	e.vigil.expect(lab.Now(), e.without(names(e.body.Members()), m.Name))
	m.Signal(syscall.SIGSTOP)
	defer m.Signal(syscall.SIGCONT)
	e.wait(50 * time.Millisecond) // for its threads to leave the kernel
	return copyTree(m.Dir, to)
}

// oldDisk puts back a copy of a holder's data, or of its whole folder, from a moment ago.
func (e *episode) oldDisk() error {
	m := e.holders()[0]
	backup := m.Dir + ".old"
	defer os.RemoveAll(backup)
	if err := e.snapshot(m, backup); err != nil {
		return err
	}
	e.wait(e.between(100*time.Millisecond, 3*time.Second))
	if err := e.settle(); err != nil {
		return err
	}
	what, from, to := "restore the data of", filepath.Join(backup, "data"), m.Data()
	if e.random.IntN(2) == 0 {
		what, from, to = "restore the folder of", backup, m.Dir
	}
	return e.tamper(what, []*hosts.Member{m}, func(*hosts.Member) error {
		return errors.Join(os.RemoveAll(to), copyTree(from, to))
	})
}

// staleMajority is the case that makes plain Raft lose saved values. A bare majority saves some
// and goes down; one of it comes back with an old or empty disk, and meets the holders that missed
// them. Together they must save nothing, and wait for a holder that knows.
func (e *episode) staleMajority() error {
	holders := e.holders()
	knowing, behind := holders[:len(holders)/2+1], holders[len(holders)/2+1:]
	m, backup := knowing[0], knowing[0].Dir+".old"
	defer os.RemoveAll(backup)
	if err := errors.Join(e.snapshot(m, backup), e.lose("kill", behind, kill)); err != nil {
		return err
	}
	e.awaitFlow()
	e.wait(time.Second)
	stop := []func(*hosts.Member) error{kill, reboot}[e.random.IntN(2)]
	err := errors.Join(e.lose("kill", knowing, atOnce(knowing, stop)), os.RemoveAll(m.Data()))
	empty := e.random.IntN(4) == 0
	if !empty {
		err = errors.Join(err, copyTree(filepath.Join(backup, "data"), m.Data()))
	}
	e.say("start %v, and %s on an old disk (empty: %v)", names(behind), m.Name, empty)
	for _, each := range append([]*hosts.Member{m}, behind...) {
		err = errors.Join(err, each.Start(e.ctx))
	}
	e.hold += 4 * time.Second // long enough for a wrong election
	return err
}

// clonedDisk runs a copy of a holder's folder beside the original. Either may be shut out, so
// the healing ends the copy and restarts the original.
func (e *episode) clonedDisk() error {
	m := e.holders()[0]
	clone, err := e.cluster.NewHost(fmt.Sprintf("%s-clone%d", m.Name, len(e.report.Episodes)))
	if err != nil {
		return err
	}
	e.unsure = true
	e.undo = append(e.undo, func() error {
		e.retire(clone)
		e.retire(m.Host)
		return os.RemoveAll(clone.Dir)
	})
	return e.lose("clone", []*hosts.Member{m}, func(*hosts.Member) error {
		if err := e.snapshot(m, clone.Dir); err != nil {
			return err
		}
		return clone.Start(e.ctx, "--listen", clone.Addr)
	})
}

// retire kills a host that had cause to stop by itself, though none to panic.
func (e *episode) retire(h *hosts.Host) {
	h.Kill()
	for _, crash := range h.Crashes() {
		if strings.Contains(crash, "goroutine ") {
			e.checker.Report(history.Crash, "%s", crash)
		}
	}
}

func (e *episode) flippedBits() error {
	return e.tamper("flip bits on the disk of", e.minority(), func(m *hosts.Member) error {
		// Each file has an even chance, so that small ones, which say where the rest is, get their share.
		return walkFiles(m.Data(), func(path string, info fs.FileInfo) error {
			if info.Size() == 0 || e.random.IntN(2) == 0 {
				return nil
			}
			// Files can be allocated far beyond what they hold, so the start is favoured.
			return flipBit(path, e.random.Int64N(info.Size())>>e.random.IntN(8), e.random.IntN(8))
		})
	})
}

func flipBit(path string, offset int64, bit int) error {
	if err := os.Chmod(path, 0o600); err != nil {
		return err
	}
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return err
	}
	var b [1]byte
	if _, err = file.ReadAt(b[:], offset); err == nil {
		b[0] ^= 1 << bit
		_, err = file.WriteAt(b[:], offset)
	}
	return errors.Join(err, file.Close())
}

func (e *episode) fullDisk() error {
	return e.impair("fill the disk of", e.minority(), func(c *hosts.Conditions) { c.DiskFull = true })
}

func (e *episode) stalledDisk() error {
	return e.impair("stall the disk of", e.minority(), func(c *hosts.Conditions) { c.DiskStalled = true })
}

// walkFiles visits the regular files below dir.
func walkFiles(dir string, visit func(path string, info fs.FileInfo) error) error {
	return filepath.Walk(dir, func(path string, info fs.FileInfo, err error) error {
		if err != nil || !info.Mode().IsRegular() {
			return err
		}
		return visit(path, info)
	})
}

// copyTree differs from os.CopyFS in keeping private files private.
func copyTree(from, to string) error {
	return walkFiles(from, func(path string, info fs.FileInfo) error {
		target := to + strings.TrimPrefix(path, from)
		contents, err := os.ReadFile(path)
		return errors.Join(err, os.MkdirAll(filepath.Dir(target), 0o700), os.WriteFile(target, contents, info.Mode()))
	})
}
