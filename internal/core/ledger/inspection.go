package ledger

import (
	"cmp"
	"hash/crc64"
	"maps"
	"slices"

	"github.com/hearthnet/bodyline/internal/core/disk"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/wire"
)

// Replicas of different builds compare their findings, so what an Inspection reads and how it sums that are fixed by the version.
const (
	// An Inspection ends after about inspectedBytes. A key counts as inspectedKeyBytes more, and a folder as inspectedFolderBytes.
	inspectedBytes, inspectedKeyBytes, inspectedFolderBytes = 8 << 20, 32, 1 << 10
	// inspectedTables of the broker are read, whether or not it uses that many.
	inspectedTables = 32
)

// Finding is what one replica has found in a stretch of its state.
type Finding struct {
	// Index is that of the entry which asked for it.
	Index uint64 `json:"index"`
	Sum   uint64 `json:"sum"`
}

// Inspection reads a stretch of the keys and the waiting values as they were at one record, however they are stored. It runs off the loop.
type Inspection struct {
	index   uint64
	from    record.Inspect
	folders []folder
	moment  *Frozen
	streams map[folder]frozenStream
}

// Inspect begins an Inspection. The store must be the Ledger's own.
func (l *Ledger) Inspect(from record.Inspect, store disk.State) *Inspection {
	folders := []folder{{kind: programKeys}, sendersFolder}
	for table := range record.BrokerTable(inspectedTables) {
		folders = append(folders, brokerFolder(table))
	}
	for c := range l.Accounts {
		folders = append(folders, l.stateFolder(c, false), l.stateFolder(c, true))
	}
	streams := l.freezeStreams()
	return &Inspection{index: l.Index, from: from, folders: slices.AppendSeq(folders, maps.Keys(streams)), streams: streams, moment: l.freeze(folder{}, store)}
}

func compareFolders(a, b folder) int {
	return cmp.Or(cmp.Compare(a.kind, b.kind), cmp.Compare(a.id, b.id))
}

// Run returns the Finding, and where the next stretch starts. After the last key, that is the beginning.
func (i *Inspection) Run() (found Finding, next record.Inspect, err error) {
	slices.SortFunc(i.folders, compareFolders)
	start := folder{i.from.Kind, i.from.Folder}
	first, _ := slices.BinarySearchFunc(i.folders, start, compareFolders)
	runs, table, left := runsOf(i.moment.blocks), crc64.MakeTable(crc64.ECMA), inspectedBytes
	found.Index, i.moment.stored.state = i.index, &gapReader{Reader: i.moment.snapshot}
	var head []byte
	for _, f := range i.folders[first:] {
		from := ""
		if f == start {
			from = string(i.from.Key)
		}
		err = i.scan(f, runs[f.number()], from, func(key string, value []byte) bool {
			if left <= 0 {
				next = record.Inspect{Kind: f.kind, Folder: f.id, Key: []byte(key)}
				return false
			}
			head = append(wire.AppendUints(head[:0], uint64(f.kind), f.id, uint64(len(key)), uint64(len(value))), key...)
			found.Sum = crc64.Update(crc64.Update(found.Sum, table, head), table, value)
			left -= inspectedKeyBytes + len(key) + len(value)
			return true
		})
		if left -= inspectedFolderBytes; err != nil || next.Kind != 0 {
			break
		}
	}
	return found, next, err
}

func (i *Inspection) scan(f folder, runs [][]byte, from string, visit func(key string, value []byte) bool) error {
	if f.kind == chunkKeys {
		return i.streams[f].scanFrom(i.moment.stored, f, from, visit)
	}
	part := Frozen{stored: i.moment.stored, folder: f}
	part.indexRuns(runs)
	return part.scanFrom(from, visit)
}

// Close lets the store forget the moment.
func (i *Inspection) Close() { i.moment.Close() }
