package main

import (
	"strings"
	"testing"
	"time"

	"github.com/hearthnet/bodyline"
)

func TestAStreamEndsAtAMemberThatIsCutOff(t *testing.T) {
	t.Parallel()
	pi, laptop := withLaptop(t)
	user := issue(t, laptop.dir, "use")
	stream := user.open("POST /v1/recv/out", "")
	pi.kill()
	user.finish(stream, 200, `"code":"unavailable"`)
}

func TestTheLastAcknowledgementOutlastsALostMajority(t *testing.T) {
	t.Parallel()
	pi, laptop := withLaptop(t)
	pi.send("in", "1", "2")
	c, err := bodyline.Connect(bodyline.Options{Dir: laptop.dir})
	must(t, err)
	defer c.Close()
	receiver, err := c.Receiver(t.Context(), "out", bodyline.ReceiverOptions{})
	must(t, err)
	first, err := receiver.Next(t.Context())
	must(t, err)
	pi.kill()
	eventually(t, "the client finds no majority", func() bool {
		_, err := c.Receiver(t.Context(), "out", bodyline.ReceiverOptions{Watch: true})
		return err != nil
	})
	receiver.Ack(first.Seq)
	closed := make(chan error, 1)
	go func() { closed <- receiver.Close(t.Context()) }()
	time.Sleep(100 * time.Millisecond)
	pi.run()
	must(t, <-closed)
	if next := strings.TrimSpace(pi.do("recv", "out", "--count", "1")); next != "2" {
		t.Errorf("the next reader got %s", next)
	}
}

func TestACutOffMemberDeniesNothingThatMayBeNew(t *testing.T) {
	t.Parallel()
	pi, laptop := withLaptop(t)
	old := issue(t, laptop.dir, "watch")
	laptop.host.stop()
	pi.deploy(passOn(2) + `output "added" { from = in }`)
	fresh := old
	fresh.token = issue(t, pi.dir, "use").token
	pi.kill()
	laptop.run()
	old.expect("GET /v1/watch/added", "", 503, "no majority of holders")
	fresh.expect("GET /v1/status", "", 503, "ask another member")
}

func TestAMemberThatHasJustBeenCutOffDeniesNoNewToken(t *testing.T) {
	t.Parallel()
	pi, laptop := newDevice(t, "pi").found("storage"), labDevice(t, "laptop", 0)
	laptop.join(pi, "display").awaitUp("pi")
	fresh := issue(t, laptop.dir, "watch")
	laptop.impose("deaf", []string{"*"})
	fresh.token = issue(t, pi.dir, "use").token
	// On a busy machine the token may outrun the cut.
	response := fresh.open("GET /v1/status", "")
	if response.Body.Close(); response.StatusCode != 503 && response.StatusCode != 200 {
		t.Errorf("a good token gets %s", response.Status)
	}
}

func TestACutOffMemberDeniesNoTokenOfANewMember(t *testing.T) {
	t.Parallel()
	pi, laptop := withLaptop(t)
	fresh := issue(t, laptop.dir, "watch")
	laptop.host.stop()
	phone := newDevice(t, "phone").join(pi, "")
	fresh.token = issue(t, phone.dir, "use").token
	phone.kill()
	pi.kill()
	laptop.run()
	fresh.expect("GET /v1/status", "", 503, "ask another member")
}

func TestARevokedTokenIsDeniedThoughAnotherBodyHasNoMajority(t *testing.T) {
	t.Parallel()
	shared, other := newDevice(t, "shared").found("storage"), newDevice(t, "other").found("storage")
	revoked := issue(t, shared.dir, "use")
	shared.do("token", "revoke", "use")
	shared.do("join", other.invite(), "--name", "shared", "--offer", "display")
	other.kill()
	revoked.expect("GET /v1/status", "", 401, "")
}
