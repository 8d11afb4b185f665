package recovery

import (
	"slices"
	"testing"

	"github.com/hearthnet/bodyline"
	. "github.com/hearthnet/bodyline/e2e/harness"
	"github.com/hearthnet/bodyline/internal/host/allow"
)

func TestASurvivorOffersTheRecoveredBodyOnlyWhatItOfferedBefore(t *testing.T) {
	t.Parallel()
	lost := NewDevice(t, "lost").Found("storage")
	board := NewDevice(t, "board").Join(lost, "sensor")
	heir := recoverElsewhere(lost)
	lost.Kill()
	board.Kill()
	board.Do("join", heir.Invite(), "--replace")
	if offers := Fetch[allow.Allowance](t, "allow", "--dir", board.Dir).Capabilities; !slices.Equal(offers, []string{"sensor"}) {
		t.Errorf("the board offers %v", offers)
	}
}

func TestAReadableRemoteHolderRecoversItsBodyOnlyOnceTheHomeIsGone(t *testing.T) {
	t.Parallel()
	oak, old, nas := Mains(t, "oak"), Mains(t, "old"), Mains(t, "nas")
	for _, d := range []*Device{oak, old, nas} {
		d.Impose("readable_remote", true)
	}
	old.Join(oak.Found("storage"), "storage")
	nas.Enrol(Fetch[struct{ Code string }](t, "invite", "--remote", "--dir", old.Dir).Code, "storage")
	nas.Run()
	oak.Await("three holders", func(s bodyline.Status) bool { return s.Settled && s.Survives == 1 })
	Expect(t, 0, "nas can read the Body's data", "", "status", "--dir", oak.Dir)
	nas.Host.Stop()
	oak.Do("label", "nas=stopped")
	Expect(t, 1, "the Body is alive", "", "recover", "--yes", "--dir", nas.Dir)
	oak.Host.Stop()
	old.Host.Stop()
	nas.Do("recover", "--yes", "--without", "oak,old")
	Expect(t, 0, "storage", "", "allow", "--dir", nas.Dir)
}

func TestASurvivorFollowsABodyThatWasRecoveredTwice(t *testing.T) {
	t.Parallel()
	lost := NewDevice(t, "lost").Found("storage")
	board := NewDevice(t, "board").Join(lost, "sensor")
	Expect(t, 0, "", "sesame", "secret", "set", "door", "--dir", board.Dir)
	heir := recoverElsewhere(recoverElsewhere(lost))
	lost.Kill()
	board.Kill()
	code := heir.Invite()
	Expect(t, 1, "--replace", "", "join", code, "--name", "board", "--offer", "sensor", "--dir", board.Dir)
	board.Do("join", code, "--replace")
	Expect(t, 0, "door", "", "secret", "list", "--dir", board.Dir)
}
