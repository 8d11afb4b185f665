package web

import (
	"cmp"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/hearthnet/bodyline/api"
	"github.com/hearthnet/bodyline/internal/core/blob"
	"github.com/hearthnet/bodyline/internal/core/body"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/shape"
	"github.com/hearthnet/bodyline/internal/core/wire"
	"github.com/hearthnet/bodyline/internal/host"
	"github.com/hearthnet/bodyline/internal/lang/value"
)

const (
	maxTiles = 64
	// A tile has the last few values, each cut to a few lines.
	valuesShown = 4
	maxFields   = 12
	maxText     = 400
	// maxDecoded is the largest value that is turned into text. That happens on the Body's loop.
	maxDecoded = 16 << 10
	// tileBytesPerSecond is what one tile may ask of the leader. Of a large value it takes only the size.
	tileBytesPerSecond = 128 << 10
)

// display is the latest values of one output, oldest first.
type display struct {
	Name   string    `json:"name"`
	Values []showing `json:"values"`
	// Old is set if the Body may have newer ones.
	Old bool `json:"old,omitempty"`
}

// showing is one value as text: a record field by field, and anything else whole.
type showing struct {
	Seq    uint64      `json:"seq"`
	Time   int64       `json:"time"`
	Text   string      `json:"text"`
	Fields [][2]string `json:"fields,omitempty"`
}

// displays samples a program's displays and outputs. It follows each only until its next value,
// and starts again near the newest, so a busy stream costs no more than a quiet one.
type displays struct {
	body *host.Body
	// life is the Member that the subscriptions belong to.
	memberRun *host.MemberRun
	// mu guards the tiles, which the Body's loop fills.
	mu    sync.Mutex
	tiles []*tile
}

type tile struct {
	display
	typ       *value.Type
	seen      uint64
	restUntil time.Time
	// current is when it last took a value, or was known to lack none.
	current   time.Time
	following body.Subscription
}

func newDisplays(b *host.Body, program *body.Program) *displays {
	if program == nil {
		return nil
	}
	d := &displays{body: b}
	for _, displaysFirst := range []bool{true, false} {
		for i := range program.Components {
			c := &program.Components[i]
			if c.Edge != shape.Output || (c.Kind == "display") != displaysFirst || len(d.tiles) == maxTiles {
				continue
			}
			if typ, err := value.ParseType(c.Outbox); err == nil {
				d.tiles = append(d.tiles, &tile{display: display{Name: c.Name}, typ: typ})
			}
		}
	}
	return d
}

// sample asks for the values that traffic shows to be new.
func (d *displays) sample(traffic *api.Traffic) {
	memberRun := d.body.Current()
	if memberRun == nil {
		return
	}
	restarted := memberRun != d.memberRun
	d.memberRun = memberRun
	memberRun.Do(func(m *body.Member) {
		d.mu.Lock()
		defer d.mu.Unlock()
		for _, t := range d.tiles {
			if restarted {
				t.following = nil
			}
			newest := traffic.Components[t.Name].Out
			if (t.following == nil || newest > t.seen) && time.Now().After(t.restUntil) {
				d.follow(m, t, newest)
			}
		}
	})
}

// recall gives a tile the last value of its output, if a reader has taken that before the tile could. Its time is not known.
func (d *displays) recall(values *api.Values) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, t := range d.tiles {
		i := slices.IndexFunc(values.Components, func(s api.Standing) bool { return s.Name == t.Name })
		if i < 0 {
			continue
		}
		if s := &values.Components[i]; s.Flow.Out > t.seen && s.Flow.Unacknowledged == 0 {
			shown := showing{Text: "(too large to show)"}
			if s.Value != nil {
				shown = showJSON(t.typ, s.Value)
			}
			shown.Seq, t.seen = s.Flow.Out, s.Flow.Out
			t.Values = append(t.Values[max(0, len(t.Values)+1-valuesShown):], shown)
		}
	}
}

func (d *displays) follow(m *body.Member, t *tile, newest uint64) {
	t.unfollow()
	next := max(t.seen, newest-min(newest, valuesShown)) + 1
	request := body.Follow{Component: t.Name, Outbox: true, Next: next, Type: t.typ.String(), Glance: true}
	t.following = m.Follow(request, func(chunk record.Chunk) {
		d.mu.Lock()
		defer d.mu.Unlock()
		t.take(chunk)
		if chunk.Last() > newest {
			t.unfollow()
		}
	}, func(*body.Error) {
		d.mu.Lock()
		defer d.mu.Unlock()
		t.following = nil
	})
}

func (t *tile) unfollow() {
	if t.following != nil {
		t.following.Close()
		t.following = nil
	}
}

func (t *tile) take(chunk record.Chunk) {
	if chunk.Last() <= t.seen {
		return
	}
	t.current = time.Now()
	t.restUntil = time.Now().Add(time.Duration(len(chunk.Values)) * time.Second / tileBytesPerSecond)
	last := chunk.Last()
	chunk, t.seen = chunk.From(max(t.seen, last-min(last, valuesShown))+1), last
	seq := chunk.First
	add := func(shown showing) {
		shown.Seq, shown.Time = seq, time.Unix(0, chunk.Time).UnixMilli()
		t.Values = append(t.Values, shown)
		seq++
	}
	if ref, large := blob.First(chunk.Values); large {
		add(sized(ref.Bytes()))
	} else {
		for encoded := range wire.Each(chunk.Values) {
			add(show(t.typ, encoded))
		}
	}
	t.Values = slices.Delete(t.Values, 0, max(0, len(t.Values)-valuesShown))
}

// shown marks the tiles that are stale, or have been behind for longer than lag, by the traffic that a majority
// has vouched for. If that is nil, it marks them all.
func (d *displays) shown(traffic *api.Traffic, marks map[string]staleness, lag time.Duration) []display {
	list := []display{}
	if d == nil {
		return list
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, t := range d.tiles {
		if traffic != nil && traffic.Components[t.Name].Waiting == 0 && traffic.Components[t.Name].Out <= t.seen {
			t.current = time.Now()
		}
		list = append(list, display{t.Name, append([]showing{}, t.Values...), traffic == nil || marks[t.Name] != fresh || time.Since(t.current) > lag})
	}
	return list
}

func (d *displays) close() {
	if d == nil || d.memberRun == nil {
		return
	}
	d.memberRun.Do(func(*body.Member) {
		d.mu.Lock()
		defer d.mu.Unlock()
		for _, t := range d.tiles {
			t.unfollow()
		}
	})
}

// show makes text here because a browser would round integers above 2^53.
func show(typ *value.Type, encoded []byte) showing {
	if len(encoded) > maxDecoded {
		return sized(len(encoded))
	}
	text, err := typ.ToJSON(nil, encoded)
	if err != nil {
		return showing{Text: "(unreadable)"}
	}
	return showJSON(typ, text)
}

func showJSON(typ *value.Type, text json.RawMessage) showing {
	var parts map[string]json.RawMessage
	fields := typ.Required().Fields()
	if len(fields) == 0 || len(fields) > maxFields || json.Unmarshal(text, &parts) != nil || parts == nil {
		return showing{Text: plain(text)}
	}
	var shown showing
	for _, f := range fields {
		shown.Fields = append(shown.Fields, [2]string{f.Name, plain(parts[f.Name])})
	}
	return shown
}

func sized(bytes int) showing {
	return showing{Text: fmt.Sprintf("(a value of %s)", humanize.IBytes(uint64(bytes)))}
}

// plain is JSON as a person would write it: text without quotes, and words for null and for no text.
func plain(raw json.RawMessage) string {
	text := "(none)"
	if len(raw) > 0 && json.Unmarshal(raw, &text) != nil {
		text = string(raw)
	}
	return clip(cmp.Or(text, "(empty)"))
}

func clip(text string) string {
	if len(text) <= maxText {
		return text
	}
	return strings.ToValidUTF8(text[:maxText], "") + "…"
}
