package holders

import (
	"slices"
	"strings"
	"testing"

	"github.com/hearthnet/bodyline"
	. "github.com/hearthnet/bodyline/e2e/harness"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

// serverAndPhone returns a Body of a server, and of a phone that only dials out and is switched off.
func serverAndPhone(t *testing.T) (old, phone *Device) {
	old, phone = NewDevice(t, "old").Found("storage"), NewDevice(t, "phone")
	phone.Listen = "none"
	phone.Join(old, "display").AwaitUp("old")
	phone.Host.Stop()
	return old, phone
}

func TestAStrandedMemberThatJoinsAgainIsBack(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	for _, running := range []bool{true, false} {
		old, phone := serverAndPhone(t)
		heir := NewDevice(t, "heir").Join(old, "storage")
		heir.Do("remove", "old")
		old.Kill()
		if running {
			phone.Run()
		}
		if phone.Do("join", heir.Invite(), "--name", "phone", "--offer", "display"); !running {
			phone.Run()
		}
		phone.Await("a majority", HasMajority)
	}
}

func TestASessionWithARemovedHostDoesNotKeepASleeperFromTheNewcomer(t *testing.T) {
	t.Parallel()
	old, phone := serverAndPhone(t)
	heir := NewDevice(t, "heir").Join(old, "storage")
	heir.Do("remove", "old")
	// The old server runs on, so the phone has a session with it, and would not dial it anywhere else.
	phone.Run().Do("locate", "old", heir.Listen)
	phone.Await("a majority", HasMajority)
}

func TestASessionForAnotherBodyDoesNotKeepASleeperFromTheNewcomer(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	old, phone := serverAndPhone(t)
	moving, code := old.Await("a majority", HasMajority).Body, old.Invite()
	staying := Fetch[bodyline.Membership](t, "init", "--another", "--name", "old", "--dir", old.Dir).Body
	phone.Enrol(strings.TrimSpace(old.Do("invite", "--body", staying)), "display")
	heir := NewDevice(t, "heir")
	heir.Enrol(code, "storage")
	heir.Run().Do("remove", "old")
	phone.Run().Do("status", "--wait", "--body", staying)
	phone.Do("locate", "old", heir.Listen, "--body", moving)
	heir.AwaitUp("phone")
}

func TestARemovedMemberThatComesBackDoesNotKeepASleeperFromTheNewcomer(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	old, phone := NewDevice(t, "old").Found("storage"), NewDevice(t, "phone")
	board := NewDevice(t, "board").Join(old, "sensor", "--hold=false")
	phone.Listen = "none"
	phone.Join(old, "display").AwaitUp("old", "board")
	phone.Host.Stop()
	board.Host.Stop()
	heir := NewDevice(t, "heir").Join(old, "storage")
	heir.Do("remove", "board")
	heir.Do("remove", "old")
	old.Host.Stop()
	heir.Host.Stop()
	board.Run()
	phone.Run().Await("a session with the board", func(s bodyline.Status) bool {
		return slices.ContainsFunc(s.Members, func(m bodyline.MemberStatus) bool { return m.Name == "board" && m.Up })
	})
	heir.Run("--listen", old.Listen)
	phone.Await("a majority", HasMajority)
}
