package device

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/hearthnet/bodyline"
	. "github.com/hearthnet/bodyline/e2e/harness"
)

func TestAFailedAnswerHasNoTopic(t *testing.T) {
	t.Parallel()
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, "warm") }))
	defer server.Close()
	pi := NewDevice(t, "pi").Found("storage")
	pi.Deploy(fmt.Sprintf("input \"in\" { type = int }\nrequest \"ask\" {\nfrom = in\nurl = %q\ntype = int\n}", server.URL))
	pi.Send("in", "1")
	if got := pi.Do("recv", "errors", "--count", "1"); !strings.Contains(got, `"payload":"warm"`) || strings.Contains(got, `"topic":"`) {
		t.Error(got)
	}
}

func TestSettlingTheOnlyDoubtLeavesNoTrouble(t *testing.T) {
	t.Parallel()
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusInternalServerError) }))
	defer server.Close()
	pi := NewDevice(t, "pi").Found("storage")
	pi.Deploy(fmt.Sprintf("input \"in\" { type = int }\nhttp \"call\" {\nfrom = in\nurl = %q\n}", server.URL))
	pi.Send("in", "1")
	pi.Await("a doubt", func(s bodyline.Status) bool { return len(s.Troubles) > 0 && s.Troubles[0].Kind == "doubt" })
	if listed := pi.Do("losses"); !strings.Contains(listed, "500 Internal Server Error") || !strings.Contains(listed, `"request":1`) {
		t.Errorf("the doubt lacks its cause or its value: %s", listed)
	}
	pi.Do("settle", "call", "1", "done")
	pi.Do("health")
}

func TestAnUnreadableAnswerIsReportedWithTheValueThatAskedForIt(t *testing.T) {
	t.Parallel()
	a := NewDevice(t, "a").Found("storage,exec")
	a.Deploy("input \"in\" { type = string }\nexec \"it\" {\nfrom = in\ncommand = [\"printf\", \"many\"]\ntype = int\n}\noutput \"out\" { from = it }")
	a.Send("in", `"the porch"`)
	if entry := a.Do("recv", "errors", "--count", "1"); !strings.Contains(entry, `"value":{"payload":"many","request":"the porch"}`) {
		t.Errorf("the entry does not show the answer and its value: %s", entry)
	}
}

func TestAFailedActionIsReportedWithItsValue(t *testing.T) {
	t.Parallel()
	a := NewDevice(t, "a").Found("storage,exec")
	a.Deploy("input \"in\" { type = string }\nexec \"it\" {\nfrom = in\ncommand = [\"false\"]\n}")
	a.Send("in", `"the porch"`)
	if entry := a.Do("recv", "errors", "--count", "1"); !strings.Contains(entry, "exit status 1") {
		t.Errorf("another failure: %s", entry)
	} else if !strings.Contains(entry, `"request":"the porch"`) {
		t.Errorf("the entry does not show the value: %s", entry)
	}
}
