package disk

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/hearthnet/bodyline"
	. "github.com/hearthnet/bodyline/e2e/harness"
	"github.com/hearthnet/bodyline/internal/lab/known"
)

// oldFolderAfterAMove copies b's folder while c is away, vouches for the copy and saves more with it. It then leaves c with b's old folder.
func oldFolderAfterAMove(t *testing.T, sameMachine, loggedOut bool) {
	a, b, c := SumsOnThree(t)
	c.Host.Stop()
	b.Host.Stop()
	moved := LabDevice(t, "b", 0).OnBoard("")
	if sameMachine {
		moved.Conditions["marker_dir"] = b.Conditions["marker_dir"]
	}
	otherUser := filepath.Join(filepath.Dir(b.Conditions["marker_dir"].(string)), "bodyline-1000")
	if loggedOut {
		firstUser := filepath.Join(filepath.Dir(otherUser), "bodyline-999") // as every user's folder of markers is named
		Must(t, os.Rename(b.Conditions["marker_dir"].(string), firstUser))
		b.Impose("marker_dir", firstUser)
		moved.Conditions["marker_dir"] = otherUser
	}
	Must(t, os.RemoveAll(moved.Dir))
	Must(t, os.CopyFS(moved.Dir, os.DirFS(b.Dir)))
	moved.Impose("marker_dir", moved.Conditions["marker_dir"])
	moved.Run().Await("doubt", func(s bodyline.Status) bool { return s.Vouchable })
	moved.Do("vouch")
	a.Await("a majority", HasMajority)
	SendNumbers(t, a.Dir, 4, 6)
	a.Kill()
	moved.Host.Stop()
	Must(t, os.RemoveAll(otherUser)) // as logind does at that user's logout

	c.Run()
	if b.Run().Await("a verdict", func(s bodyline.Status) bool { return s.Majority || s.Disk != "" }).Majority {
		t.Fatal("the old folder has made a majority")
	}
	a.Run().Await("a majority", HasMajority)
	ReceiveSums(t, a.Dir, 1, 6)
}

// journal/bugs/old-folder-forks-body.md
func TestAFolderDoesNotCountOnceItsCopyWasVouchedFor(t *testing.T) {
	t.Parallel()
	oldFolderAfterAMove(t, true, false)
}

func TestAFolderDoesNotCountOnceItsCopyWasVouchedForOnAnotherMachine(t *testing.T) {
	if t.Parallel(); known.Bug(t, "the old folder has made a majority") {
		return
	}
	oldFolderAfterAMove(t, false, false)
}

func TestAFolderDoesNotCountOnceItsCopyWasVouchedForByAUserWhoLoggedOut(t *testing.T) {
	t.Parallel()
	oldFolderAfterAMove(t, true, true)
}
