package http_test

import (
	"errors"
	"fmt"
	"io"
	"mime"
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
	"github.com/hearthnet/bodyline/internal/lang/kinds/device/rig"
)

var must = testkit.Must

func TestHTTPCarriesTokenAndEpochAndEscapesValues(t *testing.T) {
	url, requests := rig.Record(t, "Bodyline-Token", "Bodyline-Epoch", "Authorization", "Content-Type")
	r := rig.New(t, `http "it" { ; from = in ; url = "%s/rooms?v=1" ; url_path = [value] ; query = { q = value }
		secret_headers = { Authorization = "key" } ; }`, url)
	must(t, r.Probe())
	must(t, r.Act("../a b&c"))
	rig.Equal(t, rig.Receive(t, requests), "POST /rooms/..%2Fa%20b&c?v=1&q=..%2Fa+b%26c", "t0k", "3", r.Secrets["key"], "application/json", `"../a b&c"`)
	rig.Mentions(t, r.Act(".."), "cannot be a part")
	clear(r.Secrets)
	rig.Mentions(t, r.Probe(), `secret "key"`)
}

func TestHTTPOutcomes(t *testing.T) {
	var requests atomic.Int32
	server := rig.Serve(t, func(w http.ResponseWriter, request *http.Request) {
		requests.Add(1)
		status, err := strconv.Atoi(strings.TrimPrefix(request.URL.Path, "/"))
		if err != nil {
			panic(http.ErrAbortHandler)
		}
		w.Header().Set("Location", "/200")
		w.WriteHeader(status)
		_, _ = fmt.Fprint(w, "who is ", request.Header.Get("Authorization"))
	})
	r := rig.New(t, `http "it" { ; from = in ; method = "GET" ; url = %q ; url_path = [value] ; secret_headers = { Authorization = "key" } ; }`, server.URL)
	must(t, r.Act("200"))
	rig.Mentions(t, r.Expect("hang-up", "unsure"), "no answer")
	rig.Mentions(t, r.Expect("302", "failed"), "302")
	rig.Mentions(t, r.Expect("401", "failed"), "who is [secret]")
	rig.Mentions(t, r.Expect("429", "not done"), "429")
	rig.Mentions(t, r.Expect("500", "unsure"), "500")
	if requests.Load() != 6 {
		t.Fatalf("6 actions made %d requests", requests.Load())
	}
	server.Close()
	rig.Mentions(t, r.Expect("200", "not done"), "refused")
	rig.Mentions(t, r.Probe(), "refused")
}

func TestRequestEmitsTheResponse(t *testing.T) {
	server := rig.Serve(t, func(w http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(w, `{"today":{"rain":"2.5"}}`) })
	r := rig.New(t, `request "it" { ; from = in ; url = %q ; path = ["today", "rain"] ; payload = float ; emit = { city = request, rain = value } ; }`, server.URL)
	must(t, r.Act("Berlin"))
	rig.Equal(t, r.Emitted, `{"city":"Berlin","rain":2.5}`)
}

func TestNotifyKeepsItsTitleInOneHeader(t *testing.T) {
	url, requests := rig.Record(t, "Title", "Other")
	r := rig.New(t, `notify "it" { ; from = in ; url_secret = "url" ; title = value ; message = "Done" ; }`)
	r.Secrets["url"] = url + "/topic"
	const title = "Wäsche\r\nOther: header"
	must(t, r.Act(title))
	got := rig.Receive(t, requests)
	got[1], _ = new(mime.WordDecoder).DecodeHeader(got[1])
	rig.Equal(t, got, "POST /topic", title, "", "Done")
	r.Secrets["url"] = "hunter2"
	rig.Mentions(t, r.Probe(), "looks like")
}

func TestHTTPSendsNothingIfConnectingOutlastedTheLease(t *testing.T) {
	for _, repeatable := range []bool{false, true} {
		url, requests := rig.Record(t)
		r := rig.New(t, `http "it" { ; from = in ; url = %q ; repeatable = %v ; }`, url, repeatable)
		must(t, r.Act("first"))
		r.Lapsed = component.NotDone(errors.New("lapsed"))
		rig.Mentions(t, r.Expect("late", "not done"), "lapsed")
		r.Lapsed = nil
		must(t, r.Act("last"))
		rig.Equal(t, rig.Receive(t, requests), "POST /", `"first"`)
		rig.Equal(t, rig.Receive(t, requests), "POST /", `"last"`)
	}
}

func TestProbeFindsAnUntrustedCertificate(t *testing.T) {
	server := httptest.NewTLSServer(http.NotFoundHandler())
	defer server.Close()
	rig.Mentions(t, rig.New(t, `notify "it" { ; from = in ; url = %q ; }`, server.URL).Probe(), "certificate")
	rig.Mentions(t, rig.New(t, `mqtt_in "it" { ; topic = "a" ; broker = "mqtts://%s" ; }`, server.Listener.Addr()).Probe(), "certificate")
}

func TestTheStatusAloneSaysThatARequestWasCarriedOut(t *testing.T) {
	server := rig.Serve(t, func(w http.ResponseWriter, request *http.Request) {
		_, _ = io.Copy(io.Discard, request.Body)
		switch request.URL.Path {
		case "/short":
			w.Header().Set("Content-Length", "100")
			_, _ = io.WriteString(w, "ok")
		case "/endless":
			w.(http.Flusher).Flush()
			<-request.Context().Done()
		default:
			http.Redirect(w, request, "/", http.StatusSeeOther)
		}
	})
	const block = `%s "it" { ; from = in ; url = %q ; url_path = [value] ; repeatable = true ; timeout = "1h" ; }`
	r := rig.New(t, block, "http", server.URL)
	for _, path := range []string{"short", "endless", "see-other"} {
		must(t, r.Act(path))
	}
	r = rig.New(t, block, "request", server.URL)
	rig.Mentions(t, r.Expect("short", "failed"), "was carried out")
	rig.Mentions(t, r.Expect("see-other", "failed"), "303")
}

func TestRetryAfterIsPassedOn(t *testing.T) {
	for header, want := range map[string]time.Duration{
		"3600": time.Hour, "18446744073709551615": time.Hour, "0": 0, "soon": 0, "Mon, 01 Jan 2001 00:10:00 GMT": 10 * time.Minute, "Sun, 31 Dec 2000 23:00:00 GMT": 0,
	} {
		server := rig.Serve(t, func(w http.ResponseWriter, _ *http.Request) {
			w.Header().Set("Date", "Mon, 01 Jan 2001 00:00:00 GMT")
			w.Header().Set("Retry-After", header)
			w.WriteHeader(http.StatusTooManyRequests)
		})
		err := rig.New(t, `notify "it" { ; from = in ; url = %q ; }`, server.URL).Expect("hello", "not done")
		if pause, _ := errors.AsType[component.RetryAfter](err); pause.Wait != want {
			t.Errorf("Retry-After: %s asks for %v, want %v", header, pause.Wait, want)
		}
	}
}

func TestHostHeaderAndDeclaredCharset(t *testing.T) {
	server := rig.Serve(t, func(w http.ResponseWriter, request *http.Request) {
		w.Header().Set("Content-Type", "text/plain; charset="+strings.TrimPrefix(request.URL.Path, "/"))
		_, _ = io.WriteString(w, request.Host+" K\xfcche")
	})
	const block = `request "it" { ; from = in ; url = %q ; url_path = [value] ; headers = { host = "hub" } ; type = %s ; }`
	r := rig.New(t, block, server.URL, "string")
	must(t, r.Act("ISO-8859-1"))
	rig.Mentions(t, r.Act("utf-8"), "cannot read")
	rig.Mentions(t, r.Act("unheard-of"), "cannot read")
	rig.Equal(t, r.Emitted, `"hub Küche"`)
	r = rig.New(t, block, server.URL, "bytes")
	must(t, r.Act("ISO-8859-1"))
	rig.Equal(t, r.Emitted, `"aHViIEv8Y2hl"`)
}

func TestAByteOrderMarkOutranksTheDeclaredCharset(t *testing.T) {
	server := rig.Serve(t, func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Type", "text/plain; charset=utf-16")
		_, _ = io.WriteString(w, "\xfe\xff\x00o\x00n")
	})
	r := rig.New(t, `request "it" { ; from = in ; url = %q ; type = string ; }`, server.URL)
	must(t, r.Act(""))
	rig.Equal(t, r.Emitted, `"on"`)
}
