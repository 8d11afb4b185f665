package replica

import (
	"reflect"
	"strings"
	"testing"

	"github.com/hearthnet/bodyline/internal/core/disk"
	"github.com/hearthnet/bodyline/internal/core/graph"
	"github.com/hearthnet/bodyline/internal/core/ledger"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/view"
	"github.com/hearthnet/bodyline/internal/core/wire"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

// stoppedLog can only be read, an entry at a time.
type stoppedLog struct {
	disk.Log
	entries []disk.Entry
}

func (l stoppedLog) Load() (stored []byte, extents []disk.Extent, err error) {
	for _, e := range l.entries {
		extents = append(extents, disk.Extent{Index: e.Index, Term: e.Term, Size: len(e.Data)})
	}
	return (&meta{replicaID: view.FirstReplicaID, hasState: true}).append(nil, &Witnesses{}), extents, nil
}

func (l stoppedLog) Entries(lo, _ uint64, _ int) ([]disk.Entry, error) {
	return l.entries[lo-l.entries[0].Index:][:1], nil
}

func TestASalvageReportsTheRecordsThatItRejects(t *testing.T) {
	for rejected, names := range [][]string{{"a", "a"}, {"a", "nobody", "a"}} {
		var contents []map[string]string
		for _, memoryBytes := range []int{0, salvageBytes} {
			state := testkit.Memory{}
			first, err := ledger.New(state, 0, record.Found{Founder: view.Member{Name: "a", Offers: []string{view.Storage}}}, 1)
			testkit.Must(t, err)
			testkit.Must(t, checkpointNow(first, state))
			var log stoppedLog
			for i, name := range names {
				offers := []string{view.Storage, strings.Repeat("x", i+1)}
				rec := record.Command{Update: &record.Update{Name: name, Offers: &offers}}
				data := wire.AppendBytes(record.BeginEntry(nil, 1, 0), first.Encode(rec))
				first.Apply(first.Index+1, first.Term, data, func(record.Result, *record.Rejection) {})
				log.entries = append(log.entries, disk.Entry{Index: first.Index, Term: first.Term, Data: data})
			}
			image, err := salvage(disk.Storage{State: state, Log: log}, memoryBytes)
			testkit.Must(t, err)
			saved, err := ledger.Open(image.snapshot, image.area)
			testkit.Must(t, err)
			reports := saved.Read(graph.ErrorStream, 1, 1<<10, nil)
			if len(reports) != rejected || (image.Gap != "") != (rejected > 0) || rejected > 0 && !strings.Contains(string(reports[0].Values), "1 record") {
				t.Errorf("of %d rejected, the gap is %q and the error stream has %v", rejected, image.Gap, reports)
			}
			keys := map[string]string{}
			testkit.Must(t, image.Each(func(key, value []byte) bool { keys[string(key)] = string(value); return true }))
			contents = append(contents, keys)
		}
		if !reflect.DeepEqual(contents[0], contents[1]) {
			t.Errorf("on disk it is %q, and in memory %q", contents[0], contents[1])
		}
	}
}
