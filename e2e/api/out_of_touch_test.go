package api

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/hearthnet/bodyline"
	. "github.com/hearthnet/bodyline/e2e/harness"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

func TestAStreamEndsAtAMemberThatIsCutOff(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	pi, laptop := WithLaptop(t)
	user := Issue(t, laptop.Dir, "use")
	stream := user.Open("POST /v1/recv/out", "")
	pi.Kill()
	user.Finish(stream, 200, `"code":"unavailable"`)
}

func TestTheLastAcknowledgementOutlastsALostMajority(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	pi, laptop := WithLaptop(t)
	pi.Send("in", "1", "2")
	c, err := bodyline.Connect(bodyline.Options{Dir: laptop.Dir})
	Must(t, err)
	defer c.Close()
	receiver, err := c.Receiver(t.Context(), "out", bodyline.ReceiverOptions{})
	Must(t, err)
	first, err := receiver.Next(t.Context())
	Must(t, err)
	pi.Kill()
	Eventually(t, "the client finds no majority", func() bool {
		_, err := c.Receiver(t.Context(), "out", bodyline.ReceiverOptions{Watch: true})
		return err != nil
	})
	receiver.Ack(first.Seq)
	closed := make(chan error, 1)
	go func() { closed <- receiver.Close(t.Context()) }()
	time.Sleep(100 * time.Millisecond)
	pi.Run()
	Must(t, <-closed)
	if next := strings.TrimSpace(pi.Do("recv", "out", "--count", "1")); next != "2" {
		t.Errorf("the next reader got %s", next)
	}
}

func TestACutOffMemberDeniesNothingThatMayBeNew(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	for name, end := range map[string]struct {
		stop   func(*Device)
		answer string
	}{
		"stopped": {func(d *Device) { d.Host.Stop() }, "no majority of holders"},
		// A kill may come before the laptop has noted that its own token is saved, which changes the reason.
		"killed": {(*Device).Kill, "unavailable"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			pi, laptop := WithLaptop(t)
			old := Issue(t, laptop.Dir, "watch")
			end.stop(laptop)
			pi.Deploy(PassOn(2) + `output "added" { from = in }`)
			fresh := old
			fresh.Token = Issue(t, pi.Dir, "use").Token
			pi.Kill()
			laptop.Run()
			old.Expect("GET /v1/watch/added", "", 503, end.answer)
			fresh.Expect("GET /v1/status", "", 503, "ask another member")
		})
	}
}

func TestAMemberThatHasJustBeenCutOffDeniesNoNewToken(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	pi, laptop := NewDevice(t, "pi").Found("storage"), LabDevice(t, "laptop", 0)
	laptop.Join(pi, "display").AwaitUp("pi")
	fresh := Issue(t, laptop.Dir, "watch")
	laptop.Impose("deaf", []string{"*"})
	awaitConditions(laptop)
	fresh.Token = Issue(t, pi.Dir, "use").Token
	fresh.Expect("GET /v1/status", "", 503, "ask another member")
}

// awaitConditions waits until all that was imposed is in force. A host applies one reading of its conditions after
// another, so it has applied the whole of the one that began a profile once it has ended that profile.
func awaitConditions(d *Device) {
	profile := filepath.Join(d.T.TempDir(), "profile")
	written := func(path string) func() bool { return func() bool { _, err := os.Stat(path); return err == nil } }
	d.Impose("cpu_profile", profile)
	Eventually(d.T, "the profile begins", written(profile))
	d.Impose("cpu_profile", "")
	Eventually(d.T, "the profile ends", written(profile+".heap"))
}

func TestACutOffMemberDeniesNoTokenOfANewMember(t *testing.T) {
	t.Parallel()
	pi, laptop := WithLaptop(t)
	fresh := Issue(t, laptop.Dir, "watch")
	laptop.Host.Stop()
	phone := NewDevice(t, "phone").Join(pi, "")
	fresh.Token = Issue(t, phone.Dir, "use").Token
	phone.Kill()
	pi.Kill()
	laptop.Run()
	fresh.Expect("GET /v1/status", "", 503, "ask another member")
}

func TestARevokedTokenIsDeniedThoughAnotherBodyHasNoMajority(t *testing.T) {
	t.Parallel()
	shared, other := NewDevice(t, "shared").Found("storage"), NewDevice(t, "other").Found("storage")
	revoked := Issue(t, shared.Dir, "use")
	shared.Do("token", "revoke", "use")
	shared.Do("join", other.Invite(), "--name", "shared", "--offer", "display")
	other.Kill()
	revoked.Expect("GET /v1/status", "", 401, "")
}
