package edge

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"slices"

	"github.com/hearthnet/bodyline/internal/core/body"
	"github.com/hearthnet/bodyline/internal/core/record"
)

// BeforeUpgrade returns the Body and name that the source had in format 2, from which mqtt_in named its session.
func (b bookmarks) BeforeUpgrade(ctx context.Context) (founder, name string, err error) {
	var answer body.Answer
	answered := make(chan *body.Error, 1)
	b.post(func() {
		if edges := b.source.edges; !edges.stopped {
			edges.Member.Ask(body.Question{History: true, Current: true}, func(a body.Answer, refusal *body.Error) {
				answer = a
				answered <- refusal
			})
		}
	})
	select {
	case <-ctx.Done():
		return "", "", ctx.Err()
	case refusal := <-answered:
		if refusal != nil {
			return "", "", errors.New(refusal.Reason)
		}
		return undoSinceUpgrade(answer.History, b.Body(), b.Component())
	}
}

// undoSinceUpgrade takes back the renames and the recovery that format 3 has recorded.
func undoSinceUpgrade(history []record.Link, founder, name string) (string, string, error) {
	for _, link := range slices.Backward(history) {
		var c record.Command
		switch err := json.Unmarshal(link.Record, &c); {
		case err != nil:
			return "", "", err
		case c.Deploy != nil && c.Deploy.Edit != nil && c.Deploy.Edit.Exact:
			name = cmp.Or(c.Deploy.Edit.Was[name], name)
		case c.Found != nil && c.Rules != 0 && !c.Found.Ancestor.IsZero():
			founder = c.Found.Ancestor.String()
		}
	}
	return founder, name, nil
}
