package mqtt

import (
	"context"
	"fmt"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/lang/kinds/device"
	"github.com/hearthnet/bodyline/internal/lang/kinds/device/mqtt/mqttclient"
	"github.com/hearthnet/bodyline/internal/lang/value"
)

// This file notices a restart after which the broker still had the session. Nothing tells whether its copy was the latest.
// A restart that the uptimes prove goes to errors. One that they do not rule out is listed as a possible loss.

const (
	// Mosquitto publishes on uptimeTopic every 10 s, by default. The retained one is awaited for uptimeWait.
	uptimeTopic = "$SYS/broker/uptime"
	uptimeWait  = 5 * time.Second
	// A request is sent after each uptimeProbe. What comes after its answer is newer than it.
	uptimeProbe = 250 * time.Millisecond
	// An uptime that may be older than timelyUptime could hide a restart, so the next is awaited too.
	timelyUptime = 3 * time.Second
	// restartMargin covers the whole seconds of an uptime, and small steps of the Body's time.
	restartMargin = 3 * time.Second
	// Two clocks differ by at most one part in driftShare.
	driftShare = 5000
)

// watchUptime tells the Processor for how long the broker has run: first by its retained message, which
// is of an unknown age, and then by live ones, until one is timely.
func (l *listening) watchUptime(sighted component.Stamp) {
	ctx, cancel := context.WithCancel(l.ctx)
	defer cancel()
	untold := time.AfterFunc(uptimeWait, func() { _ = l.marks.MayHaveMissed(l.ctx, mayMissCrash) }) // it fails only if the run is over
	defer untold.Stop()
	type uptime struct {
		*mqttclient.Message
		after time.Time
	}
	var answered atomic.Pointer[time.Time]
	answered.Store(new(time.Now()))
	uptimes := make(chan uptime, 2)
	options := guest()
	options.Receive = func(m *mqttclient.Message, _ func()) {
		select {
		case uptimes <- uptime{m, *answered.Load()}:
		default:
		}
	}
	_ = device.Repeat(ctx, guestRetry, func() error {
		client, err := l.connect(ctx, l.site, options)
		if err != nil {
			return nil //nolint:nilerr // It is tried again.
		}
		defer client.Close()
		_ = client.Subscribe(ctx, mqttclient.Subscription{}, uptimeTopic) // a refusal shows as silence
		for probe := (<-chan time.Time)(nil); ctx.Err() == nil && client.Err() == nil; {
			select {
			case u := <-uptimes:
				untold.Stop()
				if probe = time.Tick(uptimeProbe); l.tellUptime(u.Message, u.after) {
					l.ruleOutRestart(sighted, u.Message, u.after)
					cancel()
				}
			case <-probe:
				if asked := time.Now(); client.Unsubscribe(ctx, versionTopic) == nil {
					answered.Store(&asked)
				}
			case <-ctx.Done():
			case <-client.Done():
			}
		}
		return nil
	})
}

// tellUptime saves an uptime, which if it is live was published after some time, and reports whether it was timely.
func (l *listening) tellUptime(m *mqttclient.Message, after time.Time) bool {
	uptime := noticeOf(uptimeMessage, string(m.Payload))
	if uptime.Retained = &m.Retain; l.save(uptime) != nil || m.Retain {
		return false
	}
	age := ageOf(after)
	l.offer(l.reader.Stamped(noticeOf(uptimeAge, strconv.FormatInt(age.Milliseconds(), 10))), nil)
	return age <= timelyUptime
}

// ageOf asks the calendar too, since only that counts a machine's sleep.
func ageOf(at time.Time) time.Duration { return max(time.Since(at), time.Since(at.Round(0))) }

// ruleOutRestart lists a possible loss unless the broker has run since it was last sighted. Only then is it sighted anew.
func (l *listening) ruleOutRestart(sighted component.Stamp, m *mqttclient.Message, after time.Time) {
	now, absence, err := l.marks.Since(l.ctx, sighted)
	now.Nanos -= ageOf(after).Nanoseconds()
	uptime, _ := parseUptime(string(m.Payload)) // One that cannot be read rules nothing out.
	if err == nil && !l.isFirstRun && uptime-restartMargin-uptime/driftShare < absence {
		err = l.marks.MayHaveMissed(l.ctx, mayMissRestart)
	}
	if err == nil { // or else the run is over
		l.sightings <- now
	}
}

func parseUptime(text string) (uptime time.Duration, ok bool) {
	var seconds int32
	_, err := fmt.Sscanf(text, "%d seconds", &seconds)
	return time.Duration(seconds) * time.Second, err == nil
}

// noteUptime keeps the latest time at which the broker can have started. It seems later by as long as the uptime has waited.
func noteUptime(ctx component.Context, m device.Message) {
	uptime, ok := parseUptime(m.Payload)
	if !ok {
		ctx.Delete("seems started")
		return
	}
	started := ctx.Now().Add(-uptime)
	if storeTime(ctx, "seems started", started); load(ctx, "started") == 0 {
		storeTime(ctx, "started", ctx.Now().Add(-max(uptime, restartMargin/2))) // That it runs now needs no margin for whole seconds.
	}
}

// checkUptime reports a start that is later than the known one by more than the last uptime can have waited.
func (s *subscriber) checkUptime(ctx component.Context, m device.Message) {
	milliseconds, err := strconv.ParseInt(m.Payload, 10, 64)
	if err != nil || load(ctx, "seems started") == 0 {
		return
	}
	age, started, earlier := time.Duration(milliseconds)*time.Millisecond, loadTime(ctx, "seems started"), loadTime(ctx, "started")
	drift := ctx.Now().Sub(earlier) / driftShare
	restarted := load(ctx, "started") != 0 && started.Sub(earlier) > age+restartMargin+drift
	if restarted {
		ctx.Report(fmt.Sprintf("%s has restarted: unless it was stopped cleanly, any messages that it took for the input after it last saved are lost", s.url))
	}
	if restarted || age <= timelyUptime || started.Before(earlier) {
		storeTime(ctx, "started", started)
	}
}

func storeTime(ctx component.Context, key string, at time.Time) {
	stamp := ctx.Stamp(at)
	ctx.Store(key, value.Int(stamp.Nanos))
	ctx.Store(key+" in", value.Int(stamp.Epoch))
}

func loadTime(ctx component.Context, key string) time.Time {
	stamp := component.Stamp{Nanos: load(ctx, key), Epoch: load(ctx, key+" in")}
	if stamp.Epoch == 0 { // it was once saved without one
		return time.Unix(0, stamp.Nanos)
	}
	return ctx.When(stamp)
}
