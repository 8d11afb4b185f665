package upgrade

import (
	"crypto/tls"
	"encoding/base64"
	"fmt"
	"io"
	"net"
	"net/http"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/hearthnet/bodyline"
	"github.com/hearthnet/bodyline/api"
	. "github.com/hearthnet/bodyline/e2e/harness"
	"github.com/hearthnet/bodyline/internal/host/hostdir"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

// Three hosts of the released version wrote these folders, and were killed together. They run the
// sums with a timer, a command that needs a secret and is in doubt about 3, and a map with no host.
func TestAHomeOfFormat1CarriesOn(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	root := Unpack(t, "../testdata/formats/home/1.zip")
	names, addrs := []string{"a", "b", "c"}, map[string]string{}
	for _, name := range names {
		addrs[name] = VacantAddr(t)
		Start(t, "run", "--dir", filepath.Join(root, name), "--listen", addrs[name], "--mdns=false", "--json", "--tethered").Line()
	}
	dir := filepath.Join(root, "a")
	for _, name := range names {
		Await(t, filepath.Join(root, name), "doubt about the copy", func(s bodyline.Status) bool { return s.Vouchable })
		Succeed(t, "vouch", "--dir", filepath.Join(root, name))
	}
	for _, name := range names[1:] {
		Succeed(t, "locate", name, addrs[name], "--dir", dir)
	}
	Await(t, dir, "a settled Body", Settled)

	Expect(t, 0, "saved", Numbers(1, 25), "send", "numbers", "--sender", "file", "--addr", addrs["a"], "--token", Read(t, filepath.Join(root, "token")))
	carryOn(t, dir)
	Values(t, dir, "acted", strings.Fields(Numbers(1, 2)+Numbers(4, 30))...)
	if doubts := Fetch[api.Losses](t, "losses", "--dir", dir).Doubts; len(doubts) != 1 || doubts[0].Seq != 3 {
		t.Errorf("the doubts are %+v", doubts)
	}
	Succeed(t, "offer", "--add", "absent", "--dir", dir)
	Values(t, dir, "unparked", strings.Fields(Numbers(1, 30))...)
}

func TestAMemberOfAnotherVersionIsNamed(t *testing.T) {
	t.Parallel()
	root := t.TempDir()
	a, b, addr := root+"/a", root+"/b", VacantAddr(t)
	Succeed(t, "init", "--dir", a, "--name", "a", "--listen", "127.0.0.1:0")
	RunHost(t, a)
	Succeed(t, "join", Fetch[struct{ Code string }](t, "invite", "--dir", a).Code, "--dir", b, "--name", "b", "--listen", addr)
	answerAsAnOlderVersion(t, addr)
	Await(t, a, "the remedy", func(s bodyline.Status) bool {
		return strings.Contains(s.Advice, "one version of Bodyline here and on b")
	})
	Expect(t, 0, "Tried b at "+addr+": it runs another version", "", "status", "--dir", a)
}

func TestHealthDoesNotAdviseRecoveryFromAnotherVersion(t *testing.T) {
	t.Parallel()
	k := Up(t, t.TempDir(), Sums, "--hosts", "3")
	dir := k.Hosts[0].Dir
	status := Await(t, dir, "a settled Body", Settled)
	for _, m := range status.Members {
		if m.Name != status.Host {
			k.Signal(syscall.SIGKILL, m.Name)
			answerAsAnOlderVersion(t, m.Addrs[0])
		}
	}
	Await(t, dir, "the remedy", func(s bodyline.Status) bool { return !s.Majority && strings.Contains(s.Advice, "one version") })
	for _, command := range []string{"health", "status"} {
		Await(t, dir, "the remedy from "+command, func(bodyline.Status) bool {
			said := Attempt(t, "", command, "--dir", dir).Stdout
			return strings.Contains(said, "one version") && !strings.Contains(said, "recover")
		})
	}
}

// answerAsAnOlderVersion listens at addr once that is free.
func answerAsAnOlderVersion(t *testing.T, addr string) {
	var older net.Listener
	testkit.Poller(10*time.Millisecond, Patience)(t, "a free port", func() bool {
		var err error
		older, err = tls.Listen("tcp", addr, &tls.Config{
			NextProtos:     []string{"bodyline/1"},
			GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return new(tls.Certificate), nil },
		})
		return err == nil
	})
	t.Cleanup(func() { _ = older.Close() })
	go func() {
		for conn, err := older.Accept(); err == nil; conn, err = older.Accept() {
			_ = conn.(*tls.Conn).Handshake() // It fails, as it should.
			conn.Close()
		}
	}()
}

func TestAJoinerOfAnotherVersionIsRefused(t *testing.T) {
	t.Parallel()
	server, old := NewDevice(t, "server").Found("storage"), NewDevice(t, "old").Found("storage")
	invite, err := api.ParseInvite(server.Invite())
	Must(t, err)
	identity, err := hostdir.Require(old.Dir)
	Must(t, err)
	joiner := http.Client{Transport: &http.Transport{TLSClientConfig: &tls.Config{Certificates: []tls.Certificate{identity.Certificate}, InsecureSkipVerify: true}}}
	defer joiner.CloseIdleConnections()
	application := fmt.Sprintf(`{"secret":%q,"name":"old"}`, base64.StdEncoding.EncodeToString(invite.Secret))
	response, err := joiner.Post("https://"+server.Listen+"/v1/join", "application/json", strings.NewReader(application))
	Must(t, err)
	defer response.Body.Close()
	if said, _ := io.ReadAll(response.Body); !strings.Contains(string(said), "different versions") {
		t.Errorf("the answer is %.200s", said)
	}
	if s := server.Await("a settled Body", Settled); len(s.Members) != 1 {
		t.Errorf("the members are %+v", s.Members)
	}
}
