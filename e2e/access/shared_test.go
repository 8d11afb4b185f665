package access

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/hearthnet/bodyline"
	. "github.com/hearthnet/bodyline/e2e/harness"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

func TestEachBodyOnAHostHasItsOwnSecretsAndNetwork(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	mine, theirs, later := Listen(t), Listen(t), Listen(t)
	shared := NewDevice(t, "shared").Found("storage")
	Expect(t, 0, "Stored", "first's", "secret", "set", "key", "--dir", shared.Dir)
	shared.Deploy(mine.Program(""))
	shared.Send("in", "1")
	mine.Expect("first's")
	first := shared.Await("a settled Body", Settled).Body

	guest, second := GuestOn(t, shared, "storage,here")
	guest.Deploy(theirs.Program(`needs = ["here"]`))
	guest.Send("in", "1")
	guest.AwaitRefusal("call", `no secret named "key"`)
	Expect(t, 1, "--body", "x", "secret", "set", "key", "--dir", shared.Dir)
	Expect(t, 0, "Stored", "second's", "secret", "set", "key", "--dir", shared.Dir, "--body", second)
	guest.AwaitRefusal("call", "does not let the Body reach "+theirs.Addr())
	shared.Do("allow", "network", "public", mine.Addr(), "--body", second)
	guest.AwaitRefusal("call", "dial tcp "+theirs.Addr()+": this host does not let")
	if n := theirs.Connections.Load(); n != 0 {
		t.Fatalf("%d connections came without leave", n)
	}
	shared.Do("allow", "network", theirs.Addr(), "--body", second)
	theirs.Expect("second's")
	Expect(t, 1, "not among", "", "deny", "network", "any", "--dir", shared.Dir, "--body", second)
	shared.Do("deny", "network", theirs.Addr(), "--body", second)
	guest.AwaitRefusal("call", "does not let the Body reach")

	// The first Body keeps what it was using, and no more.
	Expect(t, 0, "saved", "2", "send", "in", "--dir", shared.Dir, "--body", first)
	mine.Expect("first's")
	shared.Do("deploy", Write(t, "later.hcl", later.Program("")), "--body", first)
	Eventually(t, "the new address refused", func() bool {
		return strings.Contains(Fetch[bodyline.Status](t, "status", "--dir", shared.Dir, "--body", first).Refused["call"], "does not let the Body reach")
	})
}

func TestNoTokenWidensWhatAHostOffers(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	shared := NewDevice(t, "shared").Found("storage")
	folder := t.TempDir()
	shared.Do("folder", "add", folder)
	guest, body := GuestOn(t, shared, "storage")
	mark := filepath.Join(folder, "mark")
	guest.Deploy(fmt.Sprintf(`
		input "in" { type = int }
		exec "touch" {
		  from    = in
		  command = ["touch", %q]
		}
		file "diary" {
		  from = in
		  path = %q
		}`, mark, mark))
	guest.Send("in", "1")
	Expect(t, 1, "only the operator of shared", "", "offer", "--add", "exec", "--member", "shared", "--dir", guest.Dir)
	owner := Issue(t, guest.Dir, "owner")
	owner.Expect("POST /v1/offer", `{"name": "shared", "offers": ["storage", "exec", "files"]}`, 403, "only the operator of shared")
	recordOffers(shared, body, "storage", "exec")
	owner.Expect("POST /v1/offer", `{"name": "shared", "offers": ["storage", "exec", "files"]}`, 200, "")
	owner.Expect("PUT /v1/host/allowance", `{"open": true}`, 401, "denied")
	guest.AwaitRefusal("touch", "only its operator can offer")
	guest.AwaitRefusal("diary", "only its operator can offer")

	// Consent to one capability is none to another that the token recorded.
	shared.Do("offer", "--add", "files", "--body", body)
	guest.AwaitRefusal("diary", "offers no folder")
	guest.AwaitRefusal("touch", "only its operator can offer")
	shared.Do("offer", "--add", "exec", "--body", body)
	guest.AwaitRefusal("touch", "does not let the Body run")
	if _, err := os.Stat(mark); err == nil {
		t.Fatal("the guest has written in the host's folder")
	}
	shared.Do("allow", "unconfined", "--body", body)
	Succeed(t, "allow", "command", "--dir", shared.Dir, "--body", body, "--", "touch", mark)
	Eventually(t, "the command has run", func() bool {
		_, err := os.Stat(mark)
		return err == nil
	})
}

// recordOffers changes only the Body's record, and not what the device's operator allows.
func recordOffers(d *Device, body string, offers ...string) {
	c, err := bodyline.Connect(bodyline.Options{Dir: d.Dir, Body: body})
	Must(d.T, err)
	defer c.Close()
	Must(d.T, c.Offer(d.T.Context(), d.Name, offers))
}

func TestATokenCannotOfferExecEvenForAHostsOnlyBody(t *testing.T) {
	t.Parallel()
	pi := NewDevice(t, "pi").Found("storage")
	pi.Deploy("input \"in\" { type = int }\nexec \"run\" {\n from = in\n command = [\"true\"]\n}\noutput \"out\" {\n from = in\n needs = [\"lamp\"]\n}\n")
	owner := Issue(t, pi.Dir, "owner")
	owner.Expect("POST /v1/offer", `{"offers": ["storage", "exec", "lamp"]}`, 403, "only the operator of pi")
	recordOffers(pi, "", "storage", "exec")
	owner.Expect("POST /v1/offer", `{"offers": ["storage", "exec", "lamp"]}`, 200, "")
	pi.Await("only the output placed", func(s bodyline.Status) bool {
		return s.Placement["out"] == "pi" && strings.Contains(s.Refused["run"], "only its operator can offer")
	})
	pi.Host.Stop()
	Expect(t, 0, "offering storage, lamp.", "", "recover", "--yes", "--dir", pi.Dir)
	pi.Run().Await("a settled Body", Settled)
	pi.Do("offer", "--add", "exec")
	pi.Do("release", "--yes")
	pi.Send("in", "1")
	Eventually(t, "the command has run", func() bool { return pi.Traffic().Components["run"].In == 2 }) // the value, and the answer
}

func TestNoSettingTakesABodyPastItsShareOfDisk(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	shared := NewDevice(t, "shared").Found("storage")
	guest, body := GuestOn(t, shared, "storage")
	guest.AwaitUp("shared")
	shared.Do("allow", "disk", "1MiB", "--body", body)
	guest.Do("set", "limit", "8GiB")
	guest.Deploy("input \"in\" { type = string }\noutput \"out\" { from = in }\n")
	value := `"` + strings.Repeat("x", 200<<10) + `"`
	Eventually(t, "a refusal at the share", func() bool {
		return strings.Contains(Attempt(t, value, "send", "in", "--timeout", "1s", "--dir", guest.Dir).Stderr, "limit of 1 MiB")
	})
	if stored := guest.Traffic().StoredBytes; stored > 2<<20 {
		t.Fatalf("it stores %d bytes", stored)
	}
	shared.Do("allow", "disk", "0", "--body", body)
	guest.Send("in", value)
}

// Otherwise a member's addresses would let a tenant map the networks around a host.
func TestOnlyItsOperatorLearnsWhyAHostCouldNotDialForALaterBody(t *testing.T) {
	t.Parallel()
	shared := NewDevice(t, "shared").Found("storage")
	guest, body := GuestOn(t, shared, "display")
	shared.Do("status", "--wait", "--body", body)
	token := Fetch[bodyline.Token](t, "token", "issue", "tenant", "--role", "owner", "--dir", shared.Dir, "--body", body)
	guest.Kill()
	Eventually(t, "the operator is told", func() bool {
		return strings.Contains(Attempt(t, "", "status", "--json", "--dir", shared.Dir, "--body", body).Stdout, "connection refused")
	})
	if said := Attempt(t, "", shared.As(token, "status", "--json")...).Stdout; !strings.Contains(said, `"majority":false`) || strings.Contains(said, "connection refused") {
		t.Errorf("the tenant is told %s", said)
	}
}

func TestNothingRunsOnAnOfferBeforeItsOperatorHasMadeIt(t *testing.T) {
	t.Parallel()
	home := NewDevice(t, "home").Found("storage")
	shared := NewDevice(t, "shared").Join(home, "storage")
	shared.Do("init", "--another", "--name", "shared")
	home.Deploy("input \"in\" { type = int }\noutput \"wall\" {\n from = in\n needs = [\"display\"]\n}\n")
	home.Send("in", slices.Repeat([]string{"1"}, 500)...)
	home.Do("offer", "--member", "shared", "--add", "display")
	home.AwaitRefusal("wall", "only its operator can offer")
	if took := home.Traffic().Components["wall"].In; took != 0 {
		t.Fatalf("the output took %d values on a host that does not offer what it needs", took)
	}
}
