package web

import (
	"cmp"
	"context"
	"encoding/json"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/hearthnet/bodyline/api"
	"github.com/hearthnet/bodyline/internal/core/body"
	"github.com/hearthnet/bodyline/internal/core/graph"
	"github.com/hearthnet/bodyline/internal/core/ledger"
	"github.com/hearthnet/bodyline/internal/core/shape"
	"github.com/hearthnet/bodyline/internal/core/trace"
	"github.com/hearthnet/bodyline/internal/core/view"
	"github.com/hearthnet/bodyline/internal/host"
	"github.com/hearthnet/bodyline/internal/host/access"
	"github.com/hearthnet/bodyline/internal/host/relay"
	"github.com/hearthnet/bodyline/internal/host/report"
	"github.com/hearthnet/bodyline/internal/lang/tiles"
	"github.com/hearthnet/bodyline/internal/lang/value"
)

// home gathers the family's page for one Body. It tells nothing that no tile shows.
type home struct {
	body     *host.Body
	pictures pictures

	mu    sync.Mutex
	board *board
	now   moment
	stale time.Time
	// large has the last field that was fetched for each of the board's tiles.
	large map[*boardTile]fetchedField
}

// board is the tiles of one program. It is never modified.
type board struct {
	Version string       `json:"version"`
	Name    string       `json:"name"`
	Tiles   []*boardTile `json:"tiles"`

	program *body.Program
	byName  map[string]*boardTile
	// hidden has the components of the tiles that this person does not get.
	hidden []int
	// narrowed has the *board of each person who has asked.
	narrowed sync.Map
}

type boardTile struct {
	shape.Tile
	// Shows and Sends are the kinds of those values, without any optional around them.
	Shows    string `json:"shows,omitempty"`
	Sends    string `json:"sends,omitempty"`
	Optional bool   `json:"optional,omitempty"`
	// Traced is set if what it shows keeps the chains behind its values.
	Traced bool `json:"traced,omitempty"`

	// Locked is set for a control that this person may only look at.
	Locked bool `json:"locked,omitempty"`

	inbox *value.Type
	// kept are the components of which one has its last value. Only a picture has several.
	kept []string
	// traced is the component at which those chains end.
	traced string
	// causes, unless nil, has the only components whose values this person's traces may show.
	causes map[string]bool
}

func boardOf(program *body.Program) *board {
	b := &board{Tiles: []*boardTile{}, program: program, byName: map[string]*boardTile{}}
	if program == nil {
		return b
	}
	b.Version, b.Name = program.Hash.Short(), program.Name
	for _, spec := range tiles.Of(program.Program) {
		t := &boardTile{Tile: spec, kept: keepersOf(program, &spec)}
		if shown, err := value.ParseType(t.Type); err == nil {
			t.Shows = shown.Required().Kind().String()
		}
		for _, name := range []string{t.From + tiles.KeeperSuffix, t.From} {
			if c, shows := program.Index(name); shows && trace.EndOf(program.Graph, c) != graph.None {
				t.Traced, t.traced = true, name
			}
		}
		if c, sends := program.Index(t.Set); sends {
			if t.inbox, _ = value.ParseType(program.Components[c].Inbox); t.inbox != nil {
				t.Sends, t.Optional = t.inbox.Required().Kind().String(), t.inbox.Nullable()
			}
		}
		b.Tiles, b.byName[t.Name] = append(b.Tiles, t), t
	}
	return b
}

// keepersOf prefers the outputs that keep each source's picture for tiles to one whose readers take it.
func keepersOf(program *body.Program, t *shape.Tile) (names []string) {
	c, known := program.Index(t.From)
	if !known || t.As != shape.Picture || len(program.Components[c].From) == 0 {
		return []string{t.From}
	}
	for _, link := range program.Components[c].From {
		link = link.Written(program.Components)
		source := &program.Components[link.Component]
		name := strings.TrimSuffix(source.Name+"."+source.Ports[link.Port].Name, ".") + tiles.KeeperSuffix
		if keeper, kept := program.Index(name); !kept || !program.Components[keeper].Shown {
			return []string{t.From}
		}
		names = append(names, name)
	}
	return names
}

// moment is what the tiles show at present.
type moment struct {
	Board string `json:"board"`
	Pace  int64  `json:"pace"`
	// Values is by tile, and is nil without a majority.
	Values map[string]tileValue `json:"values"`
	// Hosts are the members that serve the page.
	Hosts []entrance `json:"hosts"`
	// Address is the one that follows a live host, or else the name that does.
	Address string `json:"address,omitempty"`

	board *board
}

type tileValue struct {
	// JSON is text, because a browser would round integers above 2^53. For a small record or map, Fields has that of each part.
	JSON   string            `json:"json,omitempty"`
	Fields map[string]string `json:"fields,omitempty"`
	// Seq counts the values so far. It tells of one that is not kept, and of a new picture.
	Seq uint64 `json:"seq,omitempty"`
	// ReadAt is in Unix milliseconds. Stopped is set while the value may be out of date, and Stuck if saved values wait on their way here.
	ReadAt  int64 `json:"read_at,omitempty"`
	Stopped bool  `json:"stopped,omitempty"`
	Stuck   bool  `json:"stuck,omitempty"`
}

type entrance struct {
	Name    string   `json:"name"`
	Addrs   []string `json:"addrs,omitempty"`
	Relayed []string `json:"relayed,omitempty"`
	// Away is set if this host cannot reach it, and Holds if the Body counts on it for a majority.
	Away  bool `json:"away,omitempty"`
	Holds bool `json:"holds,omitempty"`
}

func (h *home) tiles() *board {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.tilesLocked()
}

func (h *home) tilesLocked() *board {
	if program := h.body.Program(); h.board == nil || h.board.program != program {
		h.board, h.large = boardOf(program), map[*boardTile]fetchedField{}
	}
	return h.board
}

// expire makes the next moment show all that has been saved by now.
func (h *home) expire() {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.stale = time.Time{}
}

func (h *home) current() moment {
	h.mu.Lock()
	defer h.mu.Unlock()
	if time.Now().Before(h.stale) {
		return h.now
	}
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	b := h.tilesLocked()
	pace := paceOf(b.program)
	status, _ := access.MemberStatus(ctx, h.body) // A member that does not run has no majority.
	next := moment{Pace: pace.Milliseconds(), Hosts: h.entrances(status.Up)}
	if status.Majority {
		if values, _, err := report.Values(ctx, h.body, ledger.Look{}); err == nil {
			b = h.tilesLocked() // That has waited for the newest program.
			if marks, err := stalenessIn(ctx, h.body, b.program, values); err == nil {
				next.Values = h.show(ctx, b, values, marks)
			}
		}
	}
	// A tab rests for a whole pace, and must not then get the same moment again.
	h.stale = time.Now().Add(pace / 2)
	next.Board, next.board, next.Address = b.Version, b, addressOf(h.body.View())
	h.now = next
	return next
}

func addressOf(v *view.View) string {
	ip, _, _ := strings.Cut(v.Address().IP, "/")
	return cmp.Or(ip, v.Address().Name)
}

func (h *home) entrances(up []view.MemberID) []entrance {
	list, v := []entrance{}, h.body.View()
	for _, m := range v.Members {
		if m.Remote { // which must never be shown a token
			continue
		}
		e := entrance{Name: m.Name, Addrs: m.Addrs, Away: up != nil && !slices.Contains(up, m.ID), Holds: v.Holders.Votes(m.ReplicaID)}
		for _, addr := range relay.Addrs(v, m.Key) {
			if web := relay.WebHost(addr); web != "" {
				e.Relayed = append(e.Relayed, web)
			}
		}
		list = append(list, e)
	}
	return list
}

func (h *home) show(ctx context.Context, b *board, values *api.Values, marks map[string]staleness) map[string]tileValue {
	byName := make(map[string]*api.Standing, len(values.Components))
	for i := range values.Components {
		byName[values.Components[i].Name] = &values.Components[i]
	}
	shown := make(map[string]tileValue, len(b.Tiles))
	for _, t := range b.Tiles {
		s := byName[t.kept[0]]
		if s == nil || t.As == shape.Chart {
			continue
		}
		v := tileValue{Seq: s.Flow.Out, Stopped: marks[t.From] != fresh, Stuck: marks[t.From] == stuck}
		for _, name := range t.kept[1:] {
			v.Seq += cmp.Or(byName[name], &api.Standing{}).Flow.Out
		}
		if !s.ReadAt.IsZero() {
			v.ReadAt = s.ReadAt.UnixMilli()
		}
		var fields map[string]json.RawMessage
		part := partOf(s.Value, t.Field)
		if len(part) == 0 && t.Field != "" && t.As != shape.Picture {
			part = h.fieldOfLarge(ctx, t, cmp.Or(byName[t.From+tiles.KeeperSuffix], s))
		}
		switch {
		case len(part) == 0 || t.As == shape.Picture:
		case json.Unmarshal(part, &fields) != nil || len(fields) == 0 || len(fields) > maxFields || t.As == shape.Buttons:
			v.JSON = string(part)
		default:
			v.Fields = map[string]string{}
			for name, field := range fields {
				v.Fields[name] = string(field)
			}
		}
		shown[t.Name] = v
	}
	return shown
}

// partOf follows a tile's field. Any part of null is null.
func partOf(whole json.RawMessage, field string) json.RawMessage {
	if field == "" || whole == nil {
		return whole
	}
	for name := range strings.SplitSeq(field, ".") {
		var parts map[string]json.RawMessage
		if json.Unmarshal(whole, &parts) != nil { // A remark stands in for a record that is too large.
			return nil
		} else if parts[name] == nil {
			return json.RawMessage("null")
		}
		whole = parts[name]
	}
	return whole
}
