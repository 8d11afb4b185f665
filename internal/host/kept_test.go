package host

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/hearthnet/bodyline/internal/core/body"
	"github.com/hearthnet/bodyline/internal/core/disk"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/replica"
	"github.com/hearthnet/bodyline/internal/core/view"
	"github.com/hearthnet/bodyline/internal/host/backup"
)

// keptCopy returns the one whole backup that a host has set aside.
func keptCopy(t *testing.T, h *Host) []byte {
	t.Helper()
	paths, _ := filepath.Glob(filepath.Join(h.storage.dir, "kept-*"))
	if len(paths) != 1 {
		t.Fatalf("the host has kept %v", paths)
	}
	contents, err := os.ReadFile(paths[0])
	must(t, err)
	must(t, backup.Check(bytes.NewReader(contents)))
	return contents
}

// journal/bugs/holders-differ-unnoticed.md
func TestAnOverruledCopyIsKept(t *testing.T) {
	t.Parallel()
	hosts := runHosts(t, 3)
	bodies := form(t, hosts)
	h, b := hosts[2], bodies[2]
	replicaID := func() uint64 { return bodies[0].View().MemberByKey(h.Key()).ReplicaID }
	first, state := replicaID(), h.storage.peek().store.Share(b.share).State
	var skewed []disk.Change
	must(t, state.Scan(nil, nil, func(key, value []byte) bool {
		if key[1] == 'b' {
			skewed = append(skewed, disk.Change{Key: bytes.Clone(key), Value: bytes.Replace(value, []byte(`"last_id":`), []byte(`"last_id":999`), 1)})
		}
		return true
	}))
	must(t, state.Write(skewed))
	b.Current().end(errRestart)
	eventually(t, "a refill", func() bool { return replicaID() != first })
	if !bytes.Contains(keptCopy(t, h), []byte(`"last_id":999`)) {
		t.Error("the copy is not the one that was overruled")
	}
}

// removedInAbsence returns the options and the last membership of a holder that was stopped and then removed, and a member that stays.
func removedInAbsence(t *testing.T) (options Options, b, stays *Body) {
	return removedBeside(t, runHosts(t, 2))
}

func removedBeside(t *testing.T, hosts []*Host) (options Options, b, stays *Body) {
	options = testOptions(t, "absent")
	hosts = append(hosts, run(t, options))
	bodies := form(t, hosts)
	join(t, bodies[0], run(t, testOptions(t, "heir")), storageOnly)
	b = bodies[2]
	eventually(t, "its disk knows that it holds", func() bool {
		image, err := replica.Salvage(hosts[2].storage.peek().store.Share(b.share))
		if err != nil {
			return false
		}
		defer image.Close()
		return image.Votes(b.View().MemberByName("absent").ReplicaID)
	})
	must(t, hosts[2].Abort())
	submit(t, bodies[0], record.Command{Retire: &record.Retire{Name: "absent", KeepThree: true}})
	eventually(t, "the removal", func() bool {
		v := bodies[0].View()
		return v.MemberByName("absent") == nil && len(v.Needed().Outgoing) == 0
	})
	return options, b, bodies[0]
}

func TestAHolderThatLearnsOfItsRemovalSetsItsCopyAside(t *testing.T) {
	t.Parallel()
	options, b, _ := removedInAbsence(t)
	h := run(t, options)
	eventually(t, "the copy is gone", func() bool { return !holds(t, h, b.share) })
	keptCopy(t, h)
	await(t, h.Body(b.id), "it says that it was removed", func(s body.Status) bool { return s.Removed })
}

func TestARemovedHolderThatJoinsAgainSetsItsCopyAside(t *testing.T) {
	t.Parallel()
	options, b, stays := removedInAbsence(t)
	h := open(t, options)
	if !holds(t, h, b.share) {
		t.Fatal("the copy went too soon")
	}
	h.Body(b.id).publish(stays.View(), nil, nil)
	again := *stays.View()
	again.Height++
	again.Members = append(slices.Clone(again.Members), view.Member{ID: 999, Name: "absent", Key: h.Key()})
	_, err := h.Add(&again, nil, Terms{})
	if must(t, err); holds(t, h, b.share) {
		t.Error("the store still has the copy")
	}
	keptCopy(t, h)
}

// journal/bugs/removal-deletes-other-history.md
func TestAHolderThatWasRemovedInItsAbsenceSetsItsCopyAside(t *testing.T) {
	t.Parallel()
	options, b, stays := removedInAbsence(t)
	h := open(t, options)
	must(t, h.identity.save(membership{Share: b.share, View: stays.View()}))
	must(t, h.Abort())
	if h = open(t, options); holds(t, h, b.share) {
		t.Error("the store still has the copy")
	}
	keptCopy(t, h)
}
