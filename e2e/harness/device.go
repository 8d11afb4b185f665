package harness

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"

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
	// SmallDisk is where the test sees the disk of a Cramped device.
	SmallDisk string
	// battery is set on a laptop, whose owner chooses three holders if a join asks.
	battery bool
}

// NewDevice runs all of a device's commands through a wrapper, such as env or nsenter.
func NewDevice(t *testing.T, name string, wrapper ...string) *Device {
	// A host that has lost its address and knows no live member is not found.
	d := &Device{T: t, Name: name, Dir: filepath.Join(t.TempDir(), name), Listen: VacantAddr(t)}
	Launchers.Store(d.Dir, append(wrapper, binary))
	return d
}

// VacantAddr is an address that no other test takes until this one ends.
func VacantAddr(t *testing.T) string {
	addr, reservation, err := lab.ReserveAddr()
	Must(t, err)
	t.Cleanup(func() { _ = reservation.Close() })
	return addr
}

func DialOnly(t *testing.T, name string) *Device {
	d := NewDevice(t, name)
	d.Listen = "none"
	return d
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
	args := []string{"join", code, "--name", d.Name, "--offer", offers, "--listen", d.Listen}
	if d.battery {
		args = append(args, "--holders", "three")
	}
	d.Do(args...)
}

func (d *Device) Run(flags ...string) *Device {
	d.T.Helper()
	d.Start(flags...)
	return d
}

// Start is Run, and returns the line with which the host says that it is ready.
func (d *Device) Start(flags ...string) string {
	d.T.Helper()
	d.Host = Start(d.T, append([]string{"run", "--dir", d.Dir, "--json", "--tethered"}, flags...)...)
	return d.Host.Line()
}

func (d *Device) Deploy(source string) string {
	d.T.Helper()
	return d.Do("deploy", Write(d.T, "program.hcl", source))
}

func (d *Device) Send(input string, values ...string) {
	d.T.Helper()
	Expect(d.T, 0, "saved", strings.Join(values, "\n"), "send", input, "--dir", d.Dir)
}

func (d *Device) Traffic() bodyline.Traffic {
	d.T.Helper()
	return Fetch[bodyline.Traffic](d.T, "traffic", "--dir", d.Dir)
}

// Owned is all that those requests would change.
func (d *Device) Owned() (report string) {
	for _, args := range [][]string{{"program"}, {"set"}, {"offer"}, {"label"}, {"invite", "list"}, {"token", "list"}} {
		report += d.Do(args...)
	}
	status, traffic := d.Await("a settled Body", Settled), d.Traffic().Components
	return fmt.Sprintln(report, len(status.Members), "members;", traffic["in"].In, "values in;", traffic["out"].Unacknowledged, "unread")
}

func Redeploy(t *testing.T, dir, program string) {
	t.Helper()
	Succeed(t, "deploy", Write(t, "page.hcl", program), "--dir", dir)
}

// Values reads an output's next values, and checks that they are these.
func Values(t *testing.T, dir, output string, want ...string) {
	t.Helper()
	Expect(t, 0, strings.Join(want, "\n")+"\n", "", "recv", output, "--dir", dir, "--count", fmt.Sprint(len(want)))
}

func BackupKey(t *testing.T) (file, recipient string) {
	t.Helper()
	file = filepath.Join(t.TempDir(), "key")
	return file, strings.TrimSpace(Succeed(t, "backup", "key", file))
}
