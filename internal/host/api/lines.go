package api

import (
	"bufio"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"math"
	"net/http"
	"strconv"
	"time"

	"github.com/hearthnet/bodyline/api"
	"github.com/hearthnet/bodyline/client"
	"github.com/hearthnet/bodyline/internal/client/protocol"
	"github.com/hearthnet/bodyline/internal/core/body"
	"github.com/hearthnet/bodyline/internal/core/timing"
	"github.com/hearthnet/bodyline/internal/host"
	"github.com/hearthnet/bodyline/internal/host/access"
	"github.com/hearthnet/bodyline/internal/host/stream"
)

// lastWords is how long a stream that was ended has to say why, and to acknowledge.
const lastWords = 2 * time.Second

// lineStream is a response of JSON lines. It is fed by the same client that programs use, joined
// to a session on this host, so curl gets the same outcomes as they do.
type lineStream struct {
	request *Request
	ctx     context.Context
	client  *client.Client
	started bool
	// events is nil unless the lines are those of server-sent events.
	events *eventWriter
}

func (r *Request) takeStreamPlace() (release func(), _ error) {
	if !r.places.streams.TryAcquire(1) {
		return nil, &api.Error{Code: body.Busy, RetryAfter: time.Second, Reason: fmt.Sprintf("this host serves at most %d streams and calls of one Body over plain HTTP", maxStreams)}
	}
	return func() { r.places.streams.Release(1) }, nil
}

func streamLines(r *Request, run func(*lineStream) error) (any, error) {
	if r.Grant.Role == "" {
		return nil, r.Grant.Allow(api.Use)
	}
	release, err := r.takeStreamPlace()
	if err != nil {
		return nil, err
	}
	defer release()
	c, ctx, done := stream.LocalClient(r.Context(), r.Context(), r.Grant, r.intake)
	defer done()
	controller := http.NewResponseController(r.Writer)
	if err := controller.EnableFullDuplex(); err != nil {
		return nil, err
	}
	// The request may be left half read, and with deadlines on its connection.
	r.Writer.Header().Set("Connection", "close")
	defer func() { _ = controller.SetReadDeadline(time.Now().Add(lastWords)) }()
	defer context.AfterFunc(ctx, func() { _ = controller.SetWriteDeadline(time.Now().Add(lastWords)) })()

	s := &lineStream{request: r, ctx: ctx, client: c}
	s.events, _ = r.Writer.(*eventWriter)
	err = run(s)
	if err != nil && ctx.Err() != nil {
		err = access.WithDoubt(context.Cause(ctx), access.AsFailure(err).Unsure)
	}
	if err == nil || s.started {
		s.start()
		if err != nil && s.events != nil {
			s.events.problem(access.AsFailure(err))
		} else if err != nil {
			_ = json.NewEncoder(r.Writer).Encode(api.Problem{Error: access.AsFailure(err)})
		}
		return nil, nil
	}
	return nil, err
}

func (s *lineStream) start() {
	switch {
	case s.started:
	case s.events != nil:
		setType(s.events, eventsType)
		s.events.Header().Set("X-Accel-Buffering", "no") // or nginx holds events back
	default:
		setType(s.request.Writer, "application/jsonl")
	}
	s.started = true
}

// Write sends bytes at once.
func (s *lineStream) Write(p []byte) (int, error) {
	w := s.request.Writer
	s.start()
	if len(p) > protocol.LargeBytes { // It takes room that others wait for.
		return pacedWriter{w, timing.LargeTurn}.Write(p)
	}
	n, err := w.Write(p)
	return n, cmp.Or(err, http.NewResponseController(w).Flush())
}

func send(r *Request) (any, error) {
	options := client.SenderOptions{Name: r.URL.Query().Get("sender")}
	var err error
	if options.Timeout, err = duration("timeout", r.URL.Query().Get("timeout"), client.DefaultTimeout); err != nil {
		return nil, err
	}
	heldBack, err := flag(r, "held_back")
	if err != nil {
		return nil, err
	}
	return streamLines(r, func(s *lineStream) error {
		out := client.JSONLines[client.Outcome]{Writer: bufio.NewWriterSize(s, 16<<10)}
		_ = http.NewResponseController(r.Writer).SetReadDeadline(time.Time{}) // Lines may be any time apart.
		text := r.intake.Lines(r.Request.Body, r.cutReading, options)
		if heldBack {
			return s.client.SendLines(s.ctx, r.PathValue("input"), options, text, withHeldBack{out})
		}
		return s.client.SendLines(s.ctx, r.PathValue("input"), options, text, out)
	})
}

func flag(r *Request, name string) (bool, error) {
	given := r.URL.Query().Get(name)
	if given != "" && given != "true" && given != "false" {
		return false, api.Errorf(body.Rejected, "%s must be true or false, not %q", name, given)
	}
	return given == "true", nil
}

// withHeldBack adds lines that are no outcome, so only a client that asks gets them.
type withHeldBack struct {
	client.JSONLines[client.Outcome]
}

func (p withHeldBack) PrintHeldBack(reason string) error {
	return json.NewEncoder(p).Encode(map[string]string{"held_back": reason})
}

type opener func(context.Context, *client.Client, client.ReceiverOptions) (*client.Receiver, error)

func recv(r *Request) (any, error) {
	return deliver(r, func(ctx context.Context, c *client.Client, options client.ReceiverOptions) (*client.Receiver, error) {
		return c.Receiver(ctx, r.PathValue("output"), options)
	})
}

func watch(r *Request) (any, error) {
	return deliver(r, func(ctx context.Context, c *client.Client, options client.ReceiverOptions) (*client.Receiver, error) {
		options.Watch = true
		return c.Receiver(ctx, r.PathValue("output"), options)
	})
}

func tap(r *Request) (any, error) {
	return deliver(r, func(ctx context.Context, c *client.Client, options client.ReceiverOptions) (*client.Receiver, error) {
		return c.Tap(ctx, r.PathValue("from"), r.PathValue("to"), options)
	})
}

// deliver acknowledges only if asked to, since bytes written to a socket may never be read.
func deliver(r *Request, open opener) (any, error) {
	after, err := r.number("after")
	if err != nil {
		return nil, err
	}
	count, err := r.number("count")
	if err != nil {
		return nil, err
	}
	if count == nil {
		count = new(uint64(math.MaxInt64))
	}
	acknowledging, err := flag(r, "ack")
	if err != nil {
		return nil, err
	}
	return streamLines(r, func(s *lineStream) error {
		options := client.ReceiverOptions{After: after, Stream: r.URL.Query().Get("stream")}
		if s.events != nil {
			if err := resume(r, &options); err != nil {
				return err
			}
		}
		receiver, err := open(s.ctx, s.client, options)
		if err != nil {
			return err
		}
		if reader := receiver.Reader(); reader != 0 {
			r.Writer.Header().Set("Bodyline-Reader", strconv.FormatUint(reader, 10))
		}
		if _, err = s.Write(nil); err == nil && *count > 0 {
			inTouch, stop := whileInTouch(s.ctx, r.Body)
			if s.events != nil {
				err = drainEvents(inTouch, s, receiver, *count)
			} else {
				err = drainLines(inTouch, s, receiver, *count, acknowledging)
			}
			if err != nil && inTouch.Err() != nil {
				err = context.Cause(inTouch)
			}
			stop()
		}
		ctx, cancel := context.WithTimeout(context.WithoutCancel(s.ctx), access.CatchUp)
		defer cancel()
		if closeErr := receiver.Close(ctx); err == nil {
			return closeErr
		}
		return err
	})
}

// outOfTouch is how long a stream waits for a majority. That outlasts an election.
const outOfTouch = 10 * time.Second

// whileInTouch ends once the member has long been without a majority. The Body may be going on
// elsewhere, and to the caller this silence is the same as an idle output's.
func whileInTouch(parent context.Context, b *host.Body) (_ context.Context, stop func()) {
	ctx, cancel := context.WithCancelCause(parent)
	go func() {
		for heard := time.Now(); time.Since(heard) < outOfTouch; {
			select {
			case <-ctx.Done():
				return
			case <-time.After(time.Second):
			}
			if status, err := access.MemberStatus(ctx, b); err == nil && status.Majority {
				heard = time.Now()
			}
		}
		cancel(api.Errorf(body.Unavailable, "this member has reached no majority for %v; another may do", outOfTouch))
	}()
	return ctx, func() { cancel(nil) }
}

func ack(r *Request) (any, error) {
	var ack protocol.Ack
	if err := r.Decode(&ack); err != nil {
		return nil, err
	}
	if !r.Grant.Scope.HasOutput(ack.Output) {
		return nil, access.ErrConfined
	}
	return done, stream.Acknowledge(r.Context(), r.Body, ack)
}

// number reads an optional parameter.
func (r *Request) number(name string) (*uint64, error) {
	text := r.URL.Query().Get(name)
	if text == "" {
		return nil, nil
	}
	n, err := strconv.ParseUint(text, 10, 63)
	if err != nil {
		return nil, api.Errorf(body.Rejected, "%s must be a whole number, not %q", name, text)
	}
	return &n, nil
}

func duration(name, text string, fallback time.Duration) (time.Duration, error) {
	if text == "" {
		return fallback, nil
	}
	d, err := time.ParseDuration(text)
	if err != nil || d <= 0 {
		return 0, api.Errorf(body.Rejected, "%s must be a positive duration such as 30s, not %q", name, text)
	}
	return d, nil
}
