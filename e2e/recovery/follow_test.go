package recovery

import (
	"slices"
	"strings"
	"testing"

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

func TestARemoteHolderRecoversItsBodyOnlyOnceTheHomeIsGone(t *testing.T) {
	e := NewCoop(t)
	e.HomeWithRemote()
	e.Hosts["nas"].Stop()
	e.On("oak", "label", "nas=stopped")
	Expect(t, 1, "the Body is alive", "", "recover", "--yes", "--dir", e.Dir("nas"))
	e.Hosts["oak"].Stop()
	e.Hosts["old"].Stop()
	e.On("nas", "recover", "--yes", "--without", "oak,old")
	if allowed := e.On("nas", "allow"); !strings.Contains(allowed, "storage") {
		t.Errorf("the new Body's only host has %s", allowed)
	}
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
