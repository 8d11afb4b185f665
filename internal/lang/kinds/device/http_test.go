package device_test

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
)

func serve(t *testing.T, handler http.HandlerFunc) *httptest.Server {
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	return server
}

// record serves requests, and describes each by its line, some headers and its body.
func record(t *testing.T, headers ...string) (url string, requests <-chan []string) {
	all := make(chan []string, 10)
	return serve(t, func(_ http.ResponseWriter, request *http.Request) {
		parts := []string{request.Method + " " + request.RequestURI}
		for _, name := range headers {
			parts = append(parts, request.Header.Get(name))
		}
		body, _ := io.ReadAll(request.Body)
		all <- append(parts, string(body))
	}).URL, all
}

func TestHTTPCarriesTokenAndEpochAndEscapesValues(t *testing.T) {
	url, requests := record(t, "Bodyline-Token", "Bodyline-Epoch", "Authorization", "Content-Type")
	r := newRig(t, `http "it" { ; from = in ; url = "%s/rooms?v=1" ; url_path = [value] ; query = { q = value }
		secret_headers = { Authorization = "key" } ; }`, url)
	must(t, r.probe())
	must(t, r.act("../a b&c"))
	equal(t, receive(t, requests), "POST /rooms/..%2Fa%20b&c?v=1&q=..%2Fa+b%26c", "t0k", "3", r.secrets["key"], "application/json", `"../a b&c"`)
	mentions(t, r.act(".."), "cannot be a part")
	clear(r.secrets)
	mentions(t, r.probe(), `secret "key"`)
}

func TestHTTPOutcomes(t *testing.T) {
	var requests atomic.Int32
	server := serve(t, func(w http.ResponseWriter, request *http.Request) {
		requests.Add(1)
		status, err := strconv.Atoi(strings.TrimPrefix(request.URL.Path, "/"))
		if err != nil {
			panic(http.ErrAbortHandler)
		}
		w.Header().Set("Location", "/200")
		w.WriteHeader(status)
		_, _ = fmt.Fprint(w, "who is ", request.Header.Get("Authorization"))
	})
	r := newRig(t, `http "it" { ; from = in ; method = "GET" ; url = %q ; url_path = [value] ; secret_headers = { Authorization = "key" } ; }`, server.URL)
	must(t, r.act("200"))
	mentions(t, r.expect("hang-up", "unsure"), "no answer")
	mentions(t, r.expect("302", "failed"), "302")
	mentions(t, r.expect("401", "failed"), "who is [secret]")
	mentions(t, r.expect("429", "not done"), "429")
	mentions(t, r.expect("500", "unsure"), "500")
	if requests.Load() != 6 {
		t.Fatalf("6 actions made %d requests", requests.Load())
	}
	server.Close()
	mentions(t, r.expect("200", "not done"), "refused")
	mentions(t, r.probe(), "refused")
}

func TestRequestEmitsTheResponse(t *testing.T) {
	server := serve(t, func(w http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(w, `{"today":{"rain":"2.5"}}`) })
	r := newRig(t, `request "it" { ; from = in ; url = %q ; path = ["today", "rain"] ; payload = float ; emit = { city = request, rain = value } ; }`, server.URL)
	must(t, r.act("Berlin"))
	equal(t, r.emitted, `{"city":"Berlin","rain":2.5}`)
}

func TestNotifyKeepsItsTitleInOneHeader(t *testing.T) {
	url, requests := record(t, "Title", "Other")
	r := newRig(t, `notify "it" { ; from = in ; url_secret = "url" ; title = value ; message = "Done" ; }`)
	r.secrets["url"] = url + "/topic"
	const title = "Wäsche\r\nOther: header"
	must(t, r.act(title))
	got := receive(t, requests)
	got[1], _ = new(mime.WordDecoder).DecodeHeader(got[1])
	equal(t, got, "POST /topic", title, "", "Done")
	r.secrets["url"] = "hunter2"
	mentions(t, r.probe(), "looks like")
}

func TestHTTPSendsNothingIfConnectingOutlastedTheLease(t *testing.T) {
	for _, repeatable := range []bool{false, true} {
		url, requests := record(t)
		r := newRig(t, `http "it" { ; from = in ; url = %q ; repeatable = %v ; }`, url, repeatable)
		must(t, r.act("first"))
		r.lapsed = component.NotDone(errors.New("lapsed"))
		mentions(t, r.expect("late", "not done"), "lapsed")
		r.lapsed = nil
		must(t, r.act("last"))
		equal(t, receive(t, requests), "POST /", `"first"`)
		equal(t, receive(t, requests), "POST /", `"last"`)
	}
}

func TestProbeFindsAnUntrustedCertificate(t *testing.T) {
	server := httptest.NewTLSServer(http.NotFoundHandler())
	defer server.Close()
	mentions(t, newRig(t, `notify "it" { ; from = in ; url = %q ; }`, server.URL).probe(), "certificate")
	mentions(t, newRig(t, `mqtt_in "it" { ; topic = "a" ; broker = "mqtts://%s" ; }`, server.Listener.Addr()).probe(), "certificate")
}

func TestTheStatusAloneSaysThatARequestWasCarriedOut(t *testing.T) {
	server := serve(t, func(w http.ResponseWriter, request *http.Request) {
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
	r := newRig(t, block, "http", server.URL)
	for _, path := range []string{"short", "endless", "see-other"} {
		must(t, r.act(path))
	}
	r = newRig(t, block, "request", server.URL)
	mentions(t, r.expect("short", "failed"), "was carried out")
	mentions(t, r.expect("see-other", "failed"), "303")
}

func TestRetryAfterIsPassedOn(t *testing.T) {
	for header, want := range map[string]time.Duration{
		"3600": time.Hour, "18446744073709551615": time.Hour, "0": 0, "soon": 0, "Mon, 01 Jan 2001 00:10:00 GMT": 10 * time.Minute, "Sun, 31 Dec 2000 23:00:00 GMT": 0,
	} {
		server := serve(t, func(w http.ResponseWriter, _ *http.Request) {
			w.Header().Set("Date", "Mon, 01 Jan 2001 00:00:00 GMT")
			w.Header().Set("Retry-After", header)
			w.WriteHeader(http.StatusTooManyRequests)
		})
		err := newRig(t, `notify "it" { ; from = in ; url = %q ; }`, server.URL).expect("hello", "not done")
		if pause, _ := errors.AsType[component.RetryAfter](err); pause.Wait != want {
			t.Errorf("Retry-After: %s asks for %v, want %v", header, pause.Wait, want)
		}
	}
}

func TestHostHeaderAndDeclaredCharset(t *testing.T) {
	server := serve(t, func(w http.ResponseWriter, request *http.Request) {
		w.Header().Set("Content-Type", "text/plain; charset="+strings.TrimPrefix(request.URL.Path, "/"))
		_, _ = io.WriteString(w, request.Host+" K\xfcche")
	})
	const block = `request "it" { ; from = in ; url = %q ; url_path = [value] ; headers = { host = "hub" } ; type = %s ; }`
	r := newRig(t, block, server.URL, "string")
	must(t, r.act("ISO-8859-1"))
	mentions(t, r.act("utf-8"), "cannot read")
	mentions(t, r.act("unheard-of"), "cannot read")
	equal(t, r.emitted, `"hub Küche"`)
	r = newRig(t, block, server.URL, "bytes")
	must(t, r.act("ISO-8859-1"))
	equal(t, r.emitted, `"aHViIEv8Y2hl"`)
}

func TestAByteOrderMarkOutranksTheDeclaredCharset(t *testing.T) {
	server := serve(t, func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Type", "text/plain; charset=utf-16")
		_, _ = io.WriteString(w, "\xfe\xff\x00o\x00n")
	})
	r := newRig(t, `request "it" { ; from = in ; url = %q ; type = string ; }`, server.URL)
	must(t, r.act(""))
	equal(t, r.emitted, `"on"`)
}
