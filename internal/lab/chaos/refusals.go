package chaos

import (
	"encoding/json"
	"net/http"
	"regexp"
	"strconv"
	"strings"
	"sync"

	"github.com/hearthnet/bodyline/internal/core/record"
)

// refusals holds the hosts' reports of refused webhooks against what their senders were answered.
// Promise 1 allows the refusals: a side without a majority "refuses new values". It allows no report of one that never was.
type refusals struct {
	mutex sync.Mutex
	// possible counts the tries at each request that were refused, or have had no answer.
	possible map[purchase]int
	// unreported is their sum, less those that reports have counted.
	unreported int
}

// purchase is one request of a customer.
type purchase struct {
	Who string
	N   uint64
}

// trying is called before a webhook is sent. The caller passes the answer's status to the result, or 0 if there was none.
func (r *refusals) trying(p purchase) (answered func(status int)) {
	r.count(p, 1)
	return func(status int) {
		if status == http.StatusOK || status == http.StatusGatewayTimeout {
			r.count(p, -1)
		}
	}
}

func (r *refusals) count(p purchase, tries int) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.possible == nil {
		r.possible = map[purchase]int{}
	}
	r.possible[p] += tries
	r.unreported += tries
	if r.possible[p] == 0 {
		delete(r.possible, p)
	}
}

var refusedWebhooks = regexp.MustCompile(`^([\d,]+) webhooks? could not enter`)

// accountsFor reports whether a failure is a report of webhooks that can all have been refused, and that no earlier one has counted.
func (r *refusals) accountsFor(failure record.Failure) bool {
	match := refusedWebhooks.FindStringSubmatch(failure.Cause)
	var last purchase
	if failure.Component != "till" || match == nil || json.Unmarshal(failure.Value, &last) != nil {
		return false
	}
	count, err := strconv.Atoi(strings.ReplaceAll(match[1], ",", ""))
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if err != nil || count > r.unreported || r.possible[last] == 0 {
		return false
	}
	r.unreported -= count
	return true
}
