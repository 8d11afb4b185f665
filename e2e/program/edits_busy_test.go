package program

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	. "github.com/hearthnet/bodyline/e2e/harness"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

// The shop answers each request only once the next value is saved. See journal/deploy-frontier.md.
func TestADeployAddsAReaderBehindARequestThatIsNeverIdle(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	asked, answer := make(chan struct{}), make(chan struct{})
	shop := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		select {
		case asked <- struct{}{}:
			<-answer
			_, _ = fmt.Fprint(w, 1)
		case <-t.Context().Done():
		}
	}))
	t.Cleanup(shop.Close)
	source := `input "in" { type = int }; request "price" {; from = in; url = "` + shop.URL + `"; payload = int; timeout = "5m";}; output "diary" { from = price };`
	d := NewDevice(t, "pi").Found("storage")
	d.Deploy(strings.ReplaceAll(source, ";", "\n"))
	d.Send("in", "1")

	more := Write(t, "2.hcl", strings.ReplaceAll(source+`output "out" { from = price }`, ";", "\n"))
	deployed := make(chan struct{})
	go func() {
		defer close(deployed)
		Expect(t, 0, "Deployed", "", "deploy", more, "--dir", d.Dir)
	}()
	defer close(answer)
	for {
		select {
		case <-deployed:
			return
		case <-asked:
			d.Send("in", "1")
			answer <- struct{}{}
		}
	}
}
