package api

import (
	"bytes"
	"context"
	"encoding/json"
	"net"
	"net/http"
	"net/url"
	"slices"
	"unicode/utf8"

	"github.com/hearthnet/bodyline/internal/client"
	"github.com/hearthnet/bodyline/internal/client/protocol"
	"github.com/hearthnet/bodyline/internal/core/body"
	"github.com/hearthnet/bodyline/internal/core/ledger"
	"github.com/hearthnet/bodyline/internal/core/wire"
)

// hookPattern takes GET too, since that is all that many switches and doorbells can send.
const hookPattern = "/v1/hook/{input}"

// ServeWebhooks serves the one route for webhooks by plain HTTP, until Close.
func (s *Server) ServeWebhooks(addr string) error {
	listener, err := net.Listen("tcp", addr)
	if err != nil {
		return err
	}
	mux := http.NewServeMux()
	mux.HandleFunc(hookPattern, s.hook)
	plain := s.serverOf(mux)
	context.AfterFunc(s.open, func() { plain.Close() })
	go func() { _ = plain.Serve(listener) }() // It ends only by Close.
	return nil
}

// hook takes its token from the query if need be. Addresses end up in logs and cross networks
// unencrypted, so it takes only a token that is good for nothing else.
func (s *Server) hook(w http.ResponseWriter, r *http.Request) {
	if token := r.URL.Query().Get("token"); token != "" {
		r.Header.Set("Authorization", "Bearer "+token)
	}
	s.guard(protocol.Hook, func(r *Request) (any, error) {
		switch input := r.PathValue("input"); {
		case !r.Grant.hooks(input):
			return nil, protocol.Errorf(protocol.Forbidden,
				"this webhook takes only the token from `bodyline token issue %s --role hook`; revoke this one if it travelled unencrypted", input)
		case r.Method != http.MethodGet && r.Method != http.MethodPost && r.Method != http.MethodPut:
			return nil, protocol.Errorf(body.Rejected, "a webhook takes GET, POST or PUT")
		}
		value, err := hookValue(r, r.URL.Query())
		if err != nil {
			return nil, err
		}
		r.Grant.Role = protocol.Use // for this one value
		return sendOne(r, value)
	}, "token", "value", "text")(w, r)
}

func (g Grant) hooks(input string) bool {
	return g.Role == protocol.Hook && slices.ContainsFunc(g.Body.View().Tokens, func(t ledger.Token) bool { return t.Secret == g.token && t.Name == input })
}

// hookValue returns a request's value as one line of JSON.
func hookValue(r *Request, query url.Values) (*bytes.Buffer, error) {
	var value json.RawMessage
	switch {
	case len(query["text"])+len(query["value"]) > 1:
		return nil, protocol.Errorf(body.Rejected, "give one value, not several")
	case !utf8.ValidString(query.Get("text")):
		return nil, protocol.Errorf(body.Rejected, "text= is not UTF-8")
	case query.Has("text"):
		value = wire.MustJSON(query.Get("text"))
	case query.Has("value"):
		value = []byte(query.Get("value"))
	default:
		if err := r.Decode(&value); err != nil {
			return nil, err
		}
	}
	var line bytes.Buffer
	if err := json.Compact(&line, value); err != nil {
		return nil, protocol.Errorf(body.Rejected, "give one value: JSON as the request's content or in value=, or a string in text= (%v)", err)
	}
	return &line, nil
}

// lastOutcome keeps what became of a single value.
type lastOutcome struct{ client.Outcome }

func (l *lastOutcome) Print(o client.Outcome) error { l.Outcome = o; return nil }
func (*lastOutcome) Flush() error                   { return nil }

// sendOne answers 200 only if the value was saved, since a device reads nothing but the status.
func sendOne(r *Request, line *bytes.Buffer) (any, error) {
	return streamLines(r, func(s *lineStream) error {
		var last lastOutcome
		err := s.client.SendLines(s.ctx, r.PathValue("input"), client.SenderOptions{}, bytes.NewReader(line.Bytes()), &last)
		switch {
		case last.Outcome.Outcome == client.Saved:
			return json.NewEncoder(s).Encode(last.Outcome)
		case last.N == 0:
			return err
		case last.Outcome.Outcome == client.Unknown:
			return &protocol.Error{Code: body.Unavailable, Reason: last.Reason, Unsure: true}
		case !misfits(r, line.Bytes()): // senders try again only after a 5xx
			return protocol.Errorf(body.Unavailable, "%s: %s", last.Outcome.Outcome, last.Reason)
		}
		return protocol.Errorf(body.Rejected, "%s: %s", last.Outcome.Outcome, last.Reason)
	})
}

// misfits reports whether a value is known not to be of its input's type.
func misfits(r *Request, text []byte) bool {
	program := r.Body.Program()
	if program == nil {
		return false
	}
	for at, c := range program.Components {
		if inbox := program.Instances[at].Inbox; c.Name == r.PathValue("input") && inbox != nil {
			_, err := inbox.FromJSON(nil, text)
			return err != nil
		}
	}
	return false
}
