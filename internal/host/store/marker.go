package store

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc64"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync/atomic"
	"time"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"github.com/hearthnet/bodyline/internal/host/hardware"
)

const (
	// markerCounts is the length of the two counts and the boot that start a marker. The folder's path follows.
	markerCounts = 24
	// markerLimit is how many markers may gather before those of vanished stores are removed.
	// They are not removed sooner, as a store is also absent while its disk is being rolled back.
	markerLimit = 4096
	// markerPatience is how long a start waits for a marker that is locked.
	markerPatience = 2 * time.Second
	// markerDirPrefix and a user's id name that user's folder of markers.
	markerDirPrefix = "bodyline-"
)

// marker holds a store's counts of completed syncs in a mapped file outside its folder,
// where a restored disk does not take them back. It outlives the process but not the
// machine's boot. A nil marker knows nothing.
type marker struct {
	dir, folder string
	memory      []byte
	// boot is a digest of the boot id, since a temporary folder can outlast a boot and be in an image.
	log, state, boot *atomic.Uint64
	// shared says that another store had it open, which can only be this one's original or image.
	shared bool
}

// defaultMarkerDir prefers /dev/shm, which is the same for a service and a login shell.
func defaultMarkerDir() string {
	base := os.TempDir()
	for _, candidate := range []string{os.Getenv("XDG_RUNTIME_DIR"), "/dev/shm"} {
		if unix.Access(candidate, unix.W_OK) == nil {
			base = candidate
		}
	}
	return filepath.Join(base, markerDirPrefix+strconv.Itoa(os.Geteuid()))
}

func markerName(folder string, store uint64) string {
	sum := sha256.Sum256([]byte(folder))
	return fmt.Sprintf("%x-%016x", sum[:8], store)
}

func openMarker(dir, folder string, store uint64) (*marker, error) {
	if err := makePrivateDir(dir); err != nil {
		return nil, err
	}
	file, err := os.OpenFile(filepath.Join(dir, markerName(folder, store)), os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	// Writing first allocates the page, so that a full filesystem is an error and not a SIGBUS.
	if _, err := file.WriteAt([]byte(folder), markerCounts); err != nil {
		return nil, err
	}
	memory, err := unix.Mmap(int(file.Fd()), 0, markerCounts, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		return nil, fmt.Errorf("map %s: %w", file.Name(), err)
	}
	sweepMarkers(dir, markerLimit)
	shared := !lockMarker(file) // the mapping keeps the lock
	counts := (*[3]atomic.Uint64)(unsafe.Pointer(&memory[0]))
	return &marker{dir: dir, folder: folder, memory: memory, log: &counts[0], state: &counts[1], boot: &counts[2], shared: shared}, nil
}

// lockMarker reports false if another store keeps the lock. It waits first, because the kernel
// may free the mappings of a killed process only after its parent has seen it end.
func lockMarker(file *os.File) bool {
	for began := time.Now(); ; time.Sleep(5 * time.Millisecond) {
		err := unix.Flock(int(file.Fd()), unix.LOCK_EX|unix.LOCK_NB)
		if !errors.Is(err, unix.EWOULDBLOCK) || time.Since(began) > markerPatience {
			return err == nil
		}
	}
}

// makePrivateDir refuses a folder that another user could have prepared.
func makePrivateDir(dir string) error {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	var stat unix.Stat_t
	if err := unix.Lstat(dir, &stat); err != nil {
		return err
	}
	if stat.Mode&unix.S_IFMT != unix.S_IFDIR || int(stat.Uid) != os.Geteuid() || stat.Mode&0o002 != 0 {
		return fmt.Errorf("%s is not a private folder of this user", dir)
	}
	return nil
}

// sweepMarkers removes the markers of stores that are gone, if there are more than limit.
func sweepMarkers(dir string, limit int) {
	entries, _ := os.ReadDir(dir)
	if len(entries) <= limit {
		return
	}
	for _, entry := range entries {
		path := filepath.Join(dir, entry.Name())
		contents, err := os.ReadFile(path)
		if err != nil || len(contents) <= markerCounts {
			continue
		}
		folder := string(contents[markerCounts:])
		found, err := readManifest(vfs.Default.Open, filepath.Join(folder, currentName))
		if err != nil || markerName(folder, found.Floor.Store) != entry.Name() {
			_, id, _ := strings.Cut(entry.Name(), "-")
			store, _ := strconv.ParseUint(id, 16, 64)
			forgetRuns(dir, folder, store)
			_ = os.Remove(path)
		}
	}
}

// inherit takes over from the marker under which the same files last ran. If that cannot be read, this one matches no files.
func (m *marker) inherit(path string) {
	m.boot.Store(0)
	file, err := os.Open(path)
	if err != nil {
		return
	}
	defer file.Close()
	m.shared = m.shared || !lockMarker(file)
	var seen struct{ Log, State, Boot uint64 }
	if binary.Read(file, binary.NativeEndian, &seen) == nil {
		m.advance(stamp{Log: seen.Log, State: seen.State})
		m.boot.Store(seen.Boot)
	}
}

func (m *marker) read() stamp {
	if m == nil {
		return stamp{}
	}
	return stamp{Log: m.log.Load(), State: m.state.Load()}
}

// handedDown reports whether the counts are of an earlier run that has ended.
func (m *marker) handedDown() bool { return m.read() != stamp{} && !m.shared }

// matches reports whether the files are as a run in this boot left them. That run may have died
// between a sync and its count. Files that are further on have been in use somewhere else.
func (m *marker) matches(files stamp) bool {
	seen, boot := m.read(), thisBoot()
	return m != nil && !m.shared && boot != 0 && m.boot.Load() == boot && files.Log-seen.Log <= 1 && files.State-seen.State <= 1
}

func thisBoot() uint64 { return crc64.Checksum([]byte(hardware.BootID()), crc64.MakeTable(crc64.ECMA)) }

func (m *marker) reset(to stamp) {
	if m != nil {
		m.log.Store(to.Log)
		m.state.Store(to.State)
		m.boot.Store(thisBoot())
	}
}

// renew writes the marker again if its file is gone, and reports whether it was. By default logind empties a user's share
// of /dev/shm at their last logout.
func (m *marker) renew(last stamp) (gone bool) {
	if m == nil {
		return false
	}
	_, err := os.Stat(filepath.Join(m.dir, markerName(m.folder, last.Store)))
	if gone = errors.Is(err, fs.ErrNotExist); gone {
		again, _ := openMarker(m.dir, m.folder, last.Store) // without one, the next start only counts as a reboot
		again.reset(last)
		again.close()
	}
	return gone
}

// advance never lowers a count, although the log and the state call it concurrently.
func (m *marker) advance(to stamp) {
	if m != nil {
		raise(m.log, to.Log)
		raise(m.state, to.State)
	}
}

func raise(count *atomic.Uint64, to uint64) {
	for was := count.Load(); was < to && !count.CompareAndSwap(was, to); {
		was = count.Load()
	}
}

func (m *marker) close() {
	if m != nil {
		_ = unix.Munmap(m.memory)
	}
}
