package mqtt

import (
	"context"
	"encoding/json"
	"slices"
	"time"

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

// footprint is that of the input's own session.
func (l *listening) footprint() record.Footprint {
	key, _ := json.Marshal(l.session.Name) // as the bookmark spells it
	return record.Footprint{Key: string(key), Server: l.url.String(), ID: l.session.clientID()}
}

// endOrphans first notes the footprint that was made, if any. It reports whether the input's own session was an orphan.
func (l *listening) endOrphans(ctx context.Context, made *record.Footprint) (endedOwn bool, err error) {
	body := l.site.(tracker)
	orphans, err := body.Footprints(ctx, record.Footprints{Made: made})
	if err != nil {
		return false, err
	}
	var ended []string
	for _, orphan := range orphans { // One from another address may be at this broker too.
		client, err := l.connect(ctx, l.site, mqttclient.Options{ID: orphan.ID})
		if err != nil {
			return false, err
		}
		if client.Close(); orphan.Server == l.url.String() {
			ended = append(ended, orphan.Key)
		}
	}
	if ended != nil {
		_, err = body.Footprints(ctx, record.Footprints{Undone: ended})
	}
	return slices.Contains(ended, l.footprint().Key), err
}

// joinGroups comes between the saving of a run's bookmark and its first subscription.
func (l *listening) joinGroups() error {
	if _, tracks := l.site.(tracker); l.hasJoined || !tracks || !slices.ContainsFunc(l.filters, mqtttopic.Shared) {
		return nil
	}
	l.hasJoined = true
	_, err := l.endOrphans(l.ctx, new(l.footprint()))
	return err
}

// leaveGroups follows a run, which may have ended because a deploy removed the input or gave it another broker.
// In that last case the bookmark names the session until the next run has reached its broker, so a run that was stopped looks several times.
func (l *listening) leaveGroups() {
	if !l.hasJoined {
		return
	}
	stopped := l.ctx.Err() != nil
	go func() {
		ctx, cancel := context.WithTimeout(context.Background(), device.DefaultTimeout)
		defer cancel()
		made := new(l.footprint()) // The version may have risen during the run.
		for pause := 250 * time.Millisecond; ctx.Err() == nil; pause, made = 2*pause, nil {
			if ended, _ := l.endOrphans(ctx, made); ended || !stopped { // The next input to join a group tries again.
				return
			}
			time.Sleep(pause)
		}
	}()
}
