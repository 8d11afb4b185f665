package server

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/hearthnet/bodyline/internal/host/relay"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

func TestAnOldPassIsServedUntilItsHeirDisownsIt(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	s, at := startRelay(t, Config{})
	old, heir, rival := newHome(), newHome(), newHome()
	must(t, s.config.Folder.Admit(Admission{Home: relay.Home(old.Pass)}))
	former := startHost(t, at, old).await(t, nil)
	must(t, former.NameHeir(t.Context(), heir.Pass))
	must(t, former.NameHeir(t.Context(), rival.Pass))
	call := former.mustCall(t, 1, true) // An heir that never comes changes nothing.

	successor := startHost(t, at, heir).await(t, nil)
	startHost(t, at, rival).await(t, relay.ErrUnadmitted)
	startHost(t, at, old).await(t, nil).Disown() // which only an heir can do
	s.review()
	must(t, echo(call, []byte{1}))

	successor.Disown()
	eventually(t, "the end of the old call", func() bool { return echo(call, []byte{1}) != nil })
	former.await(t, relay.ErrUnadmitted)
	successor.mustCall(t, 1, true)
}

func TestAnHeirOutlastsARestartButNotARevocation(t *testing.T) {
	t.Parallel()
	for _, revoked := range []bool{false, true} {
		f, home, heir := Folder(t.TempDir()), relay.Home(newHome().Pass), relay.Home(newHome().Pass)
		must(t, f.Admit(Admission{Home: home}))
		before, err := newSuccession(f)
		must(t, err)
		must(t, before.name(home, heir))
		after, err := newSuccession(f)
		must(t, err)
		if revoked {
			must(t, f.Revoke(home))
			must(t, f.Admit(Admission{Home: home}))
		}
		must(t, after.inherit(heir))
		if f.admits(heir) == revoked || f.admits(home) != revoked {
			t.Errorf("revoked: %t; the heir is admitted: %t, and the old pass: %t", revoked, f.admits(heir), f.admits(home))
		}
		last, err := newSuccession(f)
		must(t, err)
		if last.servesFormer(home) == revoked {
			t.Errorf("revoked: %t; after another restart, the old pass is served: %t", revoked, last.servesFormer(home))
		}
		if !revoked && (f.Revoke(home) != nil || last.servesFormer(home)) {
			t.Error("a revocation has left the old pass")
		}
	}
}

// See journal/bugs/relay-forgets-the-new-pass.md.
func TestAnHeirIsServedWhileTheRelayCannotWrite(t *testing.T) {
	t.Parallel()
	s, _ := startRelay(t, Config{})
	f, home, heir := s.config.Folder, relay.Home(newHome().Pass), relay.Home(newHome().Pass)
	must(t, f.Admit(Admission{Home: home}))
	must(t, s.succession.name(home, heir))
	obstacle := filepath.Dir(f.firstFile(heir))
	must(t, os.WriteFile(obstacle, nil, 0o600))
	if !s.admits(heir) || f.admits(heir) {
		t.Fatalf("the heir is served: %t, and its admission is saved: %t", s.admits(heir), f.admits(heir))
	}
	s.disown(heir)
	must(t, os.Remove(obstacle))
	if !s.admits(heir) || !f.admits(heir) || s.admits(home) {
		t.Errorf("with room again, the heir's admission is saved: %t, and the old pass is served: %t", f.admits(heir), s.admits(home))
	}
}
