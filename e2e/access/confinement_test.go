package access

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/hearthnet/bodyline"
	. "github.com/hearthnet/bodyline/e2e/harness"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
	"github.com/hearthnet/bodyline/internal/lang/kinds/device/process/spawn"
)

// ranElsewhere begins a test whose host must be able to confine commands.
func ranElsewhere(t *testing.T) bool {
	if t.Parallel(); !spawn.CanConfine() {
		t.Skip("this system cannot confine commands")
	}
	return testkit.AsOrdinaryUser(t)
}

// offerFolder gives a Body a new folder on the device.
func offerFolder(d *Device, body string) string {
	folder := d.T.TempDir()
	d.Do("folder", "add", folder, "--body", body)
	return folder
}

func TestACommandThatCannotBeConfinedWaitsForTheOperator(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	shared := NewDevice(t, "shared").Found("storage")
	guest, body := guestThatRuns(shared, "exec", "echo")
	guest.Deploy("input \"in\" { type = int }\nexec \"say\" {\n from = in\n command = [\"echo\", \"ran\"]\n}\noutput \"out\" { from = say }\n")
	if os.Geteuid() == 0 || !spawn.CanConfine() {
		guest.AwaitRefusal("say", "allow unconfined")
	}
	shared.Do("folder", "add", filepath.Dir(shared.Dir), "--body", body)
	guest.AwaitRefusal("say", "holds the host's own files")
	guest.Send("in", "1")
	shared.Do("allow", "unconfined", "--body", body)
	Values(t, guest.Dir, "out", `"ran"`)
}

func TestALaterBodysCommandGetsOnlyWhatTheBodyIsAllowed(t *testing.T) {
	testkit.Long(t)
	if ranElsewhere(t) {
		return
	}
	shared := NewDevice(t, "shared").Found("storage")
	diary := filepath.Join(offerFolder(shared, shared.Await("a settled Body", Settled).Body), "diary")
	Must(t, os.WriteFile(diary, nil, 0o600))
	guest, body := GuestOn(t, shared, "exec")
	script := Write(t, "script", fmt.Sprintf(`printf reached; cat %q && printf ' diary'; kill -0 %d && printf ' host'; true >/dev/tcp/%s && printf ' server'; true`,
		diary, shared.Host.Cmd.Process.Pid, strings.Replace(Listen(t).Addr(), ":", "/", 1)))
	Succeed(t, "allow", "command", "--dir", shared.Dir, "--body", body, "--", "bash", script)
	guest.Deploy(fmt.Sprintf("input \"in\" { type = int }\nexec \"look\" {\n from = in\n command = [\"bash\", %q]\n}\noutput \"out\" { from = look }\n", script))
	guest.Send("in", "1")
	Values(t, guest.Dir, "out", `"reached"`)
	shared.Do("allow", "network", "any", "--body", body)
	guest.Send("in", "2")
	Values(t, guest.Dir, "out", `"reached server"`)
}

func TestALaterBodysSensorFollowsARotatedLogButReadsNoSecret(t *testing.T) {
	testkit.Long(t)
	if ranElsewhere(t) {
		return
	}
	shared := NewDevice(t, "shared").Found("storage")
	Expect(t, 0, "Stored", "the first's own", "secret", "set", "key", "--dir", shared.Dir)
	guest, body := guestThatRuns(shared, "sensor,exec", "sh")
	log := filepath.Join(offerFolder(shared, body), "app.log")
	Must(t, os.WriteFile(log, []byte("old\n"), 0o600))
	script := `grep -rh --include=key own "$1"; exec tail -F "$2"`
	guest.Deploy(fmt.Sprintf("sensor \"log\" { command = [\"sh\", \"-c\", %q, \"script\", %q, %q] }\noutput \"out\" { from = log }\n", script, shared.Dir, log))
	for _, want := range []string{"old", "new"} {
		if got := guest.Do("recv", "out", "--count", "1"); !strings.Contains(got, want) {
			t.Fatalf("the sensor gave %s, want %s", got, want)
		}
		Must(t, os.WriteFile(log+".next", []byte("new\n"), 0o600))
		Must(t, os.Rename(log+".next", log))
	}
}

func TestTheFirstBodysScriptsWorkOnASharedHost(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	shared := NewDevice(t, "shared").Found("storage,exec")
	const script = `echo made > "$1.new" && mv "$1.new" "$1" && cat "$1" || echo refused`
	shared.Deploy(fmt.Sprintf("input \"in\" { type = int }\nexec \"save\" {\n from = in\n command = [\"sh\", \"-c\", %q, \"script\", %q]\n}\noutput \"out\" { from = save }\n",
		script, filepath.Join(filepath.Dir(shared.Dir), "level")))
	first := shared.Await("a settled Body", Settled).Body
	run := func() {
		t.Helper()
		Expect(t, 0, "", "1", "send", "in", "--dir", shared.Dir, "--body", first)
		Expect(t, 0, "made", "", "recv", "out", "--count", "1", "--dir", shared.Dir, "--body", first)
	}
	run()
	shared.Do("allow", "unconfined")
	GuestOn(t, shared, "display")
	run()
}

func TestAnAllowedCommandCannotReadAnotherBodysSecret(t *testing.T) {
	testkit.Long(t)
	if ranElsewhere(t) {
		return
	}
	shared := NewDevice(t, "shared").Found("storage")
	Expect(t, 0, "Stored", "the first's own", "secret", "set", "key", "--dir", shared.Dir)
	first := shared.Await("a settled Body", Settled).Body
	guest, body := guestThatRuns(shared, "exec", "sh")
	const script = `ln -s "$1" "$2/link"; grep -rh --include=key own "$1" "$2/link/"; mv "$1/identity" "$2"; grep -rh own "$2"; echo elsewhere > "$2/new"; cat "$2/new"`
	guest.Deploy(fmt.Sprintf("input \"in\" { type = int }\nexec \"look\" {\n from = in\n command = [\"sh\", \"-c\", %q, \"script\", %q, %q]\n}\noutput \"out\" { from = look }\n",
		script, shared.Dir, offerFolder(shared, body)))
	guest.Send("in", "1")
	if found := guest.Do("recv", "out", "--count", "1"); strings.Contains(found, "first's own") {
		t.Errorf("the guest has copied the secret: %s", found)
	} else if !strings.Contains(found, "elsewhere") {
		t.Errorf("the command could not use another folder: %s", found)
	}
	Expect(t, 0, "key", "", "secret", "list", "--dir", shared.Dir, "--body", first)
}

func TestTheOperatorSaysWhoseCommandsAreConfined(t *testing.T) {
	testkit.Long(t)
	if ranElsewhere(t) {
		return
	}
	shared := NewDevice(t, "shared").Found("storage")
	guest, body := guestThatRuns(shared, "exec", "sh")
	guest.Deploy(looking(`(echo > "$1/identity/mark") && echo open || echo shut`, shared.Dir))
	toggleConfinement(shared, guest, body, func() { guest.Send("in", "1") })
}

func TestAConfinedTailOfTwoLogsRepeatsNothingWhenOneIsRotated(t *testing.T) {
	testkit.Long(t)
	if ranElsewhere(t) {
		return
	}
	shared := NewDevice(t, "shared").Found("storage")
	guest, body := guestThatRuns(shared, "sensor,exec", "tail")
	logs := offerFolder(shared, body)
	log, other := filepath.Join(logs, "app.log"), filepath.Join(logs, "other.log")
	Must(t, os.WriteFile(log, nil, 0o600))
	Must(t, os.WriteFile(other, []byte("other\n"), 0o600))
	guest.Deploy(fmt.Sprintf("sensor \"log\" { command = [\"tail\", \"-qF\", %q, %q] }\noutput \"out\" { from = log }\n", other, log))
	Values(t, guest.Dir, "out", `"other"`)
	Must(t, os.WriteFile(log+".next", []byte("new\n"), 0o600))
	Must(t, os.Rename(log+".next", log))
	if got := strings.TrimSpace(guest.Do("recv", "out", "--count", "1")); got != `"new"` {
		t.Errorf("the sensor gave %s again", got)
	}
}

func TestAChangeOfConfinementReachesARunningSensor(t *testing.T) {
	testkit.Long(t)
	if ranElsewhere(t) {
		return
	}
	shared := NewDevice(t, "shared").Found("storage")
	if said := shared.Do("deny", "unconfined"); strings.Contains(said, "any other network") {
		t.Errorf("after a denial the first Body has %s", said)
	}
	guest, body := guestThatRuns(shared, "sensor,exec", "sh")
	guest.Deploy(fmt.Sprintf("sensor \"look\" { command = [\"sh\", \"-c\", %q, \"script\", %q] }\noutput \"out\" { from = look }\n",
		`(echo > "$1/identity/mark") 2>&- && echo open || echo shut; exec sleep 600`, shared.Dir))
	Values(t, guest.Dir, "out", `"shut"`)
	toggleConfinement(shared, guest, body, func() {})
}

func TestTheFirstBodysCommandCannotReadAGuestsSecret(t *testing.T) {
	testkit.Long(t)
	if ranElsewhere(t) {
		return
	}
	shared := NewDevice(t, "shared").Found("storage,exec")
	shared.Deploy(looking(`grep -rh --include=key own "$1" | grep own || echo nothing`, shared.Dir))
	shared.Send("in", "1")
	Values(t, shared.Dir, "out", `"nothing"`)
	first := shared.Await("a settled Body", Settled).Body
	guest := NewDevice(t, "guest").Found("storage")
	join := []string{"join", guest.Invite(), "--name", "shared", "--offer", "display", "--dir", shared.Dir}
	Expect(t, 1, "deny unconfined", "", join...)
	Expect(t, 1, "deny unconfined", "", "init", "--another", "--name", "shared", "--dir", shared.Dir)
	if members := guest.Await("a settled Body", Settled).Members; len(members) != 1 {
		t.Errorf("after the refusal the guest has the members %+v", members)
	}
	shared.Do("deny", "unconfined")
	Expect(t, 0, "Stored", "the guest's own", "secret", "set", "key", "--dir", shared.Dir, "--body", Fetch[bodyline.Membership](t, join...).Body)
	Expect(t, 0, "", "2", "send", "in", "--dir", shared.Dir, "--body", first)
	Expect(t, 0, "nothing", "", "recv", "out", "--count", "1", "--dir", shared.Dir, "--body", first)
}

func TestAFirstBodysCommandsWaitForTheOperatorOnAHostThatIsSharedAlready(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	shared := NewDevice(t, "shared").Found("storage,exec")
	first := shared.Await("a settled Body", Settled).Body
	GuestOn(t, shared, "display")
	Succeed(t, "allow", "command", "--dir", shared.Dir, "--body", first, "--", "echo")
	Attempt(t, "", "deploy", Write(t, "say.hcl", "input \"in\" { type = int }\nexec \"say\" {\n from = in\n command = [\"echo\", \"ran\"]\n}\noutput \"out\" { from = say }\n"),
		"--dir", shared.Dir, "--body", first)
	Expect(t, 0, "", "1", "send", "in", "--dir", shared.Dir, "--body", first)
	Eventually(t, "a request to decide", func() bool { return strings.Contains(shared.Do("status", "--body", first), "deny unconfined") })
	shared.Do("allow", "unconfined", "--body", first)
	Expect(t, 0, "ran", "", "recv", "out", "--count", "1", "--dir", shared.Dir, "--body", first)
}

func TestAKilledHostLeavesNoTemporaryFolderOfACommand(t *testing.T) {
	testkit.Long(t)
	if ranElsewhere(t) {
		return
	}
	d := NewDevice(t, "pi").Found("storage,sensor,exec")
	Succeed(t, "allow", "command", "--dir", d.Dir, "--", "sh")
	d.Do("deny", "unconfined")
	d.Deploy(fmt.Sprintf("sensor \"look\" { command = [\"sh\", \"-c\", %q] }\noutput \"out\" { from = look }\n",
		`mkdir "$HOME/notes" && echo "$PPID $HOME" && exec sleep 600`))
	running := func() (warden int, gone func() bool) {
		var folder string
		_, err := fmt.Sscan(strings.Trim(d.Do("recv", "out", "--count", "1"), "\"\n"), &warden, &folder)
		Must(t, err)
		_, err = os.Stat(folder)
		Must(t, err)
		return warden, func() bool { _, err := os.Stat(folder); return os.IsNotExist(err) }
	}
	_, gone := running()
	d.Kill()
	Eventually(t, "the folder's removal", gone)

	// A service manager kills the warden along with the host.
	d.Run()
	warden, gone := running()
	d.Signal(syscall.SIGSTOP)
	Must(t, syscall.Kill(warden, syscall.SIGKILL))
	d.Kill()
	d.Run()
	Eventually(t, "the folder's removal at the next start", gone)
}

// guestThatRuns founds a Body that a shared host joins, and lets it run one program there.
func guestThatRuns(shared *Device, offers, program string) (guest *Device, body string) {
	guest, body = GuestOn(shared.T, shared, offers)
	Succeed(shared.T, "allow", "command", "--dir", shared.Dir, "--body", body, "--", program)
	return guest, body
}

// looking is a program that runs a script on a folder for each value of "in".
func looking(script, folder string) string {
	const source = "input \"in\" { type = int }\nexec \"look\" {\n from = in\n command = [\"sh\", \"-c\", %q, \"script\", %q]\n}\n"
	return fmt.Sprintf(source, script, folder) + `output "out" { from = look }`
}

// toggleConfinement expects a guest's output to say "open" once it is unconfined, and "shut" once it is confined again.
func toggleConfinement(shared, guest *Device, body string, prompt func()) {
	for _, c := range [][2]string{{"allow", `"open"`}, {"deny", `"shut"`}} {
		shared.Do(c[0], "unconfined", "--body", body)
		prompt()
		Values(guest.T, guest.Dir, "out", c[1])
	}
}
