package ledger

import (
	"bytes"
	"crypto/sha256"
	"encoding/gob"
	"encoding/json"
	"flag"
	"fmt"
	"maps"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/klauspost/compress/zstd"

	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/trace"
	"github.com/hearthnet/bodyline/internal/core/wire"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

var writeVerdicts = flag.String("write-verdicts", "", "add this version's verdicts to the logs in this file that have none")

// judgedLog is a checkpoint, the entries that followed it, and what a released version made of each.
// journal/stored-verdicts.md says how the logs were chosen.
type judgedLog struct {
	Disk    testkit.Memory
	Entries []judgedEntry
}

type judgedEntry struct {
	Term uint64
	Data []byte
	// Strays are records from other places of the log. Each is tried after the entry and not kept, since a log has hardly any rejections.
	Strays [][]byte
	// Changed has those parts of the observation that differ from the one before.
	Changed observation
}

// observation describes verdicts and state by part, in a way that does not depend on how the state is stored.
// If a part moves, as from Metadata to stored keys, change observe so that it gives the same text as before.
type observation map[string]string

// Holders replay old records at different times and under different versions, so a record must keep its verdict and its
// effect for ever. The files are never rewritten. If this fails, give the new behaviour a new record or field.
func TestEveryReleasedRecordKeepsItsVerdictAndItsEffect(t *testing.T) {
	testkit.Long(t)
	paths, _ := filepath.Glob("testdata/*.verdicts")
	if len(paths) == 0 {
		t.Fatal("no verdicts are stored")
	}
	for _, path := range paths {
		for i, log := range readPacked[[]judgedLog](t, path) {
			t.Run(fmt.Sprint(filepath.Base(path), " ", i), func(t *testing.T) {
				t.Parallel()
				wanted := observation{}
				l, disk := log.replay(t, func(entry *judgedEntry, index uint64, got observation) {
					maps.Copy(wanted, entry.Changed)
					compareObservations(t, fmt.Sprintf("after entry %d, %.600q", index, entry.Data), got, wanted)
				})
				checkThatACheckpointKeepsAll(t, l, disk)
			})
		}
	}
}

func checkThatACheckpointKeepsAll(t *testing.T, l *Ledger, disk testkit.Memory) {
	before := observe(l)
	testkit.Must(t, l.BeginCheckpoint().Write(disk))
	reopened, err := Open(disk, 0)
	testkit.Must(t, err)
	after := observe(reopened)
	for _, o := range []observation{before, after} { // A checkpoint joins chunks.
		maps.DeleteFunc(o, func(part, _ string) bool { return strings.HasPrefix(part, "chunks") })
	}
	compareObservations(t, "after a checkpoint", after, before)
}

func compareObservations(t *testing.T, when string, got, wanted observation) {
	t.Helper()
	different := got.changedSince(wanted)
	for _, part := range slices.Sorted(maps.Keys(different)) {
		t.Errorf("%s:\n got %.3000s\nwant %.3000s", part, got[part], wanted[part])
	}
	if len(different) > 0 {
		t.Fatal("that is " + when)
	}
}

// Run it in a checkout of the release, as: go test ./internal/core/ledger -run TestWriteVerdicts -write-verdicts FILE
func TestWriteVerdicts(t *testing.T) {
	if *writeVerdicts == "" {
		t.Skip("needs -write-verdicts")
	}
	logs := readPacked[[]judgedLog](t, *writeVerdicts)
	for _, log := range logs {
		if log.Entries[0].Changed != nil {
			continue
		}
		var before observation
		log.replay(t, func(entry *judgedEntry, _ uint64, got observation) {
			entry.Changed, before = got.changedSince(before), got
		})
	}
	writePacked(t, *writeVerdicts, logs)
}

func (log judgedLog) replay(t *testing.T, each func(entry *judgedEntry, index uint64, got observation)) (*Ledger, testkit.Memory) {
	disk := maps.Clone(log.Disk)
	l, err := Open(disk, 0)
	testkit.Must(t, err)
	for i := range log.Entries {
		entry := &log.Entries[i]
		var verdicts []string
		l.Apply(l.Index+1, entry.Term, entry.Data, func(result record.Result, rejection *record.Rejection) {
			verdicts = append(verdicts, describeVerdict(result, rejection))
		})
		got := observe(l)
		got["verdicts"] = strings.Join(verdicts, "; ")
		for j, stray := range entry.Strays {
			got[fmt.Sprint("stray ", j)] = fmt.Sprintf("%s: %.200q", describeVerdict(NewSpeculative(l, entry.Term).Apply(stray)), stray)
		}
		testkit.Must(t, l.Err())
		each(entry, l.Index, got)
	}
	return l, disk
}

// describeVerdict leaves out the words, which may change.
func describeVerdict(result record.Result, rejection *record.Rejection) string {
	text := "accepted"
	if rejection != nil {
		text = fmt.Sprint("rejected as kind ", uint8(rejection.Kind))
	}
	for _, change := range result.Changes {
		text += fmt.Sprintf(", %s %s with %d discards", change.Component, change.Action, len(change.Discards))
	}
	result.Changes = nil
	return text + " " + plainJSON(result)
}

func observe(l *Ledger) observation {
	o := observation{
		"versions": plainJSON(l.Versions()),
		"handover": plainJSON(l.Handover()),
		"doubts":   plainJSON(l.DoubtsWithValues(math.MaxInt)),
		"program":  shortHash(l.Source()),
	}
	metadata, _ := withoutZeros(&l.Metadata).(map[string]any)
	for field, value := range metadata {
		o["metadata "+field] = string(wire.MustJSON(value))
	}
	for c := range l.Accounts {
		o[fmt.Sprint("layouts of ", c)] = plainJSON(l.Layouts(c))
		o[fmt.Sprint("state of ", c)] = hashOfPairs(l.AllState(c))
		o[fmt.Sprint("timers of ", c)] = hashOfPairs(l.Timers(c))
		if found := l.Traces(trace.Search{Component: l.Graph.Components[c].Name, Limit: 2}); found != nil && len(found.Arrived)+len(found.Stopped) > 0 {
			o[fmt.Sprint("traces of ", c)] = shortHash([]byte(plainJSON(found)))
		}
	}
	for _, table := range []record.BrokerTable{0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, record.BrokerCertificates} {
		if pairs, _ := l.BrokerPage(table, nil, math.MaxInt, math.MaxInt); len(pairs) > 0 {
			o[fmt.Sprint("broker's table ", table)] = hashOfPairs(pairs)
		}
	}
	for stream := range l.Flows {
		var values, chunks []byte
		for seq := l.Gone(stream) + 1; seq <= l.Flows[stream].Head; seq++ {
			for _, chunk := range l.Read(stream, seq, 1<<30, nil) {
				values, seq = append(values, chunk.Values...), chunk.Last()
				if first := chunk.Retry; first != nil && chunk.Origins == nil { // format 3 said the same in an origin
					chunk.Origins = (&record.SavedOrigin{Origin: record.Origin{Time: chunk.Time, Now: chunk.Time, Seq: -3, Tie: first.Epoch, Depth: first.Seq}}).AppendRun(nil, 1)
				}
				chunks = fmt.Appendln(chunks, chunk.First, chunk.Count, chunk.Epoch, chunk.Member, chunk.Time, originsAsReleased(chunk.Origins))
			}
		}
		o[fmt.Sprint("values of ", stream)], o[fmt.Sprint("chunks of ", stream)] = shortHash(values), shortHash(chunks)
	}
	return o
}

// originsAsReleased spells runs as format 3 did, since the stored hashes are of those bytes.
func originsAsReleased(origins []byte) (released []byte) {
	for r := wire.NewReader(origins); r.More(); {
		released = wire.AppendUints(released, r.Uint())
		o := record.ReadSavedOrigin(&r)
		for _, n := range []int64{o.Time, o.Now - o.Time, o.Former.Fresh, o.Seq} {
			released = wire.AppendInt(released, n)
		}
		if o.Seq != 0 {
			released = wire.AppendBytes(wire.AppendUints(released, o.Tie, o.Depth), o.Path)
		}
	}
	return released
}

// changedSince returns the parts that differ from an earlier observation. One that has gone is empty.
func (o observation) changedSince(before observation) observation {
	changed := observation{}
	for _, parts := range []observation{o, before} {
		for part := range parts {
			if o[part] != before[part] {
				changed[part] = o[part]
			}
		}
	}
	return changed
}

func hashOfPairs(pairs []Pair) string {
	var all []byte
	for _, pair := range pairs {
		all = wire.AppendBytes(wire.AppendBytes(all, pair.Key), pair.Value)
	}
	return shortHash(all)
}

func shortHash(data []byte) string {
	if len(data) == 0 {
		return ""
	}
	return fmt.Sprintf("%d bytes, %.3x", len(data), sha256.Sum256(data))
}

// plainJSON is JSON with sorted fields and without those that are zero, so that a type may gain fields.
func plainJSON(v any) string {
	if v = withoutZeros(v); v == nil {
		return ""
	}
	return string(wire.MustJSON(v))
}

func withoutZeros(v any) (decoded any) {
	decoder := json.NewDecoder(bytes.NewReader(wire.MustJSON(v)))
	decoder.UseNumber()
	_ = decoder.Decode(&decoded) // It has just been encoded.
	return prune(decoded)
}

// prune removes the zero fields of decoded JSON, and returns nil if nothing is left.
func prune(v any) any {
	switch v := v.(type) {
	case map[string]any:
		if maps.DeleteFunc(v, func(_ string, field any) bool { return prune(field) == nil }); len(v) == 0 {
			return nil
		}
	case []any:
		for _, item := range v {
			prune(item)
		}
		if len(v) == 0 {
			return nil
		}
	default:
		if v == "" || v == false || v == json.Number("0") {
			return nil
		}
	}
	return v
}

func readPacked[T any](t *testing.T, path string) (content T) {
	packed, err := os.ReadFile(path)
	testkit.Must(t, err)
	unpacker, err := zstd.NewReader(bytes.NewReader(packed))
	testkit.Must(t, err)
	defer unpacker.Close()
	testkit.Must(t, gob.NewDecoder(unpacker).Decode(&content))
	return content
}

func writePacked(t *testing.T, path string, content any) {
	var packed bytes.Buffer
	packer, err := zstd.NewWriter(&packed, zstd.WithEncoderLevel(zstd.SpeedBestCompression))
	testkit.Must(t, err)
	testkit.Must(t, gob.NewEncoder(packer).Encode(content))
	testkit.Must(t, packer.Close())
	testkit.Must(t, os.WriteFile(path, packed.Bytes(), 0o644))
}
