package main

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/hearthnet/bodyline"
	"github.com/hearthnet/bodyline/internal/client/protocol"
)

// recoverElsewhere runs a new Body from a backup of this one, which goes on.
func (d *device) recoverElsewhere() *device {
	file, heir := filepath.Join(d.t.TempDir(), "backup"), newDevice(d.t, "heir")
	d.do("backup", file)
	heir.do("recover", file, "--name", heir.name, "--offer", "storage", "--listen", heir.listen)
	return heir.run()
}

func TestASurvivorThatJoinsTheRecoveredBodyIsHealthy(t *testing.T) {
	for _, offer := range []string{"display", "storage"} {
		t.Run(offer, func(t *testing.T) {
			t.Parallel()
			lost := newDevice(t, "lost").found("storage")
			survivor := newDevice(t, "survivor").join(lost, offer)
			expect(t, 0, "", "sesame", "secret", "set", "door", "--dir", survivor.dir)
			lost.deploy(passOn(1))
			heir := lost.recoverElsewhere()
			if offer == "storage" { // Nothing more is then saved without the survivor.
				third := newDevice(t, "third").join(lost, "storage")
				survivor.heldBy("lost", "survivor", "third")
				third.kill()
			}
			lost.do("label", "after=backup")
			lost.kill()

			heir.do("release", "--yes")
			code := heir.invite()
			expect(t, 1, "--replace", "", "join", code, "--name", "survivor", "--offer", offer, "--dir", survivor.dir)
			expect(t, 1, "stop this host", "", "join", code, "--replace", "--dir", survivor.dir)
			survivor.host.stop()
			if err := os.WriteFile(filepath.Join(survivor.dir, "0123456789ab.backup.partial-7"), nil, 0o600); err != nil { // from an attempt that was killed
				t.Fatal(err)
			}
			survivor.do("join", code, "--replace")
			survivor.run().awaitUp("heir", "survivor")
			survivor.do("status", "--wait")
			survivor.do("health")
			if secrets := survivor.do("secret", "list"); !strings.Contains(secrets, "door") {
				t.Errorf("its secrets are %q", secrets)
			}
			kept, _ := filepath.Glob(filepath.Join(survivor.dir, "*.backup*"))
			if offer == "display" {
				return
			} else if len(kept) != 1 {
				t.Fatalf("its old data is in %v", kept)
			}
			reader := newDevice(t, "reader")
			reader.do("recover", kept[0], "--listen", reader.listen)
			if labels := reader.run().do("label"); !strings.Contains(labels, "after") {
				t.Errorf("what was saved after the backup is gone: %q", labels)
			}
		})
	}
}

func TestASurvivorThatNeverGotItsCopyJoinsTheRecoveredBody(t *testing.T) {
	t.Parallel()
	lost, survivor := newDevice(t, "lost").found("storage"), newDevice(t, "survivor")
	heir := lost.recoverElsewhere()
	survivor.enrol(lost.invite(), "storage")
	lost.kill()
	if err := os.MkdirAll(filepath.Join(survivor.dir, "data"), 0o700); err != nil { // as its first start does
		t.Fatal(err)
	}
	survivor.do("join", heir.invite(), "--replace")
	survivor.run().awaitUp("heir", "survivor")
}

func TestOnlyItsHeirReplacesABodyAndOnlyADeadOne(t *testing.T) {
	t.Parallel()
	home := newDevice(t, "home").found("storage")
	member := newDevice(t, "member").join(home, "display")
	drill := home.recoverElsewhere().invite()
	member.host.stop()
	expect(t, 1, "the Body is alive", "", "join", drill, "--replace", "--dir", member.dir)
	home.kill()
	stranger := newDevice(t, "stranger").found("storage").invite()
	expect(t, 1, "was not recovered from", "", "join", stranger, "--replace", "--dir", member.dir)
	if said := member.do("join", drill, "--beside", "--name", "member"); !strings.Contains(said, "belongs to 2 Bodies") {
		t.Errorf("the join says %q", said)
	}
}

func TestAJoinThatIsRefusedEnrolsNobody(t *testing.T) {
	t.Parallel()
	lost := newDevice(t, "lost").found("storage")
	panel := newDevice(t, "panel").join(lost, "display")
	heir, stranger := lost.recoverElsewhere(), newDevice(t, "stranger").found("storage")
	lost.kill()
	panel.host.stop()
	code := heir.invite()
	expect(t, 1, "--replace", "", "join", code, "--dir", panel.dir)
	expect(t, 1, "was not recovered from", "", "join", stranger.invite(), "--replace", "--dir", panel.dir)
	for _, inviter := range []*device{heir, stranger} {
		if members := fetch[bodyline.Status](t, "status", "--dir", inviter.dir).Members; len(members) != 1 {
			t.Errorf("%s has %d members", inviter.name, len(members))
		}
	}
	if joined := fetch[protocol.Membership](t, "join", code, "--replace", "--dir", panel.dir); joined.Name != "panel" || !slices.Equal(joined.Offers, []string{"display"}) {
		t.Errorf("it joined as %+v", joined)
	}
}
