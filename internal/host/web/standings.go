package web

import (
	"cmp"
	"context"
	"encoding/json"
	"maps"
	"slices"
	"strings"

	"github.com/hearthnet/bodyline/internal/client/protocol"
	"github.com/hearthnet/bodyline/internal/core/ledger"
	"github.com/hearthnet/bodyline/internal/host"
	"github.com/hearthnet/bodyline/internal/host/api"
)

// standing is what the page shows of where a component stands.
type standing struct {
	// Text is its value, made here because a browser would round integers above 2^53.
	Text *string `json:"text,omitempty"`
	// Due is when its next timer is, in Unix milliseconds.
	Due int64  `json:"due,omitempty"`
	Why string `json:"why,omitempty"`
}

// standings is nil without a majority, so that no old value passes for the present one.
func standings(ctx context.Context, b *host.Body) (map[string]standing, *protocol.Traffic) {
	values, traffic, err := api.Values(ctx, b, ledger.Look{})
	if err != nil {
		return nil, nil
	}
	all := map[string]standing{}
	for _, c := range values.Components {
		s := standing{Why: c.Why}
		if c.Kind == "gate" && c.State != nil {
			s.Text = new("by: " + plain(c.State)) // A bare true could pass for a value that went through.
		} else if raw := cmp.Or(string(c.Value), string(c.State)); raw != "" {
			s.Text = new(spelled(json.RawMessage(raw)))
		}
		if len(c.Timers) > 0 {
			s.Due = c.Timers[0].Due.UnixMilli()
		}
		if s != (standing{}) {
			all[c.Name] = s
		}
	}
	return all, traffic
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
