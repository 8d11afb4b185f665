package recovery

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/hearthnet/bodyline"
	"github.com/hearthnet/bodyline/api"
	. "github.com/hearthnet/bodyline/e2e/harness"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

// recoverElsewhere runs a new Body from a backup of this one, which goes on.
func recoverElsewhere(d *Device) *Device {
	file, heir := filepath.Join(d.T.TempDir(), "backup"), NewDevice(d.T, "heir")
	d.Do("backup", file)
	heir.Do("recover", file, "--name", heir.Name, "--offer", "storage", "--listen", heir.Listen)
	return heir.Run()
}

func TestASurvivorThatJoinsTheRecoveredBodyIsHealthy(t *testing.T) {
	testkit.Long(t)
	for _, offer := range []string{"display", "storage"} {
		t.Run(offer, func(t *testing.T) {
			t.Parallel()
			lost := NewDevice(t, "lost").Found("storage")
			survivor := NewDevice(t, "survivor").Join(lost, offer)
			Expect(t, 0, "", "sesame", "secret", "set", "door", "--dir", survivor.Dir)
			lost.Deploy(PassOn(1))
			heir := recoverElsewhere(lost)
			if offer == "storage" { // Nothing more is then saved without the survivor.
				third := NewDevice(t, "third").Join(lost, "storage")
				survivor.HeldBy("lost", "survivor", "third")
				third.Kill()
			}
			lost.Do("label", "after=backup")
			lost.Kill()

			heir.Do("release", "--yes")
			code := heir.Invite()
			Expect(t, 1, "--replace", "", "join", code, "--name", "survivor", "--offer", offer, "--dir", survivor.Dir)
			Expect(t, 1, "stop this host", "", "join", code, "--replace", "--dir", survivor.Dir)
			survivor.Host.Stop()
			if err := os.WriteFile(filepath.Join(survivor.Dir, "0123456789ab.backup.partial-7"), nil, 0o600); err != nil { // from an attempt that was killed
				t.Fatal(err)
			}
			survivor.Do("join", code, "--replace")
			survivor.Run().AwaitUp("heir", "survivor")
			survivor.Do("status", "--wait")
			survivor.Do("health")
			if secrets := survivor.Do("secret", "list"); !strings.Contains(secrets, "door") {
				t.Errorf("its secrets are %q", secrets)
			}
			kept, _ := filepath.Glob(filepath.Join(survivor.Dir, "*.backup*"))
			if offer == "display" {
				return
			} else if len(kept) != 1 {
				t.Fatalf("its old data is in %v", kept)
			}
			reader := NewDevice(t, "reader")
			reader.Do("recover", kept[0], "--listen", reader.Listen)
			if labels := reader.Run().Do("label"); !strings.Contains(labels, "after") {
				t.Errorf("what was saved after the backup is gone: %q", labels)
			}
		})
	}
}

func TestASurvivorThatNeverGotItsCopyJoinsTheRecoveredBody(t *testing.T) {
	t.Parallel()
	lost, survivor := NewDevice(t, "lost").Found("storage"), NewDevice(t, "survivor")
	heir := recoverElsewhere(lost)
	survivor.Enrol(lost.Invite(), "storage")
	lost.Kill()
	if err := os.MkdirAll(filepath.Join(survivor.Dir, "data"), 0o700); err != nil { // as its first start does
		t.Fatal(err)
	}
	survivor.Do("join", heir.Invite(), "--replace")
	survivor.Run().AwaitUp("heir", "survivor")
}

func TestOnlyItsHeirReplacesABodyAndOnlyADeadOne(t *testing.T) {
	t.Parallel()
	home := NewDevice(t, "home").Found("storage")
	member := NewDevice(t, "member").Join(home, "display")
	drill := recoverElsewhere(home).Invite()
	member.Host.Stop()
	Expect(t, 1, "the Body is alive", "", "join", drill, "--replace", "--dir", member.Dir)
	home.Kill()
	stranger := NewDevice(t, "stranger").Found("storage").Invite()
	Expect(t, 1, "was not recovered from", "", "join", stranger, "--replace", "--dir", member.Dir)
	if said := member.Do("join", drill, "--beside", "--name", "member"); !strings.Contains(said, "belongs to 2 Bodies") {
		t.Errorf("the join says %q", said)
	}
}

func TestAJoinThatIsRefusedEnrolsNobody(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	lost := NewDevice(t, "lost").Found("storage")
	panel := NewDevice(t, "panel").Join(lost, "display")
	heir, stranger := recoverElsewhere(lost), NewDevice(t, "stranger").Found("storage")
	lost.Kill()
	panel.Host.Stop()
	code := heir.Invite()
	Expect(t, 1, "--replace", "", "join", code, "--dir", panel.Dir)
	Expect(t, 1, "was not recovered from", "", "join", stranger.Invite(), "--replace", "--dir", panel.Dir)
	for _, inviter := range []*Device{heir, stranger} {
		if members := Fetch[bodyline.Status](t, "status", "--dir", inviter.Dir).Members; len(members) != 1 {
			t.Errorf("%s has %d members", inviter.Name, len(members))
		}
	}
	if joined := Fetch[api.Membership](t, "join", code, "--replace", "--dir", panel.Dir); joined.Name != "panel" || !slices.Equal(joined.Offers, []string{"display"}) {
		t.Errorf("it joined as %+v", joined)
	}
}
