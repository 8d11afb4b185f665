package mqtt

import (
	"context"
	"encoding/json"
	"errors"
	"slices"
	"time"

	"github.com/hearthnet/bodyline/component"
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

const (
	// A broker that is away is tried every chasePause, for chaseTime. It may have been retired, and its address given to another.
	chasePause, chaseTime = time.Second, 10 * time.Minute
	// A longer login, as with a bundle of authorities, does not fit in a footprint.
	maxLoginBytes = 6 << 10
)

// storedLogin is the Login of a footprint.
type storedLogin struct {
	Username, PasswordSecret string
	Trust                    device.TrustParts
}

// footprint is that of the input's own session.
func (l *listening) footprint() record.Footprint {
	key, _ := json.Marshal(l.session.Name) // as the bookmark spells it
	f := record.Footprint{Key: string(key), Server: l.url.String(), ID: l.session.clientID()}
	if login, _ := json.Marshal(storedLogin{l.username, l.passwordSecret, l.trust.Parts()}); len(login) <= maxLoginBytes { // it has only text
		f.Login = string(login)
	}
	return f
}

// brokerOf returns the broker that has a footprint, with the login that made it.
func brokerOf(f record.Footprint) (m broker, known bool) {
	var login storedLogin
	u, err := ParseURL(f.Server)
	if err != nil || json.Unmarshal([]byte(f.Login), &login) != nil {
		return m, false
	}
	return broker{url: u, username: login.Username, passwordSecret: login.PasswordSecret, trust: login.Trust.Trust()}, true
}

func (m broker) endSession(ctx context.Context, site component.Site, id string) error {
	client, err := m.connect(ctx, site, mqttclient.Options{ID: id})
	if err == nil {
		client.Close()
	}
	return err
}

func sharesAny(filters []string) bool { return slices.ContainsFunc(filters, mqtttopic.Shared) }

// joinGroups comes between the saving of a run's bookmark and its first subscription.
func (l *listening) joinGroups() error {
	body, tracks := l.site.(tracker)
	if !tracks || l.hasJoined || !l.wasInGroup && !sharesAny(l.filters) {
		return nil
	}
	var change record.Footprints
	if l.hasJoined, l.wasInGroup = sharesAny(l.filters), false; l.hasJoined {
		change.Made = new(l.footprint())
	}
	orphans, err := body.Footprints(l.ctx, change)
	if err != nil {
		return err
	}
	var ended []string
	for _, orphan := range orphans { // One from another address may be at this broker too.
		if err := l.endSession(l.ctx, l.site, orphan.ID); err != nil {
			return err
		}
		if orphan.Server == l.url.String() {
			ended = append(ended, orphan.Key)
		} else if other, known := brokerOf(orphan); known {
			go l.chase(l.ctx, other, orphan)
		}
	}
	if ended != nil {
		_, err = body.Footprints(l.ctx, record.Footprints{Undone: ended})
	}
	return err
}

// chase ends an orphan, or else lists it as a possible loss and leaves it to the next input at its broker.
// If ctx ends first, or a record is not saved, the next input to join any group tries again.
func (l *listening) chase(ctx context.Context, at broker, orphan record.Footprint) {
	err := at.endSession(ctx, l.site, orphan.ID)
	for began := time.Now(); errors.As(err, new(absent)) && time.Since(began) < chaseTime; {
		time.Sleep(chasePause)
		err = at.endSession(ctx, l.site, orphan.ID)
	}
	change := record.Footprints{Undone: []string{orphan.Key}}
	if orphan.Login = ""; err != nil {
		change = record.Footprints{Made: &orphan}
		_ = l.marks.MayHaveMissed(l.ctx, mayMissOrphan)
	}
	_, _ = l.site.(tracker).Footprints(ctx, change)
}

// leaveGroups follows a run, which may have ended because a deploy removed the input.
// One that was stopped looks several times, since its successor may be removed without ever reaching a broker.
func (l *listening) leaveGroups() {
	if !l.hasJoined {
		return
	}
	stopped := l.ctx.Err() != nil
	go func() {
		ctx, cancel := context.WithTimeout(context.Background(), chaseTime)
		defer cancel()
		own := l.footprint()
		made := &own // The version may have risen during the run.
		for pause := 250 * time.Millisecond; ; pause, made = 2*pause, nil {
			if orphans, _ := l.site.(tracker).Footprints(ctx, record.Footprints{Made: made}); slices.Contains(orphans, own) {
				l.chase(ctx, l.broker, own)
				return
			} else if !stopped || pause > device.DefaultTimeout {
				return
			}
			time.Sleep(pause)
		}
	}()
}
