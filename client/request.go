package client

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"time"

	"github.com/hearthnet/bodyline/api"
	"github.com/hearthnet/bodyline/internal/core/service"
)

// reach says who may answer a request.
type reach int

const (
	anyMember  reach = iota
	homeOnly         // the client's own host, about the Body
	hostItself       // the client's own host, about no Body
)

// headStart is how long the client's own host has to answer before the others are dialled.
const headStart = 500 * time.Millisecond

// probePause is how long a request goes unanswered between checks that its host is still there.
const probePause = time.Second

func fetch[T any](ctx context.Context, c *Client, method, path string, message any) (*T, error) {
	result := new(T)
	if err := c.request(ctx, anyMember, method, path, message, decodeInto(result)); err != nil {
		return nil, err
	}
	return result, nil
}

func (c *Client) post(ctx context.Context, path string, message any) error {
	return c.request(ctx, anyMember, http.MethodPost, path, message, nil)
}

func decodeInto(result any) func(io.Reader) error {
	return func(r io.Reader) error { return json.NewDecoder(r).Decode(result) }
}

// request asks one member after another, for as long as each is sure that it did nothing, or the request is repeatable.
func (c *Client) request(ctx context.Context, who reach, method, path string, message any, read func(io.Reader) error) (err error) {
	unsure := false
	defer func() {
		if failure, _ := errors.AsType[*api.Error](err); unsure && err != nil {
			doubted := *cmp.Or(failure, api.Errorf(service.Unavailable, "%v", err))
			doubted.Unsure, err = true, &doubted
		}
	}()
	if c.noBody != nil && who != hostItself {
		return c.noBody
	}
	content, err := json.Marshal(message)
	if err != nil {
		return err
	}
	if message == nil {
		content = nil
	}
	c.mu.Lock()
	targets := c.targets()
	c.mu.Unlock()
	if who != anyMember {
		targets = slices.DeleteFunc(targets, func(t target) bool { return !c.isHome(t) })
	}
	targets = slices.DeleteFunc(targets, func(t target) bool { return t.addr == "" })
	var refusal error
	denied := false
	for dial := c.dialPatiently; ; dial = c.dialAny {
		conn, err := dial(ctx, targets)
		if err != nil {
			return cmp.Or(refusal, err)
		}
		others := slices.DeleteFunc(slices.Clone(targets), func(t target) bool { return t.key == conn.target.key })
		// Any member can answer a question, but only the one that was asked knows how a command went.
		impatient := repeatable(method, path) && len(others) > 0
		err = c.requestOn(ctx, conn, impatient, method, path, content, read)
		var failure *api.Error
		if !errors.As(err, &failure) || failure.Unsure && (!impatient || path != invitePath) {
			return err
		}
		unsure = unsure || failure.Unsure
		if failure.Case == service.Abandoned { // The host has woken, and could not tell that this client still waits.
			continue
		}
		targets = others
		// Another host may have slept through the credential's making, so its denial takes a second.
		if failure.Code == api.Denied && !denied && !c.isHome(conn.target) {
			denied, refusal = true, err
		} else if failure.Code != service.Unavailable {
			return err
		}
		refusal = cmp.Or(refusal, err)
	}
}

const invitePath = "/v1/invite"

// repeatable is so for a question, and for an invite: one whose code nobody has received lets nobody in, and expires.
func repeatable(method, path string) bool { return method == http.MethodGet || path == invitePath }

// answer is the reader that a request is given.
type answer struct {
	io.Reader
	header http.Header
}

type dialled struct {
	net.Conn
	target target
}

// dialAny connects to the client's own host if that is among the targets and answers in time.
func (c *Client) dialAny(ctx context.Context, targets []target) (dialled, error) {
	homeFailed := make(chan struct{})
	first := func(t target) bool { return c.isHome(t) && t.addr == c.home.addr }
	if !slices.ContainsFunc(targets, first) {
		close(homeFailed)
	}
	attempt := func(ctx context.Context, t target) (dialled, error) {
		if !first(t) {
			select {
			case <-homeFailed:
			case <-time.After(headStart):
			case <-ctx.Done():
			}
		}
		conn, err := c.dial(ctx, t)
		if err != nil && first(t) {
			close(homeFailed)
		}
		return dialled{conn, t}, err
	}
	return race(ctx, targets, 0, attempt, func(dialled) bool { return true })
}

// silence returns once a host no longer answers a handshake, or ctx ends. That tells a host that
// is gone from one that is slow to reply.
func (c *Client) silence(ctx context.Context, t target) error {
	for {
		select {
		case <-time.After(probePause):
		case <-ctx.Done():
			return nil
		}
		conn, err := paced(ctx, t, c.dial)
		if err != nil {
			return errors.New("the host fell silent")
		}
		conn.Close()
	}
}

func (c *Client) isHome(t target) bool { return t.key == c.home.key }

func (c *Client) requestOn(ctx context.Context, conn dialled, impatient bool, method, path string, content []byte, read func(io.Reader) error) error {
	defer conn.Close()
	ctx, giveUp := context.WithCancelCause(ctx)
	defer giveUp(nil)
	if impatient {
		go func() { giveUp(c.silence(ctx, conn.target)) }()
	}
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	request, err := c.newRequest(method, path, bytes.NewReader(content))
	if err != nil {
		return err
	}
	request.Header.Set("Content-Type", "application/json")
	response, err := exchange(conn, bufio.NewReader(conn), request)
	var failure *api.Error
	if errors.As(err, &failure) {
		return err
	}
	if err != nil {
		reason := fmt.Sprintf("no answer from %s: %v", conn.target.addr, cmp.Or(context.Cause(ctx), err))
		return &api.Error{Code: service.Unavailable, Reason: reason, Unsure: method != http.MethodGet}
	}
	if read == nil {
		return nil
	}
	if err := read(answer{response.Body, response.Header}); err != nil {
		return cmp.Or(context.Cause(ctx), err)
	}
	return nil
}
