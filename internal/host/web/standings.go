package web

import (
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/hearthnet/bodyline/api"
	"github.com/hearthnet/bodyline/internal/core/body"
	"github.com/hearthnet/bodyline/internal/core/shape"
)

// standing is what the page shows of where a component stands.
type standing struct {
	// Text is its value, made here because a browser would round integers above 2^53.
	Text *string `json:"text,omitempty"`
	// Remark stands in where there is no one value to show.
	Remark string `json:"remark,omitempty"`
	// Due is when its next timer is, in Unix milliseconds.
	Due int64 `json:"due,omitempty"`
	// ReadAt is when a source gave that value, likewise. Stopped is set while the source does not run.
	ReadAt  int64  `json:"read_at,omitempty"`
	Stopped bool   `json:"stopped,omitempty"`
	Why     string `json:"why,omitempty"`
	// Old is set while the value may be out of date.
	Old bool `json:"old,omitempty"`
}

func standings(values *api.Values, program *body.Program, marks map[string]staleness) map[string]standing {
	all := map[string]standing{}
	edges := make(map[string]shape.Edge, len(program.Components))
	for i := range program.Components {
		edges[program.Components[i].Name] = program.Components[i].Edge
	}
	for _, c := range values.Components {
		s := standing{Why: c.Why, Stopped: c.Stopped, Old: marks[c.Name] != fresh}
		if !c.ReadAt.IsZero() {
			s.ReadAt = c.ReadAt.UnixMilli()
		}
		switch raw := cmp.Or(string(c.Value), string(c.State)); {
		case edges[c.Name] == shape.Effect:
			s.Remark = progress(c) // Its values are its own orders and answers, which mean nothing to a person.
		case c.Remark != "":
			s.Remark = c.Remark
		case c.Kind == "gate" && c.State != nil:
			s.Text = new("by: " + plain(c.State)) // A bare true could pass for a value that went through.
		case raw != "":
			s.Text = new(spelled(json.RawMessage(raw)))
		case c.Flow.StateBytes > 0:
			s.Remark = "has state for each key; see bodyline show " + c.Name
		case edges[c.Name] == shape.Input && c.Flow.In > 0:
			s.Remark = "too large to show"
		}
		if len(c.Timers) > 0 {
			s.Due = c.Timers[0].Due.UnixMilli()
		}
		if s != (standing{}) {
			all[c.Name] = s
		}
	}
	return all
}

// progress says how an effect is doing, once a value has reached it.
func progress(effect api.Standing) string {
	if effect.Flow.In+effect.Flow.Waiting == 0 {
		return ""
	}
	done := "nothing left to do"
	if effect.Flow.Failed > 0 {
		done += fmt.Sprintf("; %d failed", effect.Flow.Failed)
	}
	return clip(cmp.Or(effect.Why, done))
}

// spelled is plain, with a line for each field of a record.
func spelled(raw json.RawMessage) string {
	var fields map[string]json.RawMessage
	if json.Unmarshal(raw, &fields) != nil || len(fields) == 0 {
		return plain(raw)
	}
	var lines []string
	for _, name := range slices.Sorted(maps.Keys(fields)) {
		lines = append(lines, name+": "+plain(fields[name]))
	}
	return clip(strings.Join(lines, "\n"))
}
