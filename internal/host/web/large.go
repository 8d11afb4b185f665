package web

import (
	"context"
	"encoding/json"
	"slices"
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

// fieldFrom returns a part of an output's value with that number, or of a later one, with its type. Any part of null is null.
func fieldFrom(ctx context.Context, b *host.Body, output *shape.Component, seq uint64, field string) (v value.Value, of *value.Type, err error) {
	chunk, err := chunkFrom(ctx, b, body.Follow{Component: output.Name, Outbox: true, Next: seq, Type: output.Outbox})
	if err != nil {
		return v, nil, err
	}
	if of, err = value.ParseType(output.Outbox); err != nil {
		return v, nil, err
	}
	if v, err = of.Decode(chunk.Values); err != nil {
		return v, nil, err
	}
	for name := range strings.SplitSeq(field, ".") {
		if i, found := of.Required().FieldIndex(name); found && !v.IsNull() {
			v, of = v.Index(i), of.Required().Fields()[i].Type
		}
	}
	return v, of, nil
}

// chunkFrom returns the first value that a request gives, as the Values of its chunk. It acknowledges nothing.
func chunkFrom(ctx context.Context, b *host.Body, request body.Follow) (record.Chunk, error) {
	run, err := access.Alive(ctx, b)
	if err != nil {
		return record.Chunk{}, err
	}
	ctx, end := context.WithCancelCause(ctx)
	defer end(nil)
	first := make(chan record.Chunk, 1)
	var following body.Subscription // The loop owns it.
	run.Do(func(m *body.Member) {
		following = m.Follow(request, func(chunk record.Chunk) {
			for encoded := range wire.Each(chunk.Values) {
				if len(first) == 0 {
					first <- record.Chunk{Time: chunk.Time, Values: slices.Clone(encoded)}
				}
			}
		}, func(err *body.Error) { end(err) })
	})
	defer run.Do(func(*body.Member) { following.Close() })
	select {
	case chunk := <-first:
		return chunk, nil
	case <-ctx.Done():
		return record.Chunk{}, context.Cause(ctx)
	}
}
