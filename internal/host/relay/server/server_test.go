package server

import (
	"crypto/rand"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/http/httptest"
	"runtime"
	"strings"
	"testing"
	"time"

	"golang.org/x/time/rate"

	"github.com/hearthnet/bodyline/internal/host/relay"
	"github.com/hearthnet/bodyline/internal/host/transport"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

func noise(size int) []byte {
	bytes := make([]byte, size)
	rand.Read(bytes)
	return bytes
}

func TestOnlyAnAdmittedHomeIsServed(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	s, at := startRelay(t, Config{})
	home := newHome()
	h := startHost(t, at, home).await(t, relay.ErrUnadmitted)
	if _, err := h.call(t, 1, true); err == nil || !errors.Is(transport.Explain(err), transport.ErrNotAtRelay) {
		t.Fatalf("a call to a home that nobody admitted: %v", err)
	}
	must(t, s.config.Folder.Admit(Admission{Home: relay.Home(home.Pass)}))
	conn := h.await(t, nil).mustCall(t, 1, true)
	must(t, echo(conn, noise(1<<20)))

	// Whoever knows the Body's identity, but not its pass, is another home.
	startHost(t, at, relay.Hello{Body: home.Body}).await(t, relay.ErrUnadmitted)

	must(t, s.config.Folder.Revoke(relay.Home(home.Pass)))
	h.await(t, relay.ErrUnadmitted)
	if echo(conn, []byte("still there?")) == nil {
		t.Error("a call outlives its home's admission")
	}
	if left := s.count(func() int { return len(s.homes) + len(s.lines) + len(s.calls) }); left > 0 {
		t.Errorf("the relay still keeps %d things", left)
	}
}

func TestStrangersTakeNothingFromCallersWithACredential(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	if runtime.GOOS != "linux" {
		t.Skip("only Linux has many loopback addresses")
	}
	s, at := startRelay(t, Config{Open: true, Calls: 2})
	home := newHome()
	h := startHost(t, at, home).await(t, nil)
	member := h.mustCall(t, 1, true)
	s.awaitVouched(t, home, 1)
	var strangers []*tls.Conn
	for range relay.MaxStrangers {
		strangers = append(strangers, h.mustCall(t, 2, false))
	}
	newcomer := h.mustCall(t, 1, false)
	for range relay.MaxStrangers / 2 {
		strangers = append(strangers, h.mustCall(t, 3, false))
	}
	if echo(strangers[0], []byte("x")) == nil {
		t.Error("the oldest stranger has kept its place")
	}
	must(t, errors.Join(echo(member, []byte("x")), echo(newcomer, []byte("x"))))
	if calls := s.count(func() int { return len(s.calls) }); calls > relay.MaxStrangers+1 {
		t.Errorf("the home has %d calls", calls)
	}

	// Those with a credential have a bound of their own, and it is the newest that goes.
	h.mustCall(t, 1, true)
	s.awaitVouched(t, home, 2)
	third, _ := h.call(t, 1, true)
	eventually(t, "the end of a call too many", func() bool { return echo(third, []byte("x")) != nil })
	must(t, echo(member, []byte("x")))
}

// A limiter only ever delays, so a slow machine cannot fail this.
func TestAHomeKeepsToItsRateAcrossItsCalls(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	const perSecond = 256 << 10
	s, at := startRelay(t, Config{Open: true, Rate: perSecond})
	home := newHome()
	a, b := startHost(t, at, home).await(t, nil).mustCall(t, 1, true), startHost(t, at, home).await(t, nil).mustCall(t, 1, true)
	s.awaitVouched(t, home, 2)
	began, other := time.Now(), make(chan error)
	go func() { other <- echo(a, noise(perSecond/2)) }()
	must(t, errors.Join(echo(b, noise(perSecond/2)), <-other))
	if took := time.Since(began); took < 1700*time.Millisecond {
		t.Errorf("two seconds' worth, less the burst, passed in %v", took)
	}
	scrape := httptest.NewRecorder()
	s.Metrics().ServeHTTP(scrape, httptest.NewRequest("GET", "/metrics", nil))
	if text := scrape.Body.String(); !strings.Contains(text, "bodyline_relay_calls 2\n") || strings.Contains(text, "bodyline_relay_slowed_total 0\n") {
		t.Errorf("the metrics are:\n%s", text)
	}
}

func TestHomesThatNobodyAdmittedLeaveRoomForThoseThatAre(t *testing.T) {
	t.Parallel()
	s, at := startRelay(t, Config{Open: true})
	s.count(func() int { s.room = 8; return 0 })
	for range 4 {
		startHost(t, at, newHome()).await(t, nil)
	}
	startHost(t, at, newHome()).await(t, relay.ErrCrowded)
	home := newHome()
	must(t, s.config.Folder.Admit(Admission{Home: relay.Home(home.Pass)}))
	startHost(t, at, home).await(t, nil).mustCall(t, 1, true)
}

func TestWhatIsNotTLSGetsAnAnswerOrNothing(t *testing.T) {
	t.Parallel()
	_, at := startRelay(t, Config{Open: true})
	for sent, want := range map[string]string{
		"GET / HTTP/1.1\r\n\r\n":                                "This is a Bodyline relay",
		string([]byte{byte(relay.Answer)}) + "a made-up ticket": "",
	} {
		conn, err := net.Dial("tcp", at.Addr)
		must(t, err)
		_, err = io.WriteString(conn, sent)
		must(t, err)
		if got, _ := io.ReadAll(conn); !strings.Contains(string(got), want) || want == "" && len(got) > 0 {
			t.Errorf("%q is answered with %q", sent, got)
		}
		conn.Close()
	}
}

func TestStrangersThatUseUpTheirRateDelayNoHandshake(t *testing.T) {
	t.Parallel()
	s, at := startRelay(t, Config{Open: true})
	home := newHome()
	h := startHost(t, at, home).await(t, nil)
	var share *rate.Limiter
	s.count(func() int { share = s.homes[relay.Home(home.Pass)].strangerRate; return 0 })
	for share.Reserve().Delay() < 2*patience { // as if they had queued that much
		share.ReserveN(time.Now(), strangerBurst)
	}
	conn := h.mustCall(t, 1, true)
	s.awaitVouched(t, home, 1)
	must(t, echo(conn, noise(1<<20)))
}
