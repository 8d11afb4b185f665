package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/hearthnet/bodyline"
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

func TestAnUntriedBinaryMakesRoomForTheNext(t *testing.T) {
	d, _ := withTenant(t, 300)
	maker := newSigner(t)
	d.do("upgrade", "trust", maker.key)
	path := maker.release("v1.0.9", "exec BODYLINE\n#"+strings.Repeat("x", 60<<20))
	b, err := signed.Read(path)
	must(t, err)
	must(t, d.fromOutside().ask().Deliver(t.Context(), b, strings.NewReader(read(t, path)), patience))
	d.leaveFree(100 << 20)
	d.do("upgrade", maker.release("v1.1.0", "exec BODYLINE"), "--soak", "0s")
}

// fromOutside is a device with a small disk, as the test itself can reach it.
func (d *device) fromOutside() *device {
	return &device{t: d.t, name: d.name, dir: filepath.Join(d.smallDisk, filepath.Base(d.dir))}
}

func (d *device) try(binary string) {
	t, c := d.t, d.ask()
	b, err := signed.Read(binary)
	must(t, err)
	must(t, c.Deliver(t.Context(), b, strings.NewReader(read(t, binary)), patience))
	eventually(t, "a trial", func() bool { return c.Try(t.Context(), protocol.Trial{Release: b.Release, Patience: patience}) == nil })
	d.awaitBinary(b.Release, protocol.OnTrial)
}

// onTrial leaves a host with a small disk on trial of a binary.
func onTrial(t *testing.T) (d, outside *device, binary string) {
	d, _ = withTenant(t, 300)
	outside = d.fromOutside()
	maker := newSigner(t)
	d.do("upgrade", "trust", maker.key)
	binary = maker.release("v1.1.0", "exec BODYLINE")
	outside.try(binary)
	return d, outside, binary
}

func TestATrialThatEndsOnAFullDiskStaysEnded(t *testing.T) {
	d, outside, _ := onTrial(t)
	d.host.stop()
	d.leaveFree(0)
	d.run().host.stop()
	must(t, os.Remove(filepath.Join(d.smallDisk, "photos")))
	d.run()
	if found, err := outside.ask().Installation(t.Context()); err != nil || found.Release == "v1.1.0" {
		t.Errorf("after going back, the host is at %+v, %v", found, err)
	}
}

func TestATrialThatCannotBeEndedKeepsItsBinary(t *testing.T) {
	d, outside, binary := onTrial(t)
	files, _ := filepath.Glob(filepath.Join(outside.dir, "binaries", "bodyline-*"))
	running, err := os.Open(files[0]) // Deleting a real binary frees nothing while it runs.
	must(t, err)
	defer running.Close()
	d.leaveFree(0)
	expect(t, 1, "no space", "", "upgrade", "--back", "--pause", "--dir", d.dir)
	must(t, os.Remove(filepath.Join(d.smallDisk, "photos")))
	d.await("a working disk", func(s bodyline.Status) bool { return s.Settled && len(s.Troubles) == 0 })
	d.do("upgrade", binary, "--soak", "0s")
	d.host.stop()
	d.run()
	outside.awaitBinary("v1.1.0", protocol.Steady)
}

func TestGoingBackSparesAKeptBinaryThatWasSignedAgain(t *testing.T) {
	d, outside, binary := onTrial(t)
	d.do("upgrade", binary, "--soak", "0s")
	d.host.stop()
	d.run()
	maker := newSigner(t)
	d.do("upgrade", "trust", maker.key)
	succeed(t, "upgrade", "sign", maker.file, binary, "--release", "v1.2.0", "--platform", signed.Platform)
	outside.try(binary)
	d.do("upgrade", "--back")
	outside.awaitBinary("v1.1.0", protocol.Steady)
}
