package body

import (
	"strings"
	"testing"
	"time"

	"github.com/hearthnet/bodyline/internal/core/disk"
	"github.com/hearthnet/bodyline/internal/core/graph"
	"github.com/hearthnet/bodyline/internal/core/ledger"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/replica"
	"github.com/hearthnet/bodyline/internal/core/view"
	"github.com/hearthnet/bodyline/internal/core/wire"
	"github.com/hearthnet/bodyline/internal/lab/coretest"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

// badSector is a disk that cannot read the start of any blob.
type badSector struct{ disk.Blobs }

func (b badSector) Read(name string, parts []disk.Part) error {
	err := b.Blobs.Read(name, parts)
	if clear(parts[0].Data[:512]); err != nil {
		return err
	}
	return disk.ErrUnreadable
}

func TestARecoveryReportsAnUnreadableValueAsAGap(t *testing.T) {
	s := newSolo(t, `input "in" { type = string }
		output "out" { from = in }`)
	s.submit(record.Command{Settings: &view.Settings{LimitBytes: 8 * smallLimit}})
	s.sendTo("string", wire.AppendBytes(nil, strings.Repeat("x", 2<<20)))
	s.run(time.Second)
	s.member.local.Replica.Backup((*replica.Image).Close) // for its checkpoint, since this disk keeps no log
	s.run(time.Second)
	s.member.Stop()
	old, heir := *s.member.config.Storage, coretest.Storage()
	old.Blobs = badSector{old.Blobs}
	whole, err := Salvage(old, Tuning{})
	testkit.Must(t, err)
	defer whole.Close()
	_, err = Found(heir, Tuning{}, view.Member{Name: "b"}, 2, s.Wall(), whole)
	testkit.Must(t, err)
	saved, err := ledger.Open(heir.State, 0)
	testkit.Must(t, err)
	if gaps := saved.Read(graph.ErrorStream, 1, 1<<10, nil); len(gaps) != 1 || !strings.Contains(string(gaps[0].Values), "1 large values") {
		t.Errorf("of %d large values, the error stream has %v", len(whole.Blobs), gaps)
	}
}
