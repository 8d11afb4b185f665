package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/hearthnet/bodyline/internal/client/protocol"
	"github.com/hearthnet/bodyline/internal/client/signed"
)

func TestABinaryLeavesTheRoomThatBodiesNeed(t *testing.T) {
	d, unharmed := withTenant(t, 300)
	maker := newSigner(t)
	d.do("upgrade", "trust", maker.key)
	expect(t, 1, "exit status 3", "", "upgrade", maker.release("v1.1.0", "exit 3"), "--dir", d.dir)
	if left, _ := filepath.Glob(filepath.Join(d.smallDisk, "*", "binaries", "*")); len(left) != 1 {
		t.Errorf("a failed trial leaves %v, and should leave only its state", left)
	}
	d.leaveFree(85 << 20)
	large := maker.release("v1.2.0", "exec BODYLINE\n#"+strings.Repeat("x", 60<<20))
	expect(t, 1, "too little room", "", "upgrade", large, "--soak", "0s", "--dir", d.dir)
	d.hoard(1)
	unharmed()
}

func TestATrialThatEndsOnAFullDiskStaysEnded(t *testing.T) {
	d, _ := withTenant(t, 300)
	outside := &device{t: t, name: d.name, dir: filepath.Join(d.smallDisk, filepath.Base(d.dir))}
	maker, c := newSigner(t), outside.ask()
	d.do("upgrade", "trust", maker.key)
	path := maker.release("v1.1.0", "exec BODYLINE")
	b, err := signed.Read(path)
	must(t, err)
	must(t, c.Deliver(t.Context(), b, strings.NewReader(read(t, path)), patience))
	eventually(t, "a trial", func() bool { return c.Try(t.Context(), protocol.Trial{Release: b.Release, Patience: patience}) == nil })
	outside.awaitBinary(b.Release, protocol.OnTrial)
	d.host.stop()
	d.leaveFree(0)
	d.run().host.stop()
	must(t, os.Remove(filepath.Join(d.smallDisk, "photos")))
	d.run()
	if found, err := outside.ask().Installation(t.Context()); err != nil || found.Release == b.Release {
		t.Errorf("after going back, the host is at %+v, %v", found, err)
	}
}
