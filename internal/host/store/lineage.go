package store

import (
	"fmt"
	"math/rand/v2"
	"reflect"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"github.com/hearthnet/bodyline/internal/core/disk"
	"github.com/hearthnet/bodyline/internal/host/hardware"
)

const anchorText = "Bodyline tells this folder from a copy by this file's inode and change time.\n"

// fileIdentity is what no copy of a file can keep. Device numbers are left out,
// because they change between boots.
type fileIdentity struct {
	Inode   uint64
	Changed int64
}

func identify(files vfs.FS, path string) (fileIdentity, error) {
	file, err := files.Open(path)
	if err != nil {
		return fileIdentity{}, err
	}
	defer file.Close()
	if file.Fd() == vfs.InvalidFd { // a filesystem in memory
		info, err := file.Stat()
		if err != nil {
			return fileIdentity{}, err
		}
		return fileIdentity{Changed: info.ModTime().UnixNano()}, nil
	}
	var stat unix.Stat_t
	err = unix.Fstat(int(file.Fd()), &stat)
	return fileIdentity{Inode: stat.Ino, Changed: stat.Ctim.Nano()}, err
}

// birth is what a file keeps through a change of owner, mode or links, and no copy of it can have.
// An inode's number alone is soon used again. It is zero where the filesystem keeps no such time.
type birth struct {
	Inode uint64
	Time  int64
}

func birthOf(file vfs.File) birth {
	var stat unix.Stat_t
	if file.Fd() == vfs.InvalidFd || unix.Fstat(int(file.Fd()), &stat) != nil {
		return birth{}
	}
	if born := birthTime(int(file.Fd())); born != 0 {
		return birth{stat.Ino, born}
	}
	return birth{}
}

func (s *Store) birthOf(name string) (birth, error) {
	file, err := s.fs.Open(s.path(currentName, name))
	if err != nil {
		return birth{}, readFailure(err)
	}
	defer file.Close()
	return birthOf(file), nil
}

// judgeFiles notes it if the files may not be the latest originals. A change of owner moves the
// anchor's change time just as a copy written over it does, so then the marker or the seal must decide.
func (s *Store) judgeFiles(anchor fileIdentity, files birth, current bool) error {
	born, err := s.birthOf(manifestName)
	if err != nil {
		return err
	}
	const copied = "The stored files are not the originals: they were copied or restored"
	found := s.manifest
	sealed := found.Seal != birth{} && born != birth{}
	switch {
	case anchor.Inode != found.Anchor.Inode, sealed && born != found.Seal && !current:
		s.noteCopy(copied)
	case anchor == found.Anchor, current && anchor.Inode != 0, sealed && found.Floor == s.stamp():
	case found.Born != birth{} && found.Born != files:
		s.noteCopy(copied)
	default:
		s.manifest.Lineage.Touch(rand.Uint64())
		s.notices = append(s.notices, "The stored files were written over, or else given a new owner, mode, label or link after a stop that was not clean")
	}
	s.manifest.Anchor, s.manifest.Born, s.manifest.Seal = anchor, files, birth{}
	return nil
}

// noteCopy notes that the files may have an original elsewhere.
func (s *Store) noteCopy(notice string) {
	if s.opts.Unpacked {
		s.manifest.Lineage.Touch(rand.Uint64())
	} else {
		s.manifest.Lineage.Copied = rand.Uint64()
	}
	s.notices = append(s.notices, notice)
}

// settleLineage weighs the evidence against the files. The new lineage is durable before
// the evidence is forgotten, so a crash can only cause the same doubt to be raised again.
func (s *Store) settleLineage() error {
	anchor, err := identify(s.fs, s.path(currentName, anchorName))
	if err != nil {
		return readFailure(err)
	}
	files, err := s.birthOf(anchorName)
	if err != nil {
		return err
	}
	now, found := s.stamp(), s.manifest
	s.run = s.findMarker(birth{anchor.Inode, files.Time})
	s.manifest.Format = format // before a frame is written that format 1 would take for damage
	current := s.marker.matches(now)
	if !current {
		s.manifest.Reboot = disk.NextReboot(found.Reboot, rand.Uint64(), s.log.torn)
		if s.log.torn {
			s.opts.Logger.Warn("the log's last write is unreadable: it was cut short, or damaged since", "folder", s.dir)
		}
	}
	if err = s.judgeFiles(anchor, files, current); err != nil {
		return err
	}
	if part := s.recogniseMachine(); part != "" {
		s.noteCopy(fmt.Sprintf("The stored files were moved or cloned from other hardware: the %s has changed", part))
	}
	s.manifest.Mount = s.opts.mountOf(s.opts.MachineDir, s.dir)
	if found.Mount.Displaced(s.manifest.Mount, s.opts.MachineDir) && !s.marker.handedDown() {
		s.noteCopy("The stored files may be an image: they are on another volume than earlier in this boot of the machine")
	}
	if seen := s.marker.read(); seen.Log > now.Log || seen.State > now.State {
		s.manifest.Lineage.Behind = rand.Uint64()
		s.notices = append(s.notices, fmt.Sprintf(
			"The stored files went back in time: they hold %d log and %d state syncs, but this machine saw %d and %d completed",
			now.Log, now.State, seen.Log, seen.State))
	}
	if !reflect.DeepEqual(s.manifest, found) {
		err = s.manifest.write(s.fs, s.path(currentName))
	} else { // it may come from a process that died before syncing its name
		err = syncDir(s.fs, s.path(currentName))
	}
	if err == nil {
		s.marker.reset(now)
		s.noteRun()
	}
	return err
}

// recogniseMachine notes this machine's signs in the manifest, and names one that has changed.
// An image of the whole disk keeps the anchor as it is, so only these can give it away.
func (s *Store) recogniseMachine() (differs string) {
	next, differs := s.manifest.Machine.Compare(hardware.Read(s.opts.MachineDir, s.dir))
	if len(next) > 0 {
		s.manifest.Machine = next
	}
	return differs
}
