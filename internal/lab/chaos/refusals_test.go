package chaos

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/hearthnet/bodyline/internal/core/record"
)

func TestOnlyWebhooksThatMayHaveBeenRefusedAreExcused(t *testing.T) {
	statuses := []int{http.StatusOK, http.StatusGatewayTimeout, http.StatusServiceUnavailable, 0}
	const saved, unsure, refused, unanswered = 0, 1, 2, 3
	type report struct{ count, last int }
	for name, c := range map[string]struct {
		reports []report
		want    bool
	}{
		"a refused one":            {[]report{{1, refused}}, true},
		"one without an answer":    {[]report{{1, refused}, {1, unanswered}}, true},
		"both at once":             {[]report{{2, unanswered}}, true},
		"a saved one":              {[]report{{1, saved}}, false},
		"one that may be saved":    {[]report{{1, unsure}}, false},
		"one that was never sent":  {[]report{{1, len(statuses)}}, false},
		"more than were refused":   {[]report{{3, refused}}, false},
		"the same ones once again": {[]report{{2, refused}, {2, refused}}, false},
	} {
		var r refusals
		for n, status := range statuses {
			r.trying(purchase{bareHook, uint64(n)})(status)
		}
		got := true
		for _, report := range c.reports {
			got = got && r.accountsFor(record.Failure{
				Component: "till", Cause: fmt.Sprint(report.count, " webhooks could not enter"),
				Value: fmt.Appendf(nil, `{"who":%q,"n":%d}`, bareHook, report.last),
			})
		}
		if got != c.want {
			t.Errorf("%s: excused is %v", name, got)
		}
	}
}

func TestAReportOfThousandsOfWebhooksIsRead(t *testing.T) {
	var r refusals
	r.count(purchase{keyedHook, 1}, 1500)
	report := record.Failure{Component: "till", Cause: "1,200 webhooks could not enter", Value: []byte(`{"who":"keyed-hook","n":1}`)}
	if first, second := r.accountsFor(report), r.accountsFor(report); !first || second {
		t.Errorf("of two reports, the first is excused: %v, and the second: %v", first, second)
	}
}
