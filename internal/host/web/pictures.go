package web

import (
	"context"
	"net/http"
	"strings"
	"sync"
	"time"

	"github.com/hearthnet/bodyline/api"
	"github.com/hearthnet/bodyline/internal/core/body"
	"github.com/hearthnet/bodyline/internal/core/shape"
	"github.com/hearthnet/bodyline/internal/host"
	"github.com/hearthnet/bodyline/internal/host/access"
	"github.com/hearthnet/bodyline/internal/host/report"
	"github.com/hearthnet/bodyline/internal/lang/value"
)

const picturePatience = 10 * time.Second

// pictures fetches one at a time, and keeps the last, so that tabs which ask together share its bytes.
type pictures struct {
	mu   sync.Mutex
	tile pictureOf
	seq  uint64
	data []byte
}

// pictureOf is the same for all who see a tile.
type pictureOf struct {
	output *shape.Component
	field  string
}

func (p *pictures) newest(ctx context.Context, b *host.Body, t *boardTile) ([]byte, error) {
	if t.As != shape.Picture {
		return nil, api.Errorf(body.Rejected, "%s is not a picture", t.Label)
	}
	ctx, cancel := context.WithTimeout(ctx, picturePatience)
	defer cancel()
	p.mu.Lock()
	defer p.mu.Unlock()
	traffic, err := report.Traffic(ctx, b)
	if err != nil {
		return nil, err
	}
	output, err := newestOf(ctx, b, t.kept, traffic)
	if err != nil {
		return nil, err
	}
	of := pictureOf{output, t.Field}
	switch flow := traffic.Components[output.Name]; {
	case p.tile == of && p.seq == flow.Out:
	case flow.Unacknowledged == 0:
		return nil, api.Errorf(body.Rejected, "the last picture is not kept")
	default:
		v, _, err := fieldFrom(ctx, b, output, flow.Out, t.Field)
		if err != nil {
			return nil, err
		}
		data, err := pictureIn(v)
		if err != nil {
			return nil, err
		}
		p.tile, p.seq, p.data = of, flow.Out, data
	}
	return p.data, nil
}

// newestOf returns the keeper that took its value last.
func newestOf(ctx context.Context, b *host.Body, keepers []string, traffic *api.Traffic) (*shape.Component, error) {
	newest, latest := keepers[0], int64(0)
	for _, name := range keepers {
		flow := traffic.Components[name]
		if len(keepers) == 1 || flow.Unacknowledged == 0 {
			continue
		}
		keeper, err := access.Find(b.Program(), name)
		if err != nil {
			return nil, err
		}
		chunk, err := chunkFrom(ctx, b, body.Follow{Component: name, Outbox: true, Next: flow.Out, Type: keeper.Outbox, Glance: true})
		if err != nil {
			return nil, err
		}
		if chunk.Time >= latest {
			newest, latest = name, chunk.Time
		}
	}
	return access.Find(b.Program(), newest)
}

// pictureIn passes only bytes that a browser will draw, and so never a document or a script.
func pictureIn(v value.Value) ([]byte, error) {
	if v.Kind() != value.KindBytes || !strings.HasPrefix(http.DetectContentType(v.Bytes()), "image/") {
		return nil, api.Errorf(body.Rejected, "the last value is not a JPEG, PNG, GIF or WebP picture")
	}
	return v.Bytes(), nil
}
