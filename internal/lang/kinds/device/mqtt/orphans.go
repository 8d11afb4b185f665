package mqtt

import (
	"context"
	"encoding/json"
	"slices"

	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/lang/kinds/device"
	"github.com/hearthnet/bodyline/internal/lang/kinds/device/mqtt/mqttclient"
	"github.com/hearthnet/bodyline/internal/lang/mqtttopic"
)

// A session whose input is gone still gets its turns in a shared subscription, and nobody reads those messages.
// So the Body notes each session that joins a group, and this file ends those that no bookmark names any more.

// tracker is a Site that remembers what sources have left on servers.
type tracker interface {
	Footprints(ctx context.Context, change record.Footprints) (abandoned []record.Footprint, err error)
}

// endOrphans also notes the input's own session, whose bookmark must have been saved.
func (l *listening) endOrphans(ctx context.Context) error {
	body, tracks := l.site.(tracker)
	if !tracks || !slices.ContainsFunc(l.filters, mqtttopic.Shared) {
		return nil
	}
	key, _ := json.Marshal(l.session.Name) // as the bookmark spells it
	orphans, err := body.Footprints(ctx, record.Footprints{Made: &record.Footprint{Key: string(key), Server: l.url.String(), ID: l.session.clientID()}})
	if err != nil {
		return err
	}
	var ended []string
	for _, orphan := range orphans { // One from another address may be at this broker too.
		client, err := l.connect(ctx, l.site, mqttclient.Options{ID: orphan.ID})
		if err != nil {
			return err
		}
		if client.Close(); orphan.Server == l.url.String() {
			ended = append(ended, orphan.Key)
		}
	}
	if ended != nil {
		_, err = body.Footprints(ctx, record.Footprints{Undone: ended})
	}
	return err
}

// joinGroups comes between the saving of a run's bookmark and its first subscription.
func (l *listening) joinGroups() error {
	if l.hasJoined {
		return nil
	}
	l.hasJoined = true
	return l.endOrphans(l.ctx)
}

// leaveGroups follows a run, which may have ended because a deploy removed the input.
func (l *listening) leaveGroups() {
	if l.hasJoined {
		go func() {
			ctx, cancel := context.WithTimeout(context.Background(), device.DefaultTimeout)
			defer cancel()
			_ = l.endOrphans(ctx) // The next input to join a group tries again.
		}()
	}
}
