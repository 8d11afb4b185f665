package ledger

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"path/filepath"
	"testing"

	"github.com/hearthnet/bodyline/internal/lab/testkit"

	"github.com/hearthnet/bodyline/internal/core/record"
)

var writeLogs = flag.String("write-logs", "", "store random logs in this file, for later versions to replay")

// storedLog is a checkpoint, and the entries that a leader accepted after it.
type storedLog struct {
	Disk    testkit.Memory
	Term    uint64
	Entries [][]byte
}

// A holder may replay after an upgrade what another has long had in a checkpoint. Each plan carries the sum of its leader's state.
func TestTheLogsOfEarlierVersionsAreJudgedAsTheyWere(t *testing.T) {
	paths, _ := filepath.Glob("testdata/*.logs")
	if len(paths) == 0 {
		t.Fatal("no logs are stored")
	}
	for _, path := range paths {
		for i, log := range readPacked[[]storedLog](t, path) {
			l, err := Open(log.Disk, 0)
			testkit.Must(t, err)
			for _, entry := range log.Entries {
				l.Apply(l.Index+1, log.Term, entry, func(_ record.Result, rejection *record.Rejection) {
					if rejection != nil {
						t.Fatalf("entry %d of log %d in %s is rejected: %v", l.Index, i, path, rejection)
					}
				})
			}
		}
	}
}

func TestWriteLogs(t *testing.T) {
	if *writeLogs == "" {
		t.Skip("needs -write-logs")
	}
	var logs []storedLog
	for seed := range uint64(12) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			b := &randomBody{rig: newRig(t), random: rand.New(rand.NewPCG(seed, 0)), spends: true}
			b.restart()
			disk := maps.Clone(b.disk)
			b.deploy(b.randomProgram())
			for range 300 {
				b.lead()
			}
			logs = append(logs, storedLog{disk, b.term, b.entries})
		})
	}
	writePacked(t, *writeLogs, logs)
}
