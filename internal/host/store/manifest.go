package store

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"hash/crc32"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hearthnet/bodyline/internal/core/disk"
	"github.com/hearthnet/bodyline/internal/core/wire"
	"github.com/hearthnet/bodyline/internal/host/hardware"
)

// format is the version of everything in the folder.
const format = 3

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// manifest describes a store. On disk it is a line of JSON and a line with its checksum,
// in every format, so that a newer folder is never mistaken for a damaged one.
type manifest struct {
	Format  int
	Lineage disk.Lineage
	Reboot  uint64 `json:",omitempty"`
	Anchor  fileIdentity
	// Born is the anchor's birth, if that is known. A copy can come by the same inode number.
	Born birth `json:",omitzero"`
	// Seal is the birth of the manifest's own file, from a clean Close until the next Open replaces it.
	Seal birth `json:",omitzero"`
	// Machine is what is known of the hardware that the files belong on.
	Machine hardware.Signs `json:",omitempty"`
	// Mount is where they were at the last start.
	Mount hardware.Mount `json:",omitzero"`
	// Floor is the stamp at the last clean Close.
	Floor stamp
}

func (m manifest) write(files vfs.FS, dir string) error { return m.replace(files, dir, false) }

func (m manifest) replace(files vfs.FS, dir string, sealed bool) error {
	contents := func(file vfs.File) []byte {
		if sealed {
			m.Seal = birthOf(file)
		}
		return withChecksum(wire.MustJSON(m))
	}
	path := files.PathJoin(dir, manifestName)
	return inOrder(
		func() error { return fillFile(files, path+".new", contents) },
		func() error { return files.Rename(path+".new", path) },
		func() error { return syncDir(files, dir) },
	)
}

func withChecksum(line []byte) []byte {
	return fmt.Appendf(nil, "%s\n%08x\n", line, crc32.Checksum(line, castagnoli))
}

func readManifest(open opener, dir string) (m manifest, err error) {
	text, err := readSmallFile(open, filepath.Join(dir, manifestName))
	if err != nil {
		return m, readFailure(err)
	}
	line, _, _ := bytes.Cut(text, []byte("\n"))
	if !bytes.Equal(text, withChecksum(line)) {
		return m, damaged("the manifest fails its checksum")
	}
	err = json.Unmarshal(line, &m)
	if m.Format > format {
		return m, fmt.Errorf("%w: the folder has format %d and this version reads up to %d; run a newer bodyline", ErrFormat, m.Format, format)
	}
	return m, readFailure(err)
}

// stamp goes with every commit of the log and of the state. It has the number of that
// commit, and of the other's latest completed one, so each half vouches for the other.
type stamp struct {
	Store, Log, State uint64
}

const stampSize = 24

func (s stamp) append(to []byte) []byte {
	to = binary.LittleEndian.AppendUint64(to, s.Store)
	to = binary.LittleEndian.AppendUint64(to, s.Log)
	return binary.LittleEndian.AppendUint64(to, s.State)
}

func parseStamp(from []byte) stamp {
	word := binary.LittleEndian.Uint64
	return stamp{Store: word(from), Log: word(from[8:]), State: word(from[16:])}
}

// checkStamps compares what the manifest, the log and the state know of each other.
func checkStamps(floor, log, state stamp) error {
	if log.Store != floor.Store || state.Store != floor.Store {
		return damaged("the log, the state and the manifest are not from the same store")
	}
	if known := max(floor.Log, state.Log); log.Log < known {
		return damaged("the log ends at sync %d, but %d were completed", log.Log, known)
	}
	if known := max(floor.State, log.State); state.State < known {
		return damaged("the state ends at sync %d, but %d were completed", state.State, known)
	}
	return nil
}
