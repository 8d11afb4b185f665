package chaos

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/hearthnet/bodyline/api"
	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/core/wire"
	"github.com/hearthnet/bodyline/internal/host/transport"
	"github.com/hearthnet/bodyline/internal/lab"
	"github.com/hearthnet/bodyline/internal/lab/history"
)

// till adds a keyed count to the program, and plays its customers by plain HTTP, with none of the Go client's code.
// They make calls and webhooks at one host after another. A watcher follows the receipts as server-sent events,
// at another host each second, and every host is asked for the counts.
type till struct {
	*observer
	hookToken string
	customers map[string]*history.Customer

	mutex sync.Mutex
	desks []*desk

	// Only the watcher uses these.
	lastEvent string
	lastSeq   uint64
}

// desk is one host's API.
type desk struct {
	contact
	client *http.Client
}

type receipt struct {
	Who      string
	N, Count uint64
}

const (
	// The customers make calls, webhooks with an Idempotency-Key, and webhooks without.
	caller, keyedHook, bareHook = "caller", "keyed-hook", "bare-hook"
	buyEvery                    = 40 * time.Millisecond
	// The output keeps the receipts of half a minute or more, in which a client tries dozens of hosts.
	tillSource = `
input "till" { type = { call = string, who = string, n = int } }

fold "takings" {
  from  = till
  key   = value.who
  start = 0
  next  = state + 1
  emit  = { call = value.call, who = value.who, n = value.n, count = state }
}

output "receipts" {
  from = takings
  keep = 3000
}
`
)

func newTill(o *observer) *till {
	t := &till{observer: o, customers: map[string]*history.Customer{}}
	for _, who := range []string{caller, keyedHook, bareHook} {
		t.customers[who] = o.checker.Customer(who, who != bareHook)
	}
	return t
}

// open lets the clients use a host, and reads the counts there, until ctx ends.
func (t *till) open(ctx context.Context, c contact) {
	pinned := transport.ClientConfig(nil, func(key ident.Key) bool { return key.String() == c.key })
	d := &desk{c, &http.Client{Transport: &http.Transport{TLSClientConfig: pinned, MaxIdleConnsPerHost: 8}}}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.desks = append(t.desks, d)
	context.AfterFunc(ctx, func() {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		if d.client.CloseIdleConnections(); len(t.desks) > 1 {
			t.desks = slices.DeleteFunc(t.desks, func(other *desk) bool { return other == d })
		}
	})
	t.every(ctx, 2*readEvery, func() { t.readCounts(d) })
}

func (t *till) anyDesk() *desk {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.desks[rand.IntN(len(t.desks))]
}

func (t *till) begin() error {
	token, err := t.entrance().IssueToken(t.ctx, "till", api.Hook)
	if err != nil {
		return fmt.Errorf("issuing a webhook's token: %w", err)
	}
	t.hookToken = token.Token
	for who := range t.customers {
		t.every(t.ctx, buyEvery, func() { t.buy(who) })
	}
	t.every(t.ctx, retryAfter, t.watch)
	return nil
}

// request gives up after readLimit, so that a paused host wakes to tries that have since been made elsewhere.
// The status is 0 if there was no whole answer. A header that is empty is left out.
func (t *till) request(d *desk, method, path, content string, header map[string]string) (status int, answer []byte) {
	ctx, cancel := context.WithTimeout(t.ctx, readLimit)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, method, "https://"+d.addr+path, strings.NewReader(content))
	if err != nil {
		panic(err)
	}
	request.Header.Set("Authorization", "Bearer "+t.token)
	for name, value := range header {
		if value != "" {
			request.Header.Set(name, value)
		}
	}
	response, err := d.client.Do(request)
	if err != nil {
		return 0, nil
	}
	defer response.Body.Close()
	if answer, err = io.ReadAll(response.Body); err != nil {
		return 0, answer
	}
	return response.StatusCode, answer
}

// buy makes a customer's next request. One with a key is repeated until it has entered, and at times after that too.
func (t *till) buy(who string) {
	n, d := t.customers[who].Next(), t.anyDesk()
	barred := t.checker.Barred(d.name)
	entered := t.try(d, who, n)
	if entered && barred != nil && barred() {
		t.checker.Report(history.Minority, "%s took request %d of %s without a majority", d.name, n, who)
	}
	for who != bareHook && (!entered || rand.IntN(8) == 0) && lab.Sleep(t.ctx, buyEvery) == nil {
		entered = t.try(t.anyDesk(), who, n) || entered
	}
}

func (t *till) try(d *desk, who string, n uint64) (entered bool) {
	customer, header := t.customers[who], map[string]string{}
	path, content := "/v1/call/till", map[string]any{"who": who, "n": n}
	answered := func(int) {}
	if who != caller {
		path, content["call"], header["Authorization"] = "/v1/hook/till", "", "Bearer "+t.hookToken
		answered = t.refusals.trying(purchase{who, n})
	}
	if who != bareHook {
		header["Idempotency-Key"] = fmt.Sprint(who, n)
	}
	status, answer := t.request(d, http.MethodPost, path, string(wire.MustJSON(content)), header)
	answered(status)
	switch status {
	case 0, http.StatusGatewayTimeout:
	case http.StatusOK:
		if customer.Entered(n); who == caller {
			var r receipt
			if json.Unmarshal(answer, &r) != nil || r.Who != who {
				t.checker.Report(history.WrongResult, "%s answered request %d of %s with %.200s", d.name, n, who, answer)
			}
			customer.Answered(d.name, n, r.N, r.Count)
		}
	case http.StatusBadRequest, http.StatusNotFound, http.StatusUnprocessableEntity: // A real client would not try again.
		t.checker.Report(history.FalseRefusal, "%s answered request %d of %s with %d: %.200s", d.name, n, who, status, answer)
	default:
		customer.Refused(n)
	}
	return status == http.StatusOK
}

func (t *till) readCounts(d *desk) {
	showed := map[string]func(uint64){}
	for who, customer := range t.customers {
		showed[who] = customer.Count.Read(d.name)
	}
	status, answer := t.request(d, http.MethodGet, "/v1/values/takings", "", nil)
	if status != http.StatusOK {
		return
	}
	var values struct {
		Components [1]struct{ Keys map[string]uint64 }
	}
	if json.Unmarshal(answer, &values) != nil {
		t.checker.Report(history.WrongResult, "%s showed %.200s in place of the counts", d.name, answer)
	}
	for who, show := range showed {
		show(values.Components[0].Keys[who])
	}
}

// watch resumes from the last whole event, as an EventSource does.
func (t *till) watch() {
	d := t.anyDesk()
	_, stream := t.request(d, http.MethodGet, "/v1/watch/receipts?after=0", "", map[string]string{"Accept": "text/event-stream", "Last-Event-ID": t.lastEvent})
	event := map[string]string{}
	for lines := bufio.NewScanner(bytes.NewReader(stream)); lines.Scan(); {
		if field, value, _ := strings.Cut(lines.Text(), ": "); field != "" {
			event[field] = value
			continue
		}
		if event["id"] != "" {
			if t.lastEvent = event["id"]; event["event"] == "" {
				t.take(d, event["data"])
			}
		}
		clear(event)
	}
}

func (t *till) take(d *desk, data string) {
	var line struct {
		Seq   uint64
		Value receipt
	}
	if json.Unmarshal([]byte(data), &line) != nil || line.Seq != t.lastSeq+1 || t.customers[line.Value.Who] == nil {
		t.checker.Report(history.Sequence, "%s gave the event %.200s after receipt %d", d.name, data, t.lastSeq)
	} else {
		t.customers[line.Value.Who].Receipt(line.Value.N, line.Value.Count)
	}
	t.lastSeq = line.Seq
}

// finish requires that a healed Body serves each customer again. That also shows up any earlier request without its receipt.
func (t *till) finish() {
	for who, customer := range t.customers {
		if !lab.Await(t.ctx, lab.Patience, customer.Served()) {
			t.checker.Report(history.Stuck, "no new request of %s gets a receipt", who)
		}
	}
}
