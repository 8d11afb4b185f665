package main

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/hearthnet/bodyline"
	"github.com/hearthnet/bodyline/internal/lab/known"
)

func TestAFailedAnswerHasNoTopic(t *testing.T) {
	t.Parallel()
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, "warm") }))
	defer server.Close()
	pi := newDevice(t, "pi").found("storage")
	pi.deploy(fmt.Sprintf("input \"in\" { type = int }\nrequest \"ask\" {\nfrom = in\nurl = %q\ntype = int\n}", server.URL))
	pi.send("in", "1")
	if got := pi.do("recv", "errors", "--count", "1"); !strings.Contains(got, `"payload":"warm"`) || strings.Contains(got, `"topic":"`) {
		t.Error(got)
	}
}

func TestSettlingTheOnlyDoubtLeavesNoTrouble(t *testing.T) {
	if t.Parallel(); known.Bug(t, "call failed on 1 value, most recently: in doubt") {
		return
	}
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusInternalServerError) }))
	defer server.Close()
	pi := newDevice(t, "pi").found("storage")
	pi.deploy(fmt.Sprintf("input \"in\" { type = int }\nhttp \"call\" {\nfrom = in\nurl = %q\n}", server.URL))
	pi.send("in", "1")
	pi.await("a doubt", func(s bodyline.Status) bool { return len(s.Troubles) > 0 && s.Troubles[0].Kind == "doubt" })
	pi.do("settle", "call", "1", "done")
	pi.do("health")
}
