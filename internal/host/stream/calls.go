package stream

import (
	"context"
	"slices"
	"strings"

	"github.com/hearthnet/bodyline/api"
	"github.com/hearthnet/bodyline/internal/client/protocol"
	"github.com/hearthnet/bodyline/internal/core/body"
	"github.com/hearthnet/bodyline/internal/core/graph"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/shape"
	"github.com/hearthnet/bodyline/internal/host"
	"github.com/hearthnet/bodyline/internal/host/access"
)

// answer carries out one request from a stream connection.
func answer(ctx context.Context, grant access.Grant, call protocol.Call) protocol.Reply {
	var reply protocol.Reply
	b := grant.Body
	err := grant.Allow(api.Use)
	switch {
	case call.Watch != nil:
		reply, err = followOutput(ctx, b, *call.Watch)
	case call.Tap != nil:
		reply, err = followConnection(ctx, b, *call.Tap)
	case err != nil:
	case call.OpenSender != nil:
		reply.Sender, reply.Type, err = openSender(ctx, grant, call.OpenSender)
	case call.CloseSender != nil:
		_, err = access.Submit(ctx, b, record.Command{CloseSender: call.CloseSender})
	case call.OpenReader != nil:
		reply.Follow, err = openReader(ctx, grant, call.OpenReader)
	case call.Ack != nil:
		err = Acknowledge(ctx, b, *call.Ack)
	default:
		err = api.Errorf(body.Rejected, "this host does not know that request")
	}
	if err != nil {
		return protocol.Reply{Err: access.AsFailure(err)}
	}
	return reply
}

// openSender goes to the leader first, as this member's program may be behind.
func openSender(ctx context.Context, grant access.Grant, open *record.OpenSender) (*record.Sender, string, error) {
	b, opening := grant.Body, access.Submit
	if open.Name != "" {
		opening = takeOver
	}
	result, err := opening(ctx, b, record.Command{OpenSender: open})
	if err != nil {
		return nil, "", withChoices(err, grant, open.Input, shape.Input)
	}
	input, err := arrived(ctx, b, open.Input)
	if err != nil {
		return nil, "", access.WithDoubt(err, open.Name != "")
	}
	return result.Sender, input.Inbox, nil
}

func openReader(ctx context.Context, grant access.Grant, open *record.OpenReader) (*body.Follow, error) {
	b := grant.Body
	result, err := takeOver(ctx, b, record.Command{OpenReader: open})
	if err != nil {
		return nil, withChoices(err, grant, open.Output, shape.Output)
	}
	follow := &body.Follow{Component: open.Output, Outbox: true, Reader: open.Reader, Next: result.Cursor + 1}
	if open.Output == shape.Errors {
		return follow, nil
	}
	output, err := arrived(ctx, b, open.Output)
	if err != nil {
		return nil, access.WithDoubt(err, true)
	}
	follow.Type = output.Outbox
	return follow, nil
}

// takeOver submits an opening that shuts out an earlier one. It is for the client to try again if that is Stale.
func takeOver(ctx context.Context, b *host.Body, opening record.Command) (record.Result, error) {
	ctx, err := access.UpToDate(ctx, b)
	if err != nil {
		return record.Result{}, err
	}
	return access.Submit(ctx, b, opening)
}

// arrived waits for a component that the leader has shown to exist.
func arrived(ctx context.Context, b *host.Body, name string) (found *shape.Component, err error) {
	ctx, cancel := context.WithTimeout(ctx, access.CatchUp)
	defer cancel()
	err = access.UntilBuilt(ctx, b, func() bool {
		if program := b.Program(); program != nil && program.Hash == b.View().Program {
			found, _ = access.Find(program, name)
		}
		return found != nil
	})
	if err != nil {
		return nil, api.Errorf(body.Unavailable, "this host has not received the program yet")
	}
	return found, nil
}

// withChoices adds, to the rejection of an unknown name, the names that would do.
func withChoices(err error, grant access.Grant, name string, edge shape.Edge) error {
	failure, program := access.AsFailure(err), grant.Body.Program()
	if failure.Code != body.Rejected || program == nil || grant.Scope != nil {
		return err
	}
	var names []string
	for _, c := range program.Components {
		if c.Edge == edge && !c.Hears {
			names = append(names, c.Name)
		}
	}
	if len(names) == 0 || len(names) > 12 || name == shape.Errors || slices.Contains(names, name) {
		return err
	}
	return api.Errorf(body.Rejected, "%s; it has %s", failure.Reason, strings.Join(names, ", "))
}

// Acknowledge saves that an output's reader has taken its values up to a number.
func Acknowledge(ctx context.Context, b *host.Body, ack protocol.Ack) error {
	if _, effect := b.View().Tenures[ack.Output]; effect {
		return api.Errorf(api.Forbidden, "only its own host confirms the actions of %s", ack.Output)
	}
	if ack.Reader == 0 {
		answer, err := access.Ask(ctx, b, body.Question{Stream: &graph.StreamName{Component: ack.Output, Outbox: true}, Current: true})
		switch {
		case err != nil:
			return err
		case answer.Reader == 0:
			return api.Errorf(body.Rejected, "no output named %q has had a reader", ack.Output)
		case answer.Reused != 0 && ack.Seq >= answer.Reused:
			return api.Errorf(body.Rejected, "number %d of %s may have meant another value before a recovery or a rename; resume with `recv --after` first", ack.Seq, ack.Output)
		}
		ack.Reader = answer.Reader
	}
	_, err := access.Submit(ctx, b, record.Command{Ack: &record.Ack{Component: ack.Output, Reader: ack.Reader, Seq: ack.Seq}})
	return err
}

func followOutput(ctx context.Context, b *host.Body, name string) (protocol.Reply, error) {
	follow := body.Follow{Component: name, Outbox: true}
	if name == shape.Errors {
		return fromNow(ctx, b, follow)
	}
	program, err := Latest(ctx, b)
	if err != nil {
		return protocol.Reply{}, err
	}
	output, err := access.Find(program, name)
	if err != nil {
		return protocol.Reply{}, err
	}
	if follow.Type = output.Outbox; follow.Type == "" {
		return protocol.Reply{}, api.Errorf(body.Rejected, "%s is no output; tap one of its connections instead", name)
	}
	return fromNow(ctx, b, follow)
}

// Latest returns the leader's program, since a name that this member lacks may have been added without it.
func Latest(ctx context.Context, b *host.Body) (*body.Program, error) {
	if _, err := access.Ask(ctx, b, body.Question{Current: true}); err != nil {
		return nil, err
	}
	return access.Deployed(ctx, b)
}

// fromNow fixes where a watcher starts, so that no value is passed over in silence if it has to
// move to another member before its first. The numbers are those of one stream, whatever later gets its name.
func fromNow(ctx context.Context, b *host.Body, follow body.Follow) (protocol.Reply, error) {
	answer, err := access.Ask(ctx, b, body.Question{Stream: new(follow.Name()), Current: true})
	if err != nil {
		return protocol.Reply{}, err
	}
	follow.Stream = answer.Stream
	next, err := access.OnLoop(ctx, b, func(m *body.Member, done func(uint64, *body.Error)) { m.Locate(follow, done) })
	if err != nil {
		return protocol.Reply{}, err
	}
	follow.Next = next
	return protocol.Reply{Follow: &follow}, nil
}

func followConnection(ctx context.Context, b *host.Body, tap protocol.Tap) (protocol.Reply, error) {
	program, err := Latest(ctx, b)
	if err != nil {
		return protocol.Reply{}, err
	}
	reader, err := access.Find(program, tap.To)
	if err != nil {
		return protocol.Reply{}, err
	}
	names := access.Sources(program, reader)
	i := slices.Index(names, tap.From)
	if i < 0 {
		i = slices.IndexFunc(reader.From, func(l shape.Link) bool {
			return program.Components[l.Written(program.Components).Component].Name == tap.From
		})
	}
	if i < 0 {
		return protocol.Reply{}, api.Errorf(body.Rejected, "%s does not read from %q; it reads from [%s]", tap.To, tap.From, strings.Join(names, ", "))
	}
	source := &program.Components[reader.From[i].Component]
	port := source.Ports[reader.From[i].Port]
	return fromNow(ctx, b, body.Follow{Component: source.Name, Port: port.Name, Type: port.Type, To: reader.Name})
}
