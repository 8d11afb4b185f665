package upgrade

import (
	"flag"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/hearthnet/bodyline"
	. "github.com/hearthnet/bodyline/e2e/harness"
)

// porchArchive has the folders of a holder and a laptop, and a backup, as 3b4e5495 wrote them in format 5 and 78350ae1 in format 6.
// Values wait for the laptop, at a twin, in an effect and for timers, with each form of age that that release had. Neither is ever rewritten.
func porchArchive(format int) string { return fmt.Sprintf("../testdata/formats/porch/%d.zip", format) }

var porchRelease = flag.String("porch", "", "add an archive to testdata/formats/porch with this released binary")

// porchProgram takes the addresses of a slow server and of a lamp.
const porchProgram = `input "front" { type = int }; input "back" { type = int }; input "ask" { type = int }
	variable "armed" { start = false }; variable "linger" {; type = duration; start = "400000h"; }
	map "far" {; from = front; to = value; needs = ["display"]; }
	merge "doors" { from = [far, back] }; output "chime" { from = doors }
	gate "breach" {; from = doors; by = armed; }; output "alarm" { from = breach }
	history "kept" {; from = [far, back]; keep = "400000h"; }
	request "lookup" {; from = ask; url = %q; payload = int; emit = value; }
	delay "later" {; from = [far, lookup]; for = linger; }; output "delayed" { from = later }
	debounce "calm" {; from = [far, lookup]; key = value; for = linger; }; output "calmed" { from = calm }
	http "lamp" {; from = back; url = %q; url_path = ["dim", "${value}"]; }`

const nobodyListens = "http://127.0.0.1:9"

func deployPorch(d *Device, slow, lamp string) {
	d.Deploy(strings.ReplaceAll(fmt.Sprintf(porchProgram, slow, lamp), ";", "\n"))
}

func porchDevices(t *testing.T, root string) (pi, laptop *Device) {
	device := func(name string) *Device {
		return &Device{T: t, Name: name, Dir: filepath.Join(root, name), Listen: VacantAddr(t)}
	}
	return device("pi"), device("laptop")
}

// Run it as: go test ./e2e/upgrade -run TestWritePorch -porch BINARY
func TestWritePorch(t *testing.T) {
	if *porchRelease == "" {
		t.Skip("only with -porch")
	}
	slow := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		time.Sleep(1500 * time.Millisecond)
		_, _ = io.WriteString(w, "5")
	}))
	defer slow.Close()
	root := t.TempDir()
	pi, laptop := porchDevices(t, root)
	for i, d := range []*Device{pi, laptop} {
		Launchers.Store(d.Dir, []string{*porchRelease})
		d.Listen = fmt.Sprintf("127.0.5.%d:27005", i+1) // The copies dial these first, and must meet no other test there.
	}
	laptop.Join(pi.Found("storage", "--mdns=false"), "display", "--mdns=false")
	deployPorch(pi, slow.URL, nobodyListens)
	leave := func() {
		laptop.Host.Stop()
		pi.Await("a component without a host", func(s bodyline.Status) bool { return len(s.Refused) > 0 })
	}
	taken := func(count uint64) {
		Eventually(t, "values in both waits", func() bool {
			traffic := pi.Traffic().Components
			return traffic["later"].In >= count && traffic["calm"].In >= count
		})
	}

	leave()
	pi.Send("front", "1")
	pi.Kill()
	pi.Run("--mdns=false") // which is an outage, so that the waits of 1 have a birth from before it
	laptop.Run("--mdns=false")
	taken(1)
	pi.Send("ask", "0")
	taken(2)

	leave()
	sent := time.Now()
	pi.Send("front", "7")
	Must(t, os.WriteFile(filepath.Join(root, "sent"), []byte(sent.Format(time.RFC3339Nano)), 0o600))
	time.Sleep(2 * time.Second)
	pi.Send("armed", "true")
	pi.Send("back", "8")
	Eventually(t, "a value past the stuck one", func() bool { return pi.Traffic().Components["chime"].In == 2 })
	pi.Do("backup", filepath.Join(root, "backup"))
	archive := porchArchive(int(Decode[bodyline.Status](t, pi.Do("status", "--json"))[0].Version))
	if _, err := os.Stat(archive); err == nil {
		t.Fatal(archive, "is never rewritten")
	}
	pi.Kill()
	zipFolder(t, root, archive)
}

// checkPorch follows the return of a host with a display.
func checkPorch(t *testing.T, root string, d *Device) {
	Values(t, d.Dir, "chime", "1", "8", "7")
	d.Send("back", "9")
	Values(t, d.Dir, "alarm", "8", "9")
	d.Send("linger", `"0s"`)
	Values(t, d.Dir, "delayed", "1", "5", "7")
	Values(t, d.Dir, "calmed", "1", "5", "7")

	sent, err := time.Parse(time.RFC3339Nano, Read(t, filepath.Join(root, "sent")))
	Must(t, err)
	points := Decode[bodyline.Point](t, d.Do("query", "kept", "--json"))
	dated := slices.ContainsFunc(points, func(p bodyline.Point) bool { return string(p.Value) == "7" && p.Time.Sub(sent).Abs() < time.Second/2 })
	if setBack := time.Now().Before(sent); len(points) != 4 || !dated && !setBack { // A calendar that is behind the archive's moves what waits.
		t.Errorf("7 was sent at %v, and the history has %+v", sent, points)
	}
}

func TestValuesTwinsAndTimersOfFormat5OpenWhole(t *testing.T) { t.Parallel(); openPorch(t, 5) }
func TestValuesTwinsAndTimersOfFormat6OpenWhole(t *testing.T) { t.Parallel(); openPorch(t, 6) }

func openPorch(t *testing.T, format int) {
	root := Unpack(t, porchArchive(format))
	pi, laptop := porchDevices(t, root)
	vouchForCopy(pi)
	laptop.Run("--listen", laptop.Listen, "--mdns=false")
	introduce(pi, laptop)
	checkPorch(t, root, pi)

	asked := make(chan string, 2)
	lamp := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { asked <- r.URL.Path }))
	defer lamp.Close()
	deployPorch(pi, nobodyListens, lamp.URL)
	Eventually(t, "both actions at the lamp's new address", func() bool { return len(asked) == 2 })
	if first, second := <-asked, <-asked; first != "/dim/8" || second != "/dim/9" {
		t.Errorf("the lamp got %s and %s", first, second)
	}
}

func TestValuesTwinsAndTimersOfFormat5AreRecoveredFromABackup(t *testing.T) {
	t.Parallel()
	recoverPorch(t, 5)
}

func TestValuesTwinsAndTimersOfFormat6AreRecoveredFromABackup(t *testing.T) {
	t.Parallel()
	recoverPorch(t, 6)
}

func recoverPorch(t *testing.T, format int) {
	root, heir := Unpack(t, porchArchive(format)), NewDevice(t, "heir")
	heir.Do("recover", filepath.Join(root, "backup"), "--listen", heir.Listen)
	heir.Run("--mdns=false")
	NewDevice(t, "laptop").Join(heir, "display", "--mdns=false")
	heir.Await("the release", func(bodyline.Status) bool { return Attempt(t, "", "release", "--yes", "--dir", heir.Dir).Status == 0 })
	checkPorch(t, root, heir)
}
