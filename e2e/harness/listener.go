package harness

import (
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"
)

// Listener is a server of the test's own, which reports the Key header of each request.
type Listener struct {
	*httptest.Server
	t           *testing.T
	Keys        chan string
	Connections atomic.Int64
}

func Listen(t *testing.T) *Listener {
	l := &Listener{t: t, Keys: make(chan string, 64)}
	socket, err := net.Listen("tcp", VacantAddr(t)) // Another test may still be dialling a port that the system hands out.
	Must(t, err)
	report := func(_ http.ResponseWriter, r *http.Request) { l.Keys <- r.Header.Get("Key") }
	l.Server = &httptest.Server{Listener: socket, Config: &http.Server{Handler: http.HandlerFunc(report)}}
	l.Config.ConnState = func(_ net.Conn, state http.ConnState) {
		if state == http.StateNew {
			l.Connections.Add(1)
		}
	}
	l.Start()
	t.Cleanup(l.Close)
	return l
}

func (l *Listener) Addr() string { return l.Listener.Addr().String() }

func (l *Listener) Expect(key string) {
	l.t.Helper()
	select {
	case got := <-l.Keys:
		if got != key {
			l.t.Fatalf("the request carried %q, want %q", got, key)
		}
	case <-time.After(Patience):
		l.t.Fatal("no request came")
	}
}

func (l *Listener) Program(extra string) string {
	return fmt.Sprintf("input \"in\" { type = int }\nhttp \"call\" {\n from = in\n url = %q\n secret_headers = { Key = \"key\" }\n%s\n}\n", l.URL, extra)
}
