package mqtt

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"slices"
	"strings"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/lang/kinds/device"
	"github.com/hearthnet/bodyline/internal/lang/kinds/device/mqtt/mqttclient"
)

// session is an input's bookmark, which alone says what the broker has for it. An input that a deploy has put back has none.
type session struct {
	// Name and Founder give the client identifier. Before format 3 they were the component's name and the present Body.
	Name string
	// Founder is the Body that began the session, and Keeper the last to have it, which may have been recovered from that.
	Founder, Keeper string `json:",omitempty"`
	// Broker is where the session was last found.
	Broker string
	// Filters are all that it may have, or that its queued messages may have matched.
	Filters []string
	// Former are the latest that it has given up, which a broker that crashes may bring back.
	Former []string `json:",omitempty"`
}

const maxFormer = 64

// upgraded is a Site that knows its Body and name from before format 3, whose bookmarks lack them.
type upgraded interface {
	BeforeUpgrade(ctx context.Context) (body, name string, err error)
}

// resume connects to the session of the bookmark, at whatever address the broker now has, or to a new one.
func (l *listening) resume() (*mqttclient.Client, error) {
	mark, err := l.marks.Bookmark(l.ctx)
	if err == nil {
		l.numbered, err = l.numbersDrops(l.ctx, l.site)
	}
	if err != nil {
		return nil, err
	}
	begins := json.Unmarshal([]byte(mark), &l.saved) != nil
	if l.session = l.saved; begins {
		l.begin()
	} else if err := l.marks.MayHaveMissed(l.ctx, mayMissAway); err != nil {
		return nil, err
	}
	if l.session.Name == "" {
		if l.session.Founder, l.session.Name, err = l.site.(upgraded).BeforeUpgrade(l.ctx); err != nil {
			return nil, err
		}
		l.session.Keeper = l.session.Founder
	}
	if l.session.Keeper != "" && l.session.Keeper != l.site.Body() {
		l.tell(sessionInherited)
	}
	if l.numbered {
		l.offer(noticeOf(dropsNumbered, strings.Join(l.filters, "\x00")).Value(), nil)
	} else if l.tell(dropsUnnumbered); l.qos > 0 {
		if err := l.marks.MayHaveMissed(l.ctx, mayMissAny); err != nil {
			return nil, err
		}
	}
	client, err := l.attach(l.hold(device.Union(l.session.Filters, l.filters)))
	if err != nil || begins || client.Resumed {
		return client, err
	}
	if l.tell(sessionLost); l.session.Broker == l.url.String() {
		return client, nil
	}
	// This is another broker. Under the same name, going back would bring all that the first has gathered meanwhile.
	client.Close()
	l.begin()
	return l.attach(l.hold(l.filters))
}

func (l *listening) begin() {
	l.session = session{Name: rand.Text(), Founder: l.site.Body()}
	l.tell(sessionBegun)
}

// hold sets the filters by which messages are taken to have been queued, and returns them.
func (l *listening) hold(filters []string) []string {
	l.held.Store(&filters)
	return filters
}

// attach connects to a session that may have these filters.
func (l *listening) attach(filters []string) (*mqttclient.Client, error) {
	sum := sha256.Sum256(fmt.Appendf(nil, "%s %q", l.session.Founder, l.session.Name))
	return l.connect(l.ctx, l.site, mqttclient.Options{
		ID: fmt.Sprintf("bodyline%x", sum)[:clientIDBytes], Session: sessionLife, Window: window, Receive: l.receive, MaxPayload: device.MaxPayload,
		Old: overlap(filters), // in version 5, Mosquitto sends a message once for each filter that it matches
	})
}

// remember saves the bookmark, with these filters.
func (l *listening) remember(filters []string) error {
	former := without(slices.Concat(l.session.Former, l.session.Filters), filters)
	l.session.Broker, l.session.Filters, l.session.Former = l.url.String(), filters, former[max(0, len(former)-maxFormer):]
	l.session.Keeper = l.site.Body()
	if now, was := l.session, l.saved; now.Name == was.Name && now.Keeper == was.Keeper && now.Broker == was.Broker && slices.Equal(filters, was.Filters) {
		return nil
	}
	l.saved = l.session
	mark, _ := json.Marshal(l.session)
	return l.marks.SetBookmark(l.ctx, string(mark))
}

// subscribe gives the session this input's filters and no others, and returns the connection to go on with.
// The new come before the old go, so a topic that both match misses nothing.
func (l *listening) subscribe(client *mqttclient.Client) (*mqttclient.Client, error) {
	both := *l.held.Load()
	if err := l.remember(both); err != nil {
		return client, err
	}
	if len(l.session.Former) > 0 {
		if err := client.Unsubscribe(l.ctx, l.session.Former...); err != nil {
			return client, err
		}
	}
	// Renewing a subscription brings the retained messages, with any that changed meanwhile.
	if err := client.Subscribe(l.ctx, l.qos, l.filters...); err != nil {
		return client, err
	}
	dropped := without(both, l.filters)
	if len(dropped) == 0 {
		return client, nil
	}
	if err := client.Unsubscribe(l.ctx, dropped...); err != nil || !overlap(both) || l.overlapping {
		return client, err
	}
	// Only version 5 has the window that a burst needs.
	client.Close()
	client.Drain()
	next, err := l.attach(l.filters)
	if err != nil {
		return client, err
	}
	if !next.Resumed {
		next.Close()
		return client, errSessionGone
	}
	return next, nil
}

// forgetDropped follows the last message that may have matched a filter which the input no longer has.
func (l *listening) forgetDropped() error { return l.remember(l.hold(l.filters)) }

func without(filters, others []string) []string {
	return slices.DeleteFunc(slices.Clone(filters), func(filter string) bool { return slices.Contains(others, filter) })
}

// overlap reports whether a topic can match two of the filters.
func overlap(filters []string) bool {
	for i, filter := range filters {
		if matches(filters[:i], filter) {
			return true
		}
	}
	return false
}

// Repeats reports whether a reading is none of a device's, or one that the broker keeps until it is saved.
func (s *subscriber) Repeats(v component.Value) bool {
	m, _ := s.reader.Open(v)
	return m.Packet != nil || m.Request != nil || device.OrZero(m.Retained)
}
