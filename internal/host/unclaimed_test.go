package host

import (
	"errors"
	"strings"
	"testing"

	"github.com/hearthnet/bodyline/internal/core/body"
	"github.com/hearthnet/bodyline/internal/core/disk"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/view"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

// holds reports whether a host's store has any state or blobs of a share.
func holds(t *testing.T, h *Host, share uint64) (found bool) {
	t.Helper()
	store, err := h.storage.working(t.Context())
	must(t, err)
	must(t, store.Share(share).State.Scan(nil, nil, func(_, _ []byte) bool { found = true; return false }))
	blobs, err := store.Share(share).Blobs.List()
	must(t, err)
	return found || len(blobs) > 0
}

func TestAHolderThatIsLetGoDeletesItsCopy(t *testing.T) {
	testkit.Long(t)
	for name, command := range map[string]record.Command{
		"removed":         {Retire: &record.Retire{Name: "host3", KeepThree: true}},
		"without storage": {Update: &record.Update{Name: "host3", Offers: &[]string{}}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			hosts := runHosts(t, 4)
			bodies := form(t, hosts[:3])
			join(t, bodies[0], hosts[3], storageOnly)
			// A file that the ledger does not name is swept only after a checkpoint, or with all the rest.
			share := hosts[2].storage.peek().store.Share(bodies[2].share)
			must(t, share.Blobs.Write(strings.Repeat("ab", 32)+"-1", []disk.Part{{Data: []byte("x")}}))
			before := bodies[2].Current()
			before.end(errRestart)
			eventually(t, "a restart", func() bool { return bodies[2].Current() != nil && bodies[2].Current() != before })
			submit(t, bodies[0], command)
			eventually(t, "the copy is gone", func() bool { return !holds(t, hosts[2], bodies[2].share) })
			submit(t, bodies[0], barrier)
			if command.Update != nil {
				submit(t, bodies[0], record.Command{Update: &record.Update{Name: "host3", Offers: &storageOnly}})
				eventually(t, "it has a copy again", func() bool { return holds(t, hosts[2], bodies[2].share) })
			}
		})
	}
}

func TestAStoppedHostThatForgetsABodyDeletesItsCopy(t *testing.T) {
	t.Parallel()
	options := testOptions(t, "host1")
	h := run(t, options)
	b := form(t, []*Host{h})[0]
	must(t, h.Abort())
	removed := *b.View()
	removed.Members = nil
	must(t, h.identity.save(membership{Share: b.share, View: &removed}))
	h = open(t, options)
	if must(t, h.Forget(b.id)); holds(t, h, b.share) {
		t.Error("the copy is still there")
	}
}

// fatalImage is an ancestor whose host dies while it is read.
type fatalImage struct{ host *Host }

func (fatalImage) Close() {}

func (i fatalImage) Each(visit func(key, value []byte) bool) error {
	visit([]byte("key"), make([]byte, 5<<20))
	return errors.Join(i.host.Abort(), errors.New("killed"))
}

func TestARecoveryThatIsKilledLeavesNothing(t *testing.T) {
	t.Parallel()
	options := testOptions(t, "host1")
	h := run(t, options)
	b := form(t, []*Host{h})[0]
	if _, err := h.Recover("heir", storageOnly, fatalImage{h}); err == nil {
		t.Fatal("it was recovered")
	}
	left := h.identity.unclaimed()
	if len(left) != 1 {
		t.Fatalf("the notes are %v", left)
	}
	h = run(t, options)
	await(t, h.Body(b.id), "the other Body is back", func(s body.Status) bool { return s.Majority })
	if holds(t, h, left[0]) || len(h.identity.unclaimed()) > 0 {
		t.Error("the share or its note is still there")
	}
}

// withoutFounder is a view from a history in which b's Body grew, and removed it.
func withoutFounder(b *Body) *view.View {
	v := *b.View()
	v.Height, v.Members, v.Holders = v.Height+100, nil, view.Holders{Voters: []uint64{v.Height + 1}}
	return &v
}

func TestALoneHolderThatAnotherHistoryHasRemovedKeepsItsOwn(t *testing.T) {
	t.Parallel()
	options := testOptions(t, "host1")
	h := run(t, options)
	b := form(t, []*Host{h})[0]
	other := withoutFounder(b)
	must(t, b.Call(t.Context(), func(m *body.Member) { m.Learn(other) }))
	await(t, b, "it stops", func(s body.Status) bool { return s.Forked || s.Removed })
	must(t, h.Abort())
	image, err := open(t, options).Salvage(b.id)
	must(t, err)
	image.Close()
}

func TestARemovedHostKeepsACopyThatMayBeNeeded(t *testing.T) {
	for _, name := range []string{"forked", "parting"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			options := testOptions(t, "host1")
			h := run(t, options)
			b := form(t, []*Host{h})[0]
			removed := withoutFounder(b)
			if name == "parting" {
				removed.Parting = b.View().Holders.Voters
			} else {
				must(t, b.Call(t.Context(), func(m *body.Member) { m.Learn(removed) }))
				_, _, err := h.storage.peek().store.Share(b.share).Log.Load() // waits for the write
				must(t, err)
			}
			must(t, h.Abort())
			must(t, h.identity.save(membership{Share: b.share, View: removed}))
			if h = open(t, options); !holds(t, h, b.share) {
				t.Fatal("the copy is gone")
			}
			image, err := h.Salvage(b.id)
			must(t, err)
			image.Close()
		})
	}
}

// Earlier versions gave a stopped host that joined again a new share, and left the old one.
func TestACopyThatNoMembershipNamesGoesOnlyOnceItsBodyHasReplacedIt(t *testing.T) {
	for _, name := range []string{"replaced", "still a holder", "another Body"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			options := testOptions(t, "host1")
			h := run(t, options)
			b := form(t, []*Host{h})[0]
			must(t, h.Abort())
			v := withoutFounder(b)
			v.Members = []view.Member{{ID: 9, Name: "host1", Key: h.Key()}}
			switch name {
			case "still a holder":
				v.Holders = b.View().Holders
			case "another Body":
				must(t, h.saver.remove(b.id))
				v.Body[0]++
			}
			must(t, h.identity.save(membership{Share: b.share + 1, View: v}))
			if kept := holds(t, open(t, options), b.share); kept != (name != "replaced") {
				t.Errorf("kept is %v", kept)
			}
		})
	}
}
