package sim

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"strconv"
	"strings"
	"sync"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/host/edge"
	"github.com/hearthnet/bodyline/internal/lab/order"
)

// device takes the actions of an edited program: those of its sinks, and the real requests of its http and request blocks.
// A request is served in memory while its action holds up the simulation, so it takes no time.
type device struct {
	edge.Resources // of which nothing else is used
	mu             sync.Mutex
	// busy counts the faults under which it turns all actions away.
	busy int
	// done has the token of each action that it has carried out, and given what they said, by the first name of their effect.
	done  map[string]bool
	given map[string][]string
	// mixed is the first request whose header and body are of different programs.
	mixed error
}

func (p *process) resources() edge.Resources {
	if p.order == nil {
		return nil
	}
	return p.order.resources
}

func (d *device) Offers(string) error { return nil }

func (d *device) Dial(context.Context, string) (net.Conn, error) {
	near, far := net.Pipe()
	go d.serve(far)
	return near, nil
}

func (d *device) serve(conn net.Conn) {
	defer conn.Close()
	request, err := http.ReadRequest(bufio.NewReader(conn))
	if err != nil { // It was a probe.
		return
	}
	body, _ := io.ReadAll(request.Body) // What is missing shows in the comparison.
	effect, _, _ := strings.Cut(request.URL.Path[1:], "-")
	what, answer := order.Said(string(body))
	status := http.StatusTooManyRequests
	if d.carryOut(effect, request.Header.Get("Bodyline-Token"), what, request.Header.Get("X-Door")) {
		status = http.StatusOK
	}
	_, _ = fmt.Fprintf(conn, "HTTP/1.1 %d -\r\nConnection: close\r\nContent-Length: %d\r\n\r\n%s", status, len(answer), answer) // The action fails too.
}

// Act is that of a sink.
func (d *device) Act(_ context.Context, site component.Site, action component.Action) ([]component.Value, error) {
	if !d.carryOut(order.FirstName(site.Component()), action.Token, strconv.FormatInt(action.Value.Int(), 10), "") {
		return nil, component.NotDone(io.ErrNoProgress)
	}
	return nil, nil
}

func (d *device) carryOut(effect, token, what, door string) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	if said, _, isRequest := strings.Cut(what, " "); isRequest && said != door && d.mixed == nil {
		d.mixed = fmt.Errorf("%s sent %q with the header %q", effect, what, door)
	}
	if d.busy == 0 && !d.done[token] {
		d.done[token], d.given[effect] = true, append(d.given[effect], what)
	}
	return d.busy == 0
}

func (d *device) addBusy(n int) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.busy += n
}
