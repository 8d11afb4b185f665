package mqtt

import (
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"strings"
	"sync/atomic"
	"time"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/lang/kinds/device/mqtt/mqttclient"
)

// A broker may have restarted before this host took an output up. So the output stores which of its topics have had a subscriber,
// and asks for the broker's uptime when one of those has none. See journal/bugs/mqtt-out-misses-restart.md.

const (
	// maxAudienceBytes are the marks of about 450 topics. Later ones are not stored.
	maxAudienceBytes = 4 << 10
	// lookBackTime bounds the wait for a broker that ignores the question.
	lookBackTime = 2 * time.Second
)

// memoKeeper is the Site of an effect in a Body.
type memoKeeper interface {
	Memo(change func(text string) string)
}

// judgeByAudience returns the outcome of an unretained publication that the broker has taken.
func (p *publisher) judgeByAudience(ctx context.Context, site component.Site, action component.Action, topic string, unheard bool) (err error) {
	keeper, keeps := site.(memoKeeper)
	if !keeps || !p.awaitsSubscribers() {
		return p.contact(site).judge(site, action, topic, unheard)
	}
	mark, wasRead := fmt.Sprintf("%08x ", crc32.ChecksumIEEE([]byte(topic))), false
	keeper.Memo(func(marks string) string {
		if wasRead = strings.Contains(marks, mark); !wasRead && !unheard && len(marks) < maxAudienceBytes {
			return marks + mark
		}
		return marks
	})
	missed := unheard && wasRead
	if missed && !p.contact(site).sawOutage() {
		if started := p.lookBack(ctx, site); started != nil {
			err = (&contact{since: *started, wasAway: true, unread: map[string]bool{}}).judge(site, action, topic, true)
		}
	}
	if err == nil {
		err = p.contact(site).judge(site, action, topic, unheard)
	}
	if missed && !errors.Is(err, component.ErrNotDone) {
		keeper.Memo(func(marks string) string { return strings.Replace(marks, mark, "", 1) })
	}
	return err
}

// lookBack returns when the broker started, or nil. It asks as a guest, since some brokers hang up on the question.
// Some give a login only one connection, so it first closes the idle ones, whose end would look like an outage.
func (p *publisher) lookBack(ctx context.Context, site component.Site) *time.Time {
	known := &p.contact(site).started
	if last := known.Load(); last != nil && time.Since(last.asked) < 2*devicesReturn { // A retained uptime may stand still for longer than the wait.
		return last.at
	}
	idle.closeAll(p.account(site))
	defer p.keepInTouch(ctx, site)
	ctx, cancel := context.WithTimeout(ctx, lookBackTime)
	defer cancel()
	var started atomic.Pointer[time.Time]
	options := guest()
	options.Receive = func(m mqttclient.Received, _ func()) {
		if uptime, ok := parseUptime(string(m.Payload)); ok {
			started.Store(new(time.Now().Add(-uptime)))
		}
	}
	if client, err := p.connect(ctx, site, options); err == nil {
		askRetained(ctx, client, uptimeTopic, 0)
		client.Close()
	}
	known.Store(&start{time.Now(), started.Load()})
	return started.Load()
}

// start is an answer of lookBack.
type start struct {
	asked time.Time
	at    *time.Time
}
