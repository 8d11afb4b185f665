package harness

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/hearthnet/bodyline"
	"github.com/hearthnet/bodyline/internal/lab"
)

// Device is one host of a household that a test puts together by hand, as an owner would.
type Device struct {
	T         *testing.T
	Name, Dir string
	Listen    string
	Host      *Process
	// Conditions is nil unless the host runs under lab conditions.
	Conditions map[string]any
	// SmallDisk is where the test sees the disk of a cramped device.
	SmallDisk string
}

// NewDevice runs all of a device's commands through a wrapper, such as env or nsenter.
func NewDevice(t *testing.T, name string, wrapper ...string) *Device {
	// A host that has lost its address and knows no live member is not found.
	d := &Device{T: t, Name: name, Dir: filepath.Join(t.TempDir(), name), Listen: VacantAddr(t)}
	Launchers.Store(d.Dir, append(wrapper, os.Args[0]))
	return d
}

// VacantAddr is an address that no other test takes until this one ends.
func VacantAddr(t *testing.T) string {
	addr, reservation, err := lab.ReserveAddr()
	Must(t, err)
	t.Cleanup(func() { _ = reservation.Close() })
	return addr
}

// LabDevice is a device whose clock and disk the test controls. Its clock starts at offset.
func LabDevice(t *testing.T, name string, offset time.Duration) *Device {
	path := filepath.Join(t.TempDir(), "conditions.json")
	d := NewDevice(t, name, "env", "BODYLINE_CONDITIONS="+path)
	Must(t, os.Symlink(lab.ConditionsFile(d.Dir), path))
	d.Conditions = map[string]any{}
	d.Impose("clock_offset", offset.String())
	return d
}

func (d *Device) Impose(condition string, value any) {
	d.Conditions[condition] = value
	Must(d.T, lab.WriteConditions(d.Dir, d.Conditions))
	if d.Host != nil && !d.Host.HasEnded() {
		Must(d.T, d.Host.Cmd.Process.Signal(syscall.SIGUSR1))
	}
}

func (d *Device) Do(args ...string) string {
	d.T.Helper()
	return Succeed(d.T, append(args, "--dir", d.Dir)...)
}

func (d *Device) Found(offers string, flags ...string) *Device {
	d.T.Helper()
	d.Do("init", "--name", d.Name, "--offer", offers, "--listen", d.Listen)
	return d.Run(flags...)
}

func (d *Device) Join(inviter *Device, offers string, flags ...string) *Device {
	d.T.Helper()
	d.Enrol(inviter.Invite(), offers)
	return d.Run(flags...)
}

func (d *Device) Invite() string { return strings.TrimSpace(d.Do("invite")) }

// Enrol joins a Body without running the host.
func (d *Device) Enrol(code, offers string) {
	d.T.Helper()
	d.Do("join", code, "--name", d.Name, "--offer", offers, "--listen", d.Listen)
}

func (d *Device) Run(flags ...string) *Device {
	d.T.Helper()
	d.Host = Start(d.T, append([]string{"run", "--dir", d.Dir, "--json", "--tethered"}, flags...)...)
	d.Host.Line()
	return d
}

func (d *Device) Kill() {
	Must(d.T, d.Host.Cmd.Process.Kill())
	d.Host.Wait()
}

func (d *Device) Deploy(source string) string {
	d.T.Helper()
	return d.Do("deploy", Write(d.T, "program.hcl", source))
}

func (d *Device) Send(input string, values ...string) {
	d.T.Helper()
	Expect(d.T, 0, "saved", strings.Join(values, "\n"), "send", input, "--dir", d.Dir)
}

func (d *Device) Await(what string, wanted func(bodyline.Status) bool) bodyline.Status {
	d.T.Helper()
	return Await(d.T, d.Dir, what, wanted)
}

// AwaitUp waits until the Body has settled, and this device is in touch with these members.
func (d *Device) AwaitUp(names ...string) bodyline.Status {
	d.T.Helper()
	return d.Await(strings.Join(names, ", ")+" up", func(s bodyline.Status) bool {
		return s.Settled && !slices.ContainsFunc(names, func(name string) bool {
			return !slices.ContainsFunc(s.Members, func(m bodyline.MemberStatus) bool { return m.Name == name && m.Up })
		})
	})
}

func (d *Device) Traffic() bodyline.Traffic {
	d.T.Helper()
	return Fetch[bodyline.Traffic](d.T, "traffic", "--dir", d.Dir)
}
