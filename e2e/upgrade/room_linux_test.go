package upgrade

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/hearthnet/bodyline"
	"github.com/hearthnet/bodyline/api"
	. "github.com/hearthnet/bodyline/e2e/harness"
	"github.com/hearthnet/bodyline/internal/client/signed"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

func TestABinaryLeavesTheRoomThatBodiesNeed(t *testing.T) {
	testkit.Long(t)
	d, unharmed := WithTenant(t, 300)
	maker := NewSigner(t)
	d.Do("upgrade", "trust", maker.Key)
	Expect(t, 1, "exit status 3", "", "upgrade", maker.Release("v1.1.0", "exit 3"), "--dir", d.Dir)
	if left, _ := filepath.Glob(filepath.Join(d.SmallDisk, "*", "binaries", "*")); len(left) != 1 {
		t.Errorf("a failed trial leaves %v, and should leave only its state", left)
	}
	d.LeaveFree(85 << 20)
	large := maker.Release("v1.2.0", "exec BODYLINE\n#"+strings.Repeat("x", 60<<20))
	Expect(t, 1, "too little room", "", "upgrade", large, "--soak", "0s", "--dir", d.Dir)
	d.Hoard(1)
	unharmed()
}

func TestAnUntriedBinaryMakesRoomForTheNext(t *testing.T) {
	testkit.Long(t)
	d, _ := WithTenant(t, 300)
	maker := NewSigner(t)
	d.Do("upgrade", "trust", maker.Key)
	path := maker.Release("v1.0.9", "exec BODYLINE\n#"+strings.Repeat("x", 60<<20))
	b, err := signed.Read(path)
	Must(t, err)
	Must(t, ask(fromOutside(d)).Deliver(t.Context(), b, strings.NewReader(Read(t, path)), Patience))
	d.LeaveFree(100 << 20)
	d.Do("upgrade", maker.Release("v1.1.0", "exec BODYLINE"), "--soak", "0s")
}

// fromOutside is a device with a small disk, as the test itself can reach it.
func fromOutside(d *Device) *Device {
	return &Device{T: d.T, Name: d.Name, Dir: filepath.Join(d.SmallDisk, filepath.Base(d.Dir))}
}

func try(d *Device, binary string) {
	t, c := d.T, ask(d)
	b, err := signed.Read(binary)
	Must(t, err)
	Must(t, c.Deliver(t.Context(), b, strings.NewReader(Read(t, binary)), Patience))
	Eventually(t, "a trial", func() bool { return c.Try(t.Context(), api.Trial{Release: b.Release, Patience: Patience}) == nil })
	awaitBinary(d, b.Release, api.OnTrial)
}

// onTrial leaves a host with a small disk on trial of a binary.
func onTrial(t *testing.T) (d, outside *Device, binary string) {
	d, _ = WithTenant(t, 300)
	outside = fromOutside(d)
	maker := NewSigner(t)
	d.Do("upgrade", "trust", maker.Key)
	binary = maker.Release("v1.1.0", "exec BODYLINE")
	try(outside, binary)
	return d, outside, binary
}

func TestATrialThatEndsOnAFullDiskStaysEnded(t *testing.T) {
	d, outside, _ := onTrial(t)
	d.Host.Stop()
	d.LeaveFree(0)
	d.Run().Host.Stop()
	Must(t, os.Remove(filepath.Join(d.SmallDisk, "photos")))
	d.Run()
	if found, err := ask(outside).Installation(t.Context()); err != nil || found.Release == "v1.1.0" {
		t.Errorf("after going back, the host is at %+v, %v", found, err)
	}
}

func TestATrialThatCannotBeEndedKeepsItsBinary(t *testing.T) {
	testkit.Long(t)
	d, outside, binary := onTrial(t)
	files, _ := filepath.Glob(filepath.Join(outside.Dir, "binaries", "bodyline-*"))
	running, err := os.Open(files[0]) // Deleting a real binary frees nothing while it runs.
	Must(t, err)
	defer running.Close()
	d.LeaveFree(0)
	Expect(t, 1, "no space", "", "upgrade", "--back", "--pause", "--dir", d.Dir)
	Must(t, os.Remove(filepath.Join(d.SmallDisk, "photos")))
	d.Await("a working disk", func(s bodyline.Status) bool { return s.Settled && len(s.Troubles) == 0 })
	d.Do("upgrade", binary, "--soak", "0s")
	d.Host.Stop()
	d.Run()
	awaitBinary(outside, "v1.1.0", api.Steady)
}

func TestGoingBackSparesAKeptBinaryThatWasSignedAgain(t *testing.T) {
	testkit.Long(t)
	d, outside, binary := onTrial(t)
	d.Do("upgrade", binary, "--soak", "0s")
	d.Host.Stop()
	d.Run()
	maker := NewSigner(t)
	d.Do("upgrade", "trust", maker.Key)
	Succeed(t, "upgrade", "sign", maker.File, binary, "--release", "v1.2.0", "--platform", signed.Platform)
	try(outside, binary)
	d.Do("upgrade", "--back")
	awaitBinary(outside, "v1.1.0", api.Steady)
}
