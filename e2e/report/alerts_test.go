package report

import (
	"bytes"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/hearthnet/bodyline"
	. "github.com/hearthnet/bodyline/e2e/harness"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

// topic is one of a real ntfy server.
type topic struct {
	t   *testing.T
	url string
}

func startNtfy(t *testing.T) topic {
	path, err := exec.LookPath("ntfy")
	if err != nil {
		t.Skip("ntfy is not installed; conda-forge has it")
	}
	addr := VacantAddr(t)
	server := exec.CommandContext(t.Context(), path, "serve", "--listen-http", addr, "--visitor-request-limit-exempt-hosts", "127.0.0.1", "--config", Write(t, "server.yml", "{}"))
	Must(t, server.Start())
	t.Cleanup(func() { _ = server.Wait() })
	phone := topic{t, "http://" + addr + "/house-zq7w3"}
	phone.await()
	return phone
}

func (p topic) notices() (texts []string, err error) {
	response, err := http.Get(p.url + "/json?poll=1")
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	lines, err := io.ReadAll(response.Body)
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("ntfy says %s", lines)
	}
	for _, notice := range Decode[struct{ Message string }](p.t, string(lines)) {
		texts = append(texts, notice.Message)
	}
	return texts, err
}

// await requires that these are all the notices so far.
func (p topic) await(want ...string) {
	p.t.Helper()
	for deadline := time.Now().Add(Patience + 30*time.Second); ; time.Sleep(200 * time.Millisecond) {
		got, err := p.notices()
		if err == nil && slices.Equal(got, want) {
			return
		} else if len(got) >= max(len(want), 1) || time.Now().After(deadline) {
			p.t.Fatalf("the phone has %q (%v), not %q", got, err, want)
		}
	}
}

const alerts = `
input "numbers" { type = int }
map "inverse" {
  from = numbers
  to   = 100 / value
}
filter "grave" {
  from = [troubles, errors]
  when = !value.sleeper
}
notify "phone" {
  from         = grave
  url_secret   = "ntfy-url"
  message      = value.kind == "failed" ? "${value.subject} failed" : value.text
  outage       = "The house has stopped."
  outage_after = "3s"
}
`

const stopped = "The house has stopped."

// alerting has three holders, all with the secret, and perhaps further members.
func alerting(t *testing.T, others ...*Device) (phone topic, holders []*Device) {
	phone = startNtfy(t)
	server := Mains(t, "server").Found("storage")
	holders = []*Device{server, Mains(t, "pi").Join(server, "storage"), Mains(t, "board").Join(server, "storage")}
	for _, d := range others {
		d.Join(server, "display")
	}
	server.HeldBy("server", "pi", "board")
	Expect(t, 0, "", phone.url, "secret", "set", "ntfy-url", "--all", "--dir", server.Dir)
	server.Deploy(alerts)
	return phone, holders
}

func TestThePhoneHearsOnceOfAFailureADeadLeaderAndALostMajority(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	phone, holders := alerting(t)
	holders[0].Send("numbers", "0", "5")
	phone.await("inverse failed")
	if failures := holders[0].Do("recv", "errors", "--count", "1"); !strings.Contains(failures, "inverse") {
		t.Errorf("recv errors gives %s", failures)
	}
	Expect(t, 1, "no input", `{"kind":"away","subject":"pi","text":"","cause":"","over":false,"sleeper":false}`, "send", "troubles", "--dir", holders[0].Dir)

	// An election on a busy machine must not pass for an outage.
	patient := strings.Replace(alerts, `"3s"`, `"10s"`, 1)
	holders[0].Deploy(patient)
	leader := holders[0].Await("peace", Settled).Leader
	at := slices.IndexFunc(holders, func(d *Device) bool { return d.Name == leader })
	holders[at].Kill()
	holders = slices.Delete(holders, at, at+1)
	holders[0].Await("a new leader", LedBy(holders[0].Name, holders[1].Name))
	holders[0].Deploy(patient + `output "more" { from = inverse }`)
	phone.await("inverse failed", leader+" is not answering")

	holders[0].Kill()
	phone.await("inverse failed", leader+" is not answering", stopped)
}

func TestAnOutageHasOneNoticeThroughRestartsAndNoneFromALaptop(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	laptop := Portable(t, "laptop")
	phone, holders := alerting(t, laptop)
	laptop.Await("its mark", func(s bodyline.Status) bool { return s.Settled && s.Members[3].Sleeper && len(s.Placement) > 0 })
	holders[0].Send("numbers", "5") // Its disk then surely knows that the deploy is saved.
	KillTogether(holders...)
	time.Sleep(5 * time.Second)
	phone.await()

	laptop.Kill()
	holders[0].Reboot()
	phone.await(stopped)
	Eventually(t, "the host remembers its notice", func() bool {
		found, _ := filepath.Glob(filepath.Join(holders[0].Dir, "identity", "*", "*", "outage.json"))
		return len(found) > 0
	})
	holders[0].Host.Stop()
	holders[0].Run()
	time.Sleep(5 * time.Second)
	phone.await(stopped)
}

func TestStatusSaysWhatStopsAndASecretForAllMendsIt(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	phone := startNtfy(t)
	server, pi, board := FragileHome(t, phone.url)
	for _, saying := range []string{"1 more holder with its data, but not with all its work", `alarm (server, board: secret "ntfy-url"`, "panel (no other member in reach offers display)"} {
		if text := board.Do("status"); !strings.Contains(text, saying) {
			t.Errorf("status does not say %q:\n%s", saying, text)
		}
	}
	user := Fetch[bodyline.Token](t, "token", "issue", "tablet", "--role", "use", "--dir", server.Dir)
	Expect(t, 1, "role is use", phone.url, server.As(user, "secret", "set", "ntfy-url", "--all")...)
	Expect(t, 1, `no member named "pie"`, phone.url, "secret", "set", "ntfy-url", "--on", "pie", "--dir", server.Dir)

	pi.Do("deny", "unconfined")
	Expect(t, 1, "pi did not get other", "x", "secret", "set", "other", "--on", "pi,server", "--dir", server.Dir)
	if here, there := server.Do("secret", "list"), pi.Do("secret", "list"); here != "other\n" || there != "ntfy-url\n" {
		t.Errorf("server has %q, and the host whose operator decides has %q", here, there)
	}

	board.Host.Stop()
	Expect(t, 1, "board did not get ntfy-url", phone.url, "secret", "set", "ntfy-url", "--all", "--dir", pi.Dir)
	server.AwaitStops("server: majority MQTT panel pi: majority")
	board.Run().AwaitStops("server: MQTT panel")
	pi.Kill()
	server.Send("smoke", "true")
	phone.await("true")

	backup := filepath.Join(t.TempDir(), "backup")
	server.Do("backup", backup)
	for _, root := range []string{backup, filepath.Join(server.Dir, "data"), board.Dir} {
		Must(t, filepath.WalkDir(root, func(path string, _ fs.DirEntry, _ error) error {
			if content, _ := os.ReadFile(path); bytes.Contains(content, []byte("house-zq7w3")) {
				t.Errorf("%s has the secret", path)
			}
			return nil
		}))
	}
}

const flooding = `
input "texts" { type = string }
map "parse" {
  from = texts
  to   = int(value)
}
map "deaf" {
  from = errors
  to   = int(value.text)
}
filter "grave" {
  from = troubles
  when = value.subject == "parse"
}
output "failures" { from = errors }
output "alert" { from = grave }
`

func TestAFullErrorStreamIsToldOfAndADeployRepeatsNoFailure(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	d := Mains(t, "server").Found("storage")
	d.Deploy(flooding)
	d.Send("texts", `"one"`)
	if heard := d.Do("recv", "failures", "--count", "1"); !strings.Contains(heard, `"subject":"parse"`) {
		t.Errorf("the program heard %s", heard)
	}
	d.Deploy(flooding + `output "later" { from = errors }`)
	d.Host.Stop()
	d.Run().Send("texts", `"two"`)
	for _, output := range []string{"failures", "later"} {
		if heard := d.Do("recv", output, "--count", "1"); !strings.Contains(heard, "two") {
			t.Errorf("%s has %s", output, heard)
		}
	}

	d.Do("set", "limit", "4MiB")
	d.Send("texts", slices.Repeat([]string{`"` + strings.Repeat("x", 100<<10) + `"`}, 8)...)
	d.Await("a pause", func(s bodyline.Status) bool { return s.Paused["parse"] != "" })
	if heard := d.Do("recv", "alert", "--count", "1", "--timeout", "2m"); !strings.Contains(heard, "filled the error stream") {
		t.Errorf("the alert says %s", heard)
	}
	if flows := d.Traffic().Components; flows["errors"].Out != flows["parse"].Failed || flows["deaf"].Failed == 0 {
		t.Errorf("parse failed %d times and the alert %d times, and the program heard of %d", flows["parse"].Failed, flows["deaf"].Failed, flows["errors"].Out)
	}
}
