package main

import (
	"io"
	"strings"
	"testing"
	"time"

	"github.com/hearthnet/bodyline"
)

func TestAFloodIntoAnEmptyBodyLeavesNoHolderToCopyTheState(t *testing.T) {
	t.Parallel()
	a := newDevice(t, "a").found("storage")
	newDevice(t, "b").join(a, "storage")
	slow := labDevice(t, "slow", 0)
	slow.impose("sync_delay", "60ms")
	slow.join(a, "storage")
	a.heldBy("a", "b", "slow")
	a.deploy(relayProgram)
	for range 10 {
		a.send("in", `"a start"`)
		time.Sleep(50 * time.Millisecond)
	}
	sender := start(t, "send", "in", "--dir", a.dir)
	go func() {
		_, _ = io.WriteString(sender.stdin, strings.Repeat(noise(20_000), 5000)) // the sender's status tells
		_ = sender.stdin.Close()
	}()
	for !sender.hasEnded() {
		if fetch[bodyline.Status](t, "status", "--dir", slow.dir).Copy != nil {
			t.Fatal("the slow holder copies the state")
		}
		time.Sleep(100 * time.Millisecond)
	}
	if sender.wait() != 0 {
		t.Error("not all was saved")
	}
}
