package web

import (
	"context"
	"encoding/json"
	"strings"

	"github.com/hearthnet/bodyline/api"
	"github.com/hearthnet/bodyline/internal/core/body"
	"github.com/hearthnet/bodyline/internal/core/ledger"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/shape"
	"github.com/hearthnet/bodyline/internal/core/wire"
	"github.com/hearthnet/bodyline/internal/host"
	"github.com/hearthnet/bodyline/internal/host/access"
	"github.com/hearthnet/bodyline/internal/lang/value"
)

// A Body's standings leave out large values, so the page reads those from an output that still keeps them.

type fetchedField struct {
	seq  uint64
	json json.RawMessage
}

// fieldOfLarge returns a tile's field of an output's last value, or nil if that is not kept or the field is large too.
func (h *home) fieldOfLarge(ctx context.Context, t *boardTile, kept *api.Standing) json.RawMessage {
	if known := h.large[t]; known.seq == kept.Flow.Out {
		return known.json
	}
	output, err := access.Find(h.board.program, kept.Name)
	if err != nil || output.Edge != shape.Output || kept.Flow.Unacknowledged == 0 {
		return nil
	}
	v, of, err := fieldFrom(ctx, h.body, output, kept.Flow.Out, t.Field)
	if err != nil {
		return nil
	}
	text, whole := of.AppendJSONWithin(nil, v, ledger.MaxHeardBytes)
	if !whole {
		text = nil
	}
	h.large[t] = fetchedField{kept.Flow.Out, text}
	return text
}

// fieldFrom returns a part of what valueFrom does, with its type. Any part of null is null.
func fieldFrom(ctx context.Context, b *host.Body, output *shape.Component, seq uint64, field string) (v value.Value, of *value.Type, err error) {
	encoded, err := valueFrom(ctx, b, output, seq)
	if err != nil {
		return v, nil, err
	}
	if of, err = value.ParseType(output.Outbox); err != nil {
		return v, nil, err
	}
	if v, err = of.Decode(encoded); err != nil {
		return v, nil, err
	}
	for name := range strings.SplitSeq(field, ".") {
		if i, found := of.Required().FieldIndex(name); found && !v.IsNull() {
			v, of = v.Index(i), of.Required().Fields()[i].Type
		}
	}
	return v, of, nil
}

// valueFrom returns an output's value with that number, or a later one, and acknowledges nothing.
func valueFrom(ctx context.Context, b *host.Body, output *shape.Component, seq uint64) ([]byte, error) {
	run, err := access.Alive(ctx, b)
	if err != nil {
		return nil, err
	}
	ctx, end := context.WithCancelCause(ctx)
	defer end(nil)
	values := make(chan []byte, 1)
	var following body.Subscription // The loop owns it.
	run.Do(func(m *body.Member) {
		following = m.Follow(body.Follow{Component: output.Name, Outbox: true, Next: seq, Type: output.Outbox}, func(chunk record.Chunk) {
			for encoded := range wire.Each(chunk.Values) {
				if len(values) == 0 {
					values <- append([]byte{}, encoded...)
				}
			}
		}, func(err *body.Error) { end(err) })
	})
	defer run.Do(func(*body.Member) { following.Close() })
	select {
	case encoded := <-values:
		return encoded, nil
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
}
