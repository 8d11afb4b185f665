package main

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/hearthnet/bodyline"
	"github.com/hearthnet/bodyline/internal/lab/known"
)

// oldFolderAfterAMove copies b's folder while c is away, vouches for the copy and saves more with it. It then leaves c with b's old folder.
func oldFolderAfterAMove(t *testing.T, sameMachine, loggedOut bool) {
	a, b, c := sumsOnThree(t)
	c.host.stop()
	b.host.stop()
	moved := labDevice(t, "b", 0).onBoard("")
	if sameMachine {
		moved.conditions["marker_dir"] = b.conditions["marker_dir"]
	}
	otherUser := filepath.Join(filepath.Dir(b.conditions["marker_dir"].(string)), "bodyline-1000")
	if loggedOut {
		firstUser := filepath.Join(filepath.Dir(otherUser), "bodyline-999") // as every user's folder of markers is named
		must(t, os.Rename(b.conditions["marker_dir"].(string), firstUser))
		b.impose("marker_dir", firstUser)
		moved.conditions["marker_dir"] = otherUser
	}
	must(t, os.RemoveAll(moved.dir))
	must(t, os.CopyFS(moved.dir, os.DirFS(b.dir)))
	moved.impose("marker_dir", moved.conditions["marker_dir"])
	moved.run().await("doubt", func(s bodyline.Status) bool { return s.Vouchable })
	moved.do("vouch")
	a.await("a majority", hasMajority)
	sendNumbers(t, a.dir, 4, 6)
	a.kill()
	moved.host.stop()
	must(t, os.RemoveAll(otherUser)) // as logind does at that user's logout

	c.run()
	if b.run().await("a verdict", func(s bodyline.Status) bool { return s.Majority || s.Disk != "" }).Majority {
		t.Fatal("the old folder has made a majority")
	}
	a.run().await("a majority", hasMajority)
	receiveSums(t, a.dir, 1, 6)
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
