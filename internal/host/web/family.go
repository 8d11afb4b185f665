package web

import (
	"encoding/json"
	"net/http"
	"slices"
	"time"

	"github.com/hearthnet/bodyline/api"
	"github.com/hearthnet/bodyline/internal/core/body"
	"github.com/hearthnet/bodyline/internal/core/shape"
	"github.com/hearthnet/bodyline/internal/host/access"
	hostapi "github.com/hearthnet/bodyline/internal/host/api"
	"github.com/hearthnet/bodyline/internal/host/stream"
	"github.com/hearthnet/bodyline/internal/lang/value"
)

// maxEntryBytes is the most text that a control sends. The Body keeps an input's last value up to about that size.
const maxEntryBytes = 1000

// mountFamily adds the only routes that a family token may use. They name tiles, and never components.
func mountFamily(server *hostapi.Server, scenes *stage) {
	homeOf := func(r *hostapi.Request) *home { return &scenes.of(r.Body).home }
	server.HandlePage("GET /v1/page/tiles", api.Family, func(r *hostapi.Request) (any, error) { return homeOf(r).tiles().shownTo(r.Grant), nil })
	server.HandlePage("GET /v1/page/now", api.Family, func(r *hostapi.Request) (any, error) {
		now := homeOf(r).current().shownTo(r.Grant)
		return map[string]any{
			"moment": now, "body": r.Body.View().Body.String(),
			"clock": access.Clock(), "role": r.Grant.Role, "screen": r.Grant.Screen() != "", "visitor": r.Grant.Credential == access.Credential{},
		}, nil
	})

	onTile := func(pattern string, handle func(*hostapi.Request, *home, *boardTile) (any, error), parameters ...string) {
		server.Handle(pattern, api.Family, func(r *hostapi.Request) (any, error) {
			if access.Stranded(r.Context(), r.Body) { // Waiting would leave a tap in doubt.
				return nil, api.Errorf(body.Unavailable, "too few hosts are running")
			}
			if _, err := stream.Latest(r.Context(), r.Body); err != nil { // A deploy may have withdrawn the tile.
				return nil, err
			}
			h := homeOf(r)
			t := h.tiles().shownTo(r.Grant).byName[r.PathValue("tile")]
			if t == nil {
				return nil, api.Errorf(body.Rejected, "the page has no tile named %q", r.PathValue("tile"))
			}
			return handle(r, h, t)
		}, parameters...)
	}
	onTile("POST /v1/page/tiles/{tile}", func(r *hostapi.Request, h *home, t *boardTile) (any, error) {
		var content json.RawMessage
		if err := r.Decode(&content); err != nil {
			return nil, err
		}
		if err := t.permit(content); err != nil {
			return nil, err
		}
		defer h.expire()
		return server.SendFromPage(r, &t.Tile, content)
	})
	onTile("GET /v1/page/tiles/{tile}/chart", chart, "span")
	onTile("GET /v1/page/tiles/{tile}/why", why, "before", "limit")
	onTile("GET /v1/page/tiles/{tile}/picture", func(r *hostapi.Request, h *home, t *boardTile) (any, error) {
		picture, err := h.pictures.newest(r.Context(), r.Body, t)
		if err == nil {
			write(r.Writer, http.DetectContentType(picture), picture)
		}
		return nil, err
	})
}

// permit fails unless the tile's control could have made the value.
func (t *boardTile) permit(content []byte) error {
	if t.inbox == nil {
		return api.Errorf(api.Forbidden, "%s is not a control", t.Label)
	} else if t.Locked {
		return api.Errorf(api.Forbidden, "this sign-in may see %s, but not set it", t.Label)
	}
	v, err := t.inbox.ParseJSON(content)
	if err != nil {
		return api.Errorf(body.Rejected, "%v", err)
	}
	if t.Choices != nil && !slices.ContainsFunc(t.Choices, func(c shape.Choice) bool { return c.JSON == string(t.inbox.AppendJSON(nil, v)) }) {
		return api.Errorf(body.Rejected, "that is not one of the choices")
	}
	switch v.Kind() {
	case value.KindInt:
		return t.within(float64(v.Int()))
	case value.KindFloat:
		return t.within(v.Float())
	case value.KindDuration:
		if t.As == shape.Entry && v.Duration() < 0 {
			return api.Errorf(body.Rejected, "a length of time cannot be negative")
		}
	case value.KindString:
		if _, err := time.Parse("15:04", v.Text()); t.As == shape.Clock && err != nil {
			return api.Errorf(body.Rejected, "enter a time of day, such as 06:30")
		} else if len(v.Text()) > maxEntryBytes {
			return api.Errorf(body.Rejected, "the text may have %d bytes at most", maxEntryBytes)
		}
	case value.KindNull:
		if t.As == shape.Switch || t.As == shape.Slider {
			return api.Errorf(body.Rejected, "a %s cannot be cleared", t.As)
		}
	}
	return nil
}

func (t *boardTile) within(number float64) error {
	if t.Min != nil && number < *t.Min {
		return api.Errorf(body.Rejected, "the least is %v", *t.Min)
	} else if t.Max != nil && number > *t.Max {
		return api.Errorf(body.Rejected, "the most is %v", *t.Max)
	}
	return nil
}
