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
