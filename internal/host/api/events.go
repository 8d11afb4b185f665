package api

import (
	"bufio"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/hearthnet/bodyline/api"
	"github.com/hearthnet/bodyline/client"
	"github.com/hearthnet/bodyline/internal/core/body"
	"github.com/hearthnet/bodyline/internal/host/access"
)

const (
	eventsType = "text/event-stream"
	// keepAliveEvery is well within the time for which proxies and routers keep a silent connection.
	keepAliveEvery = 15 * time.Second
	// pulseHeader asks for an empty line at every pulseEvery, so that an idle output can be told from a silent host. Earlier hosts ignore it.
	pulseHeader, pulseEvery = "Bodyline-Pulse", 3 * time.Second
	// retryField has an EventSource come back after a second.
	retryField = "retry: 1000\n"
)

func wantsEvents(r *http.Request) bool {
	return r.Method == http.MethodGet && strings.Contains(strings.ToLower(strings.Join(r.Header.Values("Accept"), ",")), eventsType)
}

// handleFollowing adds a route that gives JSON lines or server-sent events.
func (s *Server) handleFollowing(pattern string, handler Handler) {
	parameters := []string{"after", "stream", "count", "token", "body"}
	guarded := s.guard(api.Watch, func(r *Request) (any, error) {
		if err := checkQuery(r.URL.RawQuery, parameters); err != nil {
			return nil, err
		}
		// An EventSource can set no header. Addresses end up in logs, so one may hold only a token that can do little.
		if r.URL.Query().Has("token") && (r.Grant.Role != api.Watch || r.Grant.Scope == nil) {
			return nil, api.Errorf(api.Forbidden,
				"an address may hold only a token from `bodyline token issue NAME --role watch --output OUTPUT`; revoke this one if the address was logged")
		}
		return handler(r)
	})
	s.Mux.HandleFunc(pattern, func(w http.ResponseWriter, r *http.Request) {
		if token := r.URL.Query().Get("token"); token != "" {
			r.Header.Set("Authorization", "Bearer "+token)
		}
		if wantsEvents(r) {
			w = &eventWriter{w}
		}
		guarded(w, r)
	})
}

// eventWriter marks a response that is to be made of events.
type eventWriter struct{ http.ResponseWriter }

// Unwrap is for http.ResponseController.
func (w *eventWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }

// problem writes the event with which a stream ends.
func (w *eventWriter) problem(failure *api.Error) {
	setType(w, eventsType)
	text, _ := json.Marshal(api.Problem{Error: failure}) // It holds only strings and numbers.
	fmt.Fprintf(w, "%sevent: problem\ndata: %s\n\n", retryField, text)
}

// resume has an EventSource carry on from its last event, whatever its address first asked for.
func resume(r *Request, options *client.ReceiverOptions) error {
	id := r.Header.Get("Last-Event-ID")
	if id == "" {
		return nil
	}
	stream, seq, _ := strings.Cut(id, ":")
	after, err := strconv.ParseUint(seq, 10, 63)
	if err != nil || stream == "" {
		return api.Errorf(body.Rejected, "Last-Event-ID must be the id of an event, not %q", id)
	}
	options.Stream, options.After = stream, &after
	return nil
}

// keptAlive is a client.Printer that can also write between deliveries.
type keptAlive struct {
	mu    sync.Mutex
	out   *bufio.Writer
	print func(client.Delivery) error
}

// drainEvents first says where the stream starts, so that a client that loses it before any value misses none.
func drainEvents(ctx context.Context, s *lineStream, receiver *client.Receiver, count uint64) error {
	out := bufio.NewWriterSize(s, 16<<10)
	p := &keptAlive{out: out, print: func(d client.Delivery) error {
		event := append(append(append(out.AvailableBuffer(), "id: "...), d.Stream...), ':')
		event = append(strconv.AppendUint(event, d.Seq, 10), "\ndata: "...)
		_, err := out.Write(append(d.AppendJSON(event), "\n\n"...))
		return err
	}}
	stream, after := receiver.Place()
	if err := p.say(fmt.Sprintf("%sevent: start\nid: %s:%d\ndata: {}\n\n", retryField, stream, after)); err != nil {
		return err
	}
	defer p.repeat(":\n\n", keepAliveEvery)()
	return receiver.Drain(ctx, count, false, p)
}

// drainLines adds empty lines only for a client that asks, since others take each line for a delivery.
func drainLines(ctx context.Context, s *lineStream, receiver *client.Receiver, count uint64, acknowledging bool) error {
	lines := client.JSONLines[client.Delivery]{Writer: bufio.NewWriterSize(s, 16<<10)}
	if s.request.Header.Get(pulseHeader) != "true" {
		return receiver.Drain(ctx, count, acknowledging, lines)
	}
	p := &keptAlive{out: lines.Writer, print: lines.Print}
	defer p.repeat("\n", pulseEvery)()
	return receiver.Drain(ctx, count, acknowledging, p)
}

func (p *keptAlive) repeat(text string, every time.Duration) (stop func()) {
	done := make(chan struct{})
	var keeping sync.WaitGroup
	keeping.Go(func() {
		for ticks := time.Tick(every); ; {
			select {
			case <-done:
				return
			case <-ticks:
				_ = p.say(text) // The request ends with its connection.
			}
		}
	})
	return func() {
		close(done)
		keeping.Wait()
	}
}

func (p *keptAlive) say(text string) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	_, err := p.out.WriteString(text)
	return cmp.Or(err, p.out.Flush())
}

// Print implements client.Printer.
func (p *keptAlive) Print(d client.Delivery) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.print(d)
}

// Flush implements client.Printer.
func (p *keptAlive) Flush() error { return p.say("") }

// isPassing reports whether asking again may help. An EventSource does that only after the status 200.
func isPassing(err error) bool {
	status := statusOf[access.AsFailure(err).Code]
	return status == 0 || status == http.StatusServiceUnavailable || status == http.StatusTooManyRequests
}
