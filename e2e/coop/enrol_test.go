package coop

import (
	"context"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/hearthnet/bodyline"
	"github.com/hearthnet/bodyline/api"
	"github.com/hearthnet/bodyline/client"
	. "github.com/hearthnet/bodyline/e2e/harness"
	"github.com/hearthnet/bodyline/internal/client/coop"
	"github.com/hearthnet/bodyline/internal/host/hostdir"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

const everything = "storage,sensor,display"

// scheduleBackups gives the Body a backup key, and returns its file.
func scheduleBackups(holder *Device) (key string) {
	key, recipient := BackupKey(holder.T)
	folder := holder.T.TempDir()
	holder.Do("folder", "add", folder)
	holder.Do("backup", "schedule", folder, "--recipient", recipient)
	return key
}

func sealedCopy(coop *Device) (file string, bytes int64) {
	file = filepath.Join(coop.T.TempDir(), "sealed")
	return file, Fetch[struct{ Bytes int64 }](coop.T, "backup", file, "--dir", coop.Dir).Bytes
}

// recovering is the command that founds a new device's Body from a file.
func recovering(d *Device, file string, flags ...string) []string {
	return slices.Concat([]string{"recover", file, "--name", d.Name, "--offer", everything, "--listen", d.Listen}, flags, []string{"--dir", d.Dir})
}

// office is a co-op's machine: a holder, and a relay and an operator's key in the same folder.
type office struct {
	*Device
	relay *Device
	// relayName is as a home names the relay, and operator is the key that it may admit.
	relayName, operator string
}

func openOffice(holder *Device, relayAt string) *office {
	o := &office{Device: holder, relay: &Device{T: holder.T, Dir: holder.Dir, Listen: relayAt}}
	holder.Run("--listen", holder.Listen)
	o.relayName = RelayOn(o.relay).Relay
	o.operator = Fetch[struct{ Key string }](o.T, o.with("coop", "init")...).Key
	return o
}

func newOffice(t *testing.T) *office {
	t.Parallel()
	return openOffice(Mains(t, "coop"), VacantAddr(t))
}

// with completes an operator's command.
func (o *office) with(args ...string) []string {
	return append(args, "--dir", o.Dir, "--operator", filepath.Join(o.Dir, "operator"))
}

func (o *office) code(name string, flags ...string) string {
	return strings.TrimSpace(Succeed(o.T, o.with(append([]string{"coop", "invite", name}, flags...)...)...))
}

// enrolling returns the household's command, and the file of its backup key.
func enrolling(home *Device, code string) (command []string, key string) {
	key = filepath.Join(home.T.TempDir(), "key")
	return []string{"enrol", code, "--backup-key", key, "--dir", home.Dir}, key
}

func (o *office) enrol(name string, home *Device) (key string) {
	o.T.Helper()
	command, key := enrolling(home, o.code(name))
	Succeed(o.T, command...)
	return key
}

func (o *office) list(flags ...string) []coop.Body {
	return Decode[coop.Body](o.T, Attempt(o.T, "", o.with(append([]string{"coop", "list", "--json"}, flags...)...)...).Stdout)
}

func (o *office) awaitVisits(names ...string) {
	o.T.Helper()
	Eventually(o.T, "visits to "+strings.Join(names, ", "), func() bool {
		return slices.EqualFunc(o.list("--visits"), names, func(b coop.Body, name string) bool { return b.Name() == name })
	})
}

func (o *office) admitted() int {
	return len(Fetch[struct{ Homes []any }](o.T, "relay", "list", "--dir", o.Dir).Homes)
}

// pair is a home of two hosts that has saved the numbers 1 to 3.
func pair(t *testing.T) (server, pi *Device) {
	server = Mains(t, "server").Found(everything)
	pi = Mains(t, "pi").Join(server, everything)
	server.Do("deploy", Sums)
	SendNumbers(t, server.Dir, 1, 3)
	return server, pi
}

// requireRecovery destroys a home that has saved the numbers 1 to 3, and opens the co-op's copy with its key.
func (o *office) requireRecovery(key string, server, pi *Device) (heir *Device) {
	o.T.Helper()
	server.Await("a margin", Whole)
	pi.Kill() // so that nothing is saved without the co-op
	server.AwaitAway("pi")
	SendNumbers(o.T, server.Dir, 4, 4)
	server.Kill()
	file, _ := sealedCopy(o.Device)
	heir = Mains(o.T, "heir")
	Succeed(o.T, recovering(heir, file, "--identity", key)...)
	ReceiveSums(o.T, heir.Run().Dir, 1, 4)
	return heir
}

func TestOneCodeGivesAHomeItsRelayItsHolderAndAKey(t *testing.T) {
	testkit.Long(t)
	o := newOffice(t)
	server, pi := pair(t)
	code := o.code("maple 3")
	Expect(t, 2, "--backup-key FILE", "", "enrol", code, "--dir", server.Dir)
	Expect(t, 1, "holds no backup key", "", "enrol", code, "--backup-key", Write(t, "letter", "Dear all"), "--dir", server.Dir)
	command, key := enrolling(server, code)
	Expect(t, 0, "bodyline coop admit "+o.operator+"\nThat key can do all that you can", "", command...)
	Expect(t, 0, "Enrolled as maple 3", "", "enrol", code, "--dir", pi.Dir)
	Expect(t, 1, "has the backup key", "", "enrol", code, "--backup-key", key+"2", "--dir", pi.Dir)
	pi.AwaitRelays()
	if tokens := server.Do("token", "list"); tokens != "" {
		t.Errorf("the enrolment has left tokens: %s", tokens)
	}
	Expect(t, 1, "answers this operator's key", "", o.with("status", "--home", "maple 3")...)
	if said := o.Do("allow"); strings.Contains(said, "any") {
		t.Errorf("the co-op's first home may use: %s", said)
	}

	// The end of a schedule does not take the key with it.
	scheduleBackups(server)
	server.Do("backup", "off")
	heir := o.requireRecovery(key, server, pi)

	Expect(t, 1, "used, expired or replaced", "", "enrol", code, "--dir", heir.Dir)
	Expect(t, 1, "is enrolled already", "", o.with("coop", "invite", "maple 3")...)
	Expect(t, 1, "nothing was changed", "", o.with("coop", "expel", "maple 3")...)
	Succeed(t, o.with("coop", "expel", "maple 3", "--yes")...)
	if left := o.Do("bodies"); left != "" || o.admitted() != 0 {
		t.Errorf("the co-op still has %q, and %d admissions", left, o.admitted())
	}
	heir.Do("enrol", o.code("maple 3"))
	heir.AwaitUp("coop")
}

func TestACodeThatIsRefusedChangesNothing(t *testing.T) {
	testkit.Long(t)
	o := newOffice(t)
	home := Mains(t, "coop").Found(everything)
	replaced, expired, good := o.code("oak"), o.code("elm", "--ttl", "1ms"), o.code("oak")
	before := home.Do("set") + home.Do("set", "relay")
	for code, saying := range map[string]string{replaced: "used, expired or replaced", expired: "used, expired or replaced"} {
		command, key := enrolling(home, code)
		Expect(t, 1, saying, "", append(command, "--name", "holder")...)
		if _, err := os.Stat(key); err == nil {
			t.Error("a key was written")
		}
	}
	Expect(t, 2, "co-op's code", "", "enrol", good[:len(good)-3], "--dir", home.Dir)
	command, _ := enrolling(home, good)
	Expect(t, 1, "another --name", "", command...)
	if after := home.Do("set") + home.Do("set", "relay"); after != before || o.admitted() != 0 {
		t.Errorf("the settings are %s, and the relay has admitted %d", after, o.admitted())
	}

	command = append(command, "--name", "holder")
	Succeed(t, command...)
	home.Do("remove", "holder")
	home.Await("the removal", func(s bodyline.Status) bool { return len(s.Members) == 1 })
	Expect(t, 1, "has left the co-op", "", command...)
	Eventually(t, "the co-op to hear of it", func() bool { return len(o.list()) == 0 })
	home.Do("enrol", o.code("oak"), "--name", "holder")
	if o.admitted() != 1 {
		t.Errorf("the relay has admitted %d", o.admitted())
	}
}

func TestACodeMakesTheCoopNothingButItsOwnBodysRemoteHolder(t *testing.T) {
	testkit.Long(t)
	o := newOffice(t)
	oak, elm := Mains(t, "oak").Found(everything), Mains(t, "elm").Found(everything)
	o.enrol("oak", oak)
	code, err := api.ParseCoopCode(o.code("elm"))
	Must(t, err)
	identity, err := hostdir.Require(elm.Dir)
	Must(t, err)
	holder := client.WithKey(&identity.Certificate, "", api.Contact{Key: code.Holder, Addrs: code.Addrs})
	defer holder.Close()
	refuses := func(saying string, request api.HomeRequest) {
		t.Helper()
		request.Name, request.Secret, request.Holder = code.Name, code.Secret, "coop"
		if _, err := holder.EnrolHome(t.Context(), request); err == nil || !strings.Contains(err.Error(), saying) {
			t.Errorf("got %v, want %q", err, saying)
		}
	}
	oaks, err := api.ParseInvite(oak.Invite())
	Must(t, err)
	refuses("holds this Body already", api.HomeRequest{Body: oaks.Body})
	own := identity.Views[0].Body
	refuses("this member's own", api.HomeRequest{Body: own, Invite: oaks.Code()})
	refuses("is no home", api.HomeRequest{Body: own, Home: "../key.pem"})

	elm.Do("set", "relay", o.relayName)
	o.Do("relay", "admit", Fetch[api.Relays](t, "set", "relay", "--dir", elm.Dir).Relays[0].Home)
	elm.AwaitRelays()
	refuses("only as a remote holder", api.HomeRequest{Body: own, Invite: elm.Invite()})
	if bodies := o.Do("bodies"); strings.Count(bodies, "\n") != 1 {
		t.Errorf("the co-op belongs to %s", bodies)
	}
}

func TestAnEnrolmentThatIsInterruptedCanBeRepeated(t *testing.T) {
	testkit.Long(t)
	o := newOffice(t)
	server, pi := pair(t)
	command, key := enrolling(server, o.code("oak"))
	unclaimed := t.TempDir()
	Must(t, os.CopyFS(unclaimed, os.DirFS(filepath.Join(o.Dir, "homes"))))
	Must(t, os.WriteFile(key, nil, 0o600)) // as a kill leaves it, between making it and writing it

	o.relay.Kill()
	Expect(t, 1, "relay does not serve this host", "", append(command, "--timeout", "4s")...)
	first := Read(t, key)
	RelayOn(o.relay)
	for limit := 10 * time.Millisecond; ; limit += limit / 4 {
		ctx, cancel := context.WithTimeout(t.Context(), limit)
		r := AttemptUntil(ctx, t, "", command...)
		if cancel(); r.Status == 0 {
			break
		} else if r.Status > 0 {
			t.Fatalf("after a kill: %s", r.Stderr)
		}
	}

	// These are the co-op's disk if it is killed just after its join, and just before. The Body lists it in both.
	for _, lost := range [][]string{nil, {"data", "identity/bodies"}} {
		o.Kill()
		for _, folder := range append(lost, "homes") {
			_, err := os.Stat(filepath.Join(o.Dir, folder))
			Must(t, err)
			Must(t, os.RemoveAll(filepath.Join(o.Dir, folder)))
		}
		Must(t, os.CopyFS(filepath.Join(o.Dir, "homes"), os.DirFS(unclaimed)))
		o.Run()
		Succeed(t, command...)
	}
	if members := server.Await("a margin", Whole).Members; len(members) != 3 || o.admitted() != 1 || len(o.list()) != 1 || Read(t, key) != first {
		t.Errorf("there are %d members, %d admissions and %d homes, or the key has changed", len(members), o.admitted(), len(o.list()))
	}
	o.requireRecovery(key, server, pi)
}

func TestTheOperatorSeesWhomToVisitAndHelpsThoseWhoAsk(t *testing.T) {
	testkit.Long(t)
	o := newOffice(t)
	oak, oakPi := pair(t)
	elm, elmPi := pair(t)
	laptop := Portable(t, "laptop").Join(elm, everything)
	o.enrol("oak", oak)
	o.enrol("elm", elm)
	elm.HeldBy("server", "pi", "coop")
	oak.Await("a margin", Whole)
	laptop.Host.Stop()
	if said := Attempt(t, "", "coop", "admit", o.operator, "--dir", oak.Dir); !strings.Contains(said.Stderr, "can do all that you can") {
		t.Errorf("the household is told %+v", said)
	}
	oak.Do("label", "name=elm")
	Eventually(t, "both well", func() bool { return Attempt(t, "", o.with("coop", "list")...).Status == 0 })
	if l := o.list(); len(l) != 2 || l[0].Name() != "elm" || !l[0].Sealed || l[0].Program != "" || l[1].Name() != "oak" || l[1].Sealed || l[1].Program == "" {
		t.Fatalf("the list is %+v", l)
	}

	// A failed value needs attention, but no visit.
	oak.Deploy(Read(t, Sums) + "input \"parts\" { type = int }\nmap \"share\" {\n from = parts\n to = div(12, value)\n}\noutput \"shares\" { from = share }\n")
	oak.Send("parts", "0")
	Eventually(t, "the failure", func() bool { return Attempt(t, "", o.with("coop", "list")...).Status == 1 })
	o.awaitVisits()
	Expect(t, 0, "share failed on 1 value", "", o.with("status", "--home", "oak")...)
	Expect(t, 0, "share", "", o.with("why", "shares", "--home", "oak")...)
	Expect(t, 1, "bodyline coop admit", "", o.with("dismiss", "--home", "elm")...)
	Expect(t, 0, "Dismissed 1 trouble", "", o.with("dismiss", "--home", "oak")...)
	Eventually(t, "both well", func() bool { return Attempt(t, "", o.with("coop", "list")...).Status == 0 })

	elmPi.Kill()
	o.awaitVisits("elm")
	KillTogether(oak, oakPi)
	o.awaitVisits("elm", "oak")
	elmPi.Reboot()
	oak.Reboot().Await("a wait", WaitsFor("pi"))
	Succeed(t, o.with("vouch", "--home", "oak")...)
	oak.Await("a majority", HasMajority)
	o.awaitVisits("oak")
	oakPi.Reboot()
	o.awaitVisits()
}

func TestAnOutageThatIsKnownToHaveLostNothingHoldsUpNoRollout(t *testing.T) {
	testkit.Long(t)
	o := newOffice(t)
	server, door := Mains(t, "server").Found(everything), VacantAddr(t)
	pi := Mains(t, "pi").Join(server, everything, "--mqtt", door)
	o.enrol("oak", server)
	server.Do("coop", "admit", o.operator)
	server.Do("set", "mqtt-anonymous", "true")
	server.Await("a margin", Whole)
	lamp := ConnectWire(t, door, Lasting("lamp"))
	lamp.Subscribe("lamp", 0)

	pi.Kill()
	pi.Reboot()
	Expect(t, 0, `lost with the connections of client \"lamp\"`, "", "recv", "errors", "--count", "1", "--json", "--dir", server.Dir)
	server.Await("a margin", Whole)
	Succeed(t, o.with("coop", "deploy", Sums, "--all", "--soak", "1s")...)
	Expect(t, 0, `lost with the connections of client "lamp"`, "", o.with("losses", "--home", "oak")...)
}

func TestTheCoopSaysWhenItHasNoCopyOfAHome(t *testing.T) {
	testkit.Long(t)
	o := newOffice(t)
	pi := NewDevice(t, "pi").Found("storage")
	o.enrol("elm", pi)
	hold := func(flag string) {
		o.Host.Stop()
		o.Run("--listen", o.Listen, flag)
	}
	hasNone := func() bool {
		return strings.Contains(Attempt(t, "", o.with("coop", "list")...).Stdout, "the co-op has no copy")
	}
	hold("--hold=false")
	Eventually(t, "word that the copy is missing", hasNone)
	hold("--hold")
	Eventually(t, "a copy", func() bool {
		return !hasNone() && Attempt(t, "", "backup", filepath.Join(t.TempDir(), "sealed"), "--dir", o.Dir).Status == 0
	})
}
