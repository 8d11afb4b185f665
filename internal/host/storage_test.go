package host

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/hearthnet/bodyline/internal/core/body"
	"github.com/hearthnet/bodyline/internal/core/disk"
	"github.com/hearthnet/bodyline/internal/core/msg"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

func TestAStoreThatDropsOutIsAwaited(t *testing.T) {
	t.Parallel()
	h := run(t, testOptions(t, "host1"))
	b := form(t, []*Host{h})[0]
	data, drive := filepath.Join(h.Dir(), dataFolder), filepath.Join(t.TempDir(), "drive")
	first := h.storage.peek()
	must(t, os.Rename(data, drive))
	_ = first.store.Drop(0) // any change of a name finds it out
	eventually(t, "the host tries to open it again", func() bool {
		problem := h.storage.problem.Load()
		return h.storage.peek().store != first.store && (h.storage.peek().store != nil || !errors.As(*problem, new(*os.PathError)))
	})
	if _, err := os.Stat(data); err == nil {
		t.Fatal("a new store was founded in its place")
	}
	must(t, os.Rename(drive, data))
	await(t, b, "the Body is back", func(s body.Status) bool { return s.Majority })
	submit(t, b, barrier)
}

func TestOneBodysDamageSparesTheOthers(t *testing.T) {
	t.Parallel()
	hosts := runHosts(t, 3)
	shared, h := form(t, hosts), hosts[2]
	alone, err := h.Init("host3", storageOnly)
	must(t, err)
	opened, was := h.storage.peek().store, shared[2].View().MemberByKey(h.Key()).ReplicaID
	must(t, opened.Share(shared[2].share).State.Write([]disk.Change{{End: []byte{}}}))
	shared[2].Current().end(errRestart)
	await(t, shared[2], "its copy is replaced", func(s body.Status) bool {
		now := s.View.MemberByKey(h.Key()).ReplicaID
		return s.Majority && now != was && s.View.Holders.Votes(now)
	})
	if h.storage.peek().store != opened {
		t.Fatal("the store was set aside")
	}
	submit(t, alone, barrier)
}

func TestAStoreIsGivenUpForAReadErrorOnlyIfNoBodyNeedsIt(t *testing.T) {
	t.Parallel()
	hosts := runHosts(t, 3)
	third := form(t, hosts)[2]
	await(t, third, "three holders", func(s body.Status) bool { return len(s.View.Holders.Voters) == 3 && len(s.View.Holders.Outgoing) == 0 })
	givesUp := hosts[2].storage.options.Sectors.GiveUp
	eventually(t, "one of three holders can be refilled", func() bool { return givesUp(sectorPatience) })
	if givesUp(sectorPatience / 2) {
		t.Error("it is given up for a brief error")
	}
	// Without its store it is no part of a majority, so no plan tells of the loss.
	must(t, hosts[2].SetConditions(Conditions{DiskFull: true}))
	submit(t, third, barrier)
	eventually(t, "its store has failed", func() bool { return hosts[2].storage.peek().store == nil })
	eventually(t, "it is in touch again", func() bool { return third.Current() != nil && givesUp(sectorPatience) })
	must(t, hosts[1].Abort())
	eventually(t, "it is kept while another holder is away", func() bool { return !givesUp(neededPatience / 2) })
	if !givesUp(neededPatience) {
		t.Error("it is kept for good on old news")
	}
	must(t, hosts[2].SetConditions(Conditions{}))
	eventually(t, "its store is back", func() bool { return hosts[2].storage.peek().store != nil })
	_, err := hosts[2].Init("host3", storageOnly)
	if must(t, err); givesUp(neededPatience) {
		t.Error("a lone holder's is given up")
	}
}

// journal/bugs/freed-disk-still-refuses.md
func TestAStoreThatReturnsIsNotJudgedByAnOlderSurvey(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	hosts := runHosts(t, 1)
	h, b := hosts[0], form(t, hosts)[0]
	must(t, h.SetConditions(Conditions{DiskFull: true}))
	eventually(t, "its store has failed", func() bool {
		opened := h.storage.peek().store
		if opened != nil {
			_ = opened.Share(0).State.Write([]disk.Change{{End: []byte{}}})
		}
		return opened == nil
	})
	eventually(t, "a survey finds the disk full", func() bool { return h.surroundings.Load().noRoom != "" })
	must(t, h.SetConditions(Conditions{}))
	await(t, b, "a majority", func(s body.Status) bool {
		if s.Majority && s.Disks[s.Self.Member] == msg.DiskNearlyFull {
			t.Error("the member of the new store says that its disk is full")
		}
		return s.Majority
	})
}
