package main

import (
	"slices"
	"strings"
	"testing"

	"github.com/hearthnet/bodyline/internal/host/allow"
)

func TestASurvivorOffersTheRecoveredBodyOnlyWhatItOfferedBefore(t *testing.T) {
	t.Parallel()
	lost := newDevice(t, "lost").found("storage")
	board := newDevice(t, "board").join(lost, "sensor")
	heir := lost.recoverElsewhere()
	lost.kill()
	board.kill()
	board.do("join", heir.invite(), "--replace")
	if offers := fetch[allow.Allowance](t, "allow", "--dir", board.dir).Capabilities; !slices.Equal(offers, []string{"sensor"}) {
		t.Errorf("the board offers %v", offers)
	}
}

func TestARemoteHolderRecoversItsBodyOnlyOnceTheHomeIsGone(t *testing.T) {
	e := newEstate(t)
	e.homeWithRemote()
	e.hosts["nas"].stop()
	e.on("oak", "label", "nas=stopped")
	expect(t, 1, "the Body is alive", "", "recover", "--yes", "--dir", e.dir("nas"))
	e.hosts["oak"].stop()
	e.hosts["old"].stop()
	e.on("nas", "recover", "--yes", "--without", "oak,old")
	if allowed := e.on("nas", "allow"); !strings.Contains(allowed, "storage") {
		t.Errorf("the new Body's only host has %s", allowed)
	}
}

func TestASurvivorFollowsABodyThatWasRecoveredTwice(t *testing.T) {
	t.Parallel()
	lost := newDevice(t, "lost").found("storage")
	board := newDevice(t, "board").join(lost, "sensor")
	expect(t, 0, "", "sesame", "secret", "set", "door", "--dir", board.dir)
	heir := lost.recoverElsewhere().recoverElsewhere()
	lost.kill()
	board.kill()
	code := heir.invite()
	expect(t, 1, "--replace", "", "join", code, "--name", "board", "--offer", "sensor", "--dir", board.dir)
	board.do("join", code, "--replace")
	expect(t, 0, "door", "", "secret", "list", "--dir", board.dir)
}
