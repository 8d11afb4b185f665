package web

import (
	"context"
	"encoding/json"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/hearthnet/bodyline/api"
	"github.com/hearthnet/bodyline/internal/core/body"
	"github.com/hearthnet/bodyline/internal/core/shape"
	"github.com/hearthnet/bodyline/internal/host"
	"github.com/hearthnet/bodyline/internal/host/report"
	"github.com/hearthnet/bodyline/internal/host/story"
	"github.com/hearthnet/bodyline/internal/lang/tiles"
	"github.com/hearthnet/bodyline/internal/lang/value"
)

// maxScreenText is the most of one text that a screen shows.
const maxScreenText = 16 << 10

// screenValue is a body.ScreenValue in words and pictures. Its Time is in Unix milliseconds.
type screenValue struct {
	Seq    uint64       `json:"seq"`
	Time   int64        `json:"time,omitempty"`
	Again  bool         `json:"again,omitempty"`
	Missed uint64       `json:"missed,omitempty"`
	Parts  []screenPart `json:"parts"`
}

// screenPart is a field of a record, or else a whole value. It has Text, or a Picture of some media Type.
// IsTime is set if the text is a time, which the screen gives in its own zone.
type screenPart struct {
	Name    string `json:"name,omitempty"`
	Text    string `json:"text,omitempty"`
	IsTime  bool   `json:"is_time,omitempty"`
	Picture []byte `json:"picture,omitempty"`
	Type    string `json:"type,omitempty"`
}

// tileOf returns the tile whose words suit a display's values, or nil.
func (b *board) tileOf(display string) *boardTile {
	if i := slices.IndexFunc(b.Tiles, func(t *boardTile) bool { return t.From == display && t.Field == "" }); i >= 0 && b.program.Tiles != nil {
		return b.Tiles[i]
	}
	return nil
}

func lineOf(scene body.Scene, b *board) screenLine {
	if scene.Values == nil {
		all := []heldDisplay{}
		for _, held := range scene.Held {
			label := tiles.Label(held.Display)
			if t := b.tileOf(held.Display); t != nil {
				label = t.Label
			}
			all = append(all, heldDisplay{held.Display, label, held.Tenure, held.Shown})
		}
		return screenLine{Held: &all}
	}
	held := scene.Held[0]
	line, t := screenLine{Tenure: held.Tenure}, b.tileOf(held.Display)
	for _, v := range scene.Values {
		parts := partsOf(held.Type, t, func(of *value.Type) (value.Value, error) { return of.Decode(v.Encoded) })
		line.Values = append(line.Values, screenValue{Seq: v.Seq, Time: time.Unix(0, v.Time).UnixMilli(), Again: v.Again, Missed: v.Missed, Parts: parts})
	}
	return line
}

func partsOfJSON(typeText string, text json.RawMessage, t *boardTile) []screenPart {
	return partsOf(typeText, t, func(of *value.Type) (value.Value, error) { return of.ParseJSON(text) })
}

func partsOf(typeText string, t *boardTile, read func(*value.Type) (value.Value, error)) (parts []screenPart) {
	var v value.Value
	of, err := value.ParseType(typeText)
	if err == nil {
		v, err = read(of)
	}
	if err != nil {
		return []screenPart{{Text: "(unreadable)"}}
	} else if v.IsNull() || len(of.Required().Fields()) == 0 {
		return []screenPart{partOfValue("", of, v, t)}
	}
	for i, field := range of.Required().Fields() {
		parts = append(parts, partOfValue(tiles.Title(field.Name), field.Type, v.Index(i), nil))
	}
	return parts
}

func partOfValue(name string, of *value.Type, v value.Value, t *boardTile) screenPart {
	if picture, err := pictureIn(v); err == nil {
		return screenPart{Name: name, Picture: picture, Type: http.DetectContentType(picture)}
	} else if v.Kind() == value.KindBytes {
		return screenPart{Name: name, Text: sized(len(v.Bytes())).Text}
	}
	var text string
	switch raw, whole := of.AppendJSONWithin(nil, v, maxScreenText); {
	case v.Kind() == value.KindString:
		text = v.Text()
	case !whole:
		text = "(too large to show)"
	case json.Unmarshal(raw, &text) != nil || v.IsNull():
		text = spoken(t, raw)
	}
	if len(text) > maxScreenText {
		text = strings.ToValidUTF8(text[:maxScreenText], "") + "…"
	}
	return screenPart{Name: name, Text: text, IsTime: v.Kind() == value.KindTime}
}

// valueTimes has those of a display's last values, by number, in Unix milliseconds.
type valueTimes map[uint64]int64

// timesOf goes by the traces. The Body keeps no other time of a value that has been taken, and dates one that waits by when its display first ran.
func timesOf(ctx context.Context, b *host.Body, display string) valueTimes {
	times := valueTimes{}
	traces, err := report.Traces(ctx, b, display, api.TraceQuery{Limit: shape.DisplayKeep}, story.Voice{})
	if err != nil {
		return times
	}
	for _, trace := range traces.Values {
		times[trace.Seq] = trace.Time.UnixMilli()
	}
	return times
}
