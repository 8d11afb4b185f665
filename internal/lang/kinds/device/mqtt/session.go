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
)

// session is an input's bookmark, which alone says what the broker has for it. An input that a deploy has put back has none.
type session struct {
	// Name and Founder give the client identifier. Before format 3 they were the component's name and the present Body.
	Name string
	// Founder is the Body that began the session, and Keeper the last to have it, which may have been recovered from that.
	Founder, Keeper string `json:",omitempty"`
	// Broker is where the session was last found.
	Broker string
	// Filters are those that it may have, or that its queued messages may have matched. The oldest is first.
	Filters []string
	// Former are the latest that it has given up. It may still have them, or a broker that crashes may bring them back.
	Former []string `json:",omitempty"`
	// Doubling are overlapping filters, for which its queue may have copies. Unless Spliced is set, they are from before version 6.
	Doubling []string `json:",omitempty"`
	Spliced  bool     `json:",omitempty"`
	// Options says how its subscriptions treat retained messages.
	Options options `json:",omitempty"`
	// Replaying is set while it may hold retained messages that a plain subscription has brought.
	Replaying bool `json:",omitempty"`
	// Ignored are the filters whose retained messages the input has ignored, and so knows nothing of.
	Ignored []string `json:",omitempty"`
	// Sighted is the Body's time before the last uptime of the broker. Any restart before that has been reported.
	Sighted component.Stamp `json:",omitzero"`
}

type options string

const (
	// A plain subscription brings the retained messages, and should flag only those. MQTT 3.1.1 has no other kind, nor had format 3.
	plain options = ""
	// A live subscription brings none, and flags each message that its publisher retained.
	live options = "live"
	// A session is turning while its plain subscriptions are being replaced by live ones.
	turning options = "turning"
)

const maxFormer = 64

// upgraded is a Site that knows its Body and name from before format 3, whose bookmarks lack them.
type upgraded interface {
	BeforeUpgrade(ctx context.Context) (body, name string, err error)
}

// resume connects to the session of the bookmark, at whatever address the broker now has, or to a new one.
func (l *listening) resume() (*connection, error) {
	mark, err := l.marks.Bookmark(l.ctx)
	if err == nil {
		l.numbered, err = l.numbersDrops(l.ctx, l.site)
	}
	if err != nil {
		return nil, err
	}
	begins := json.Unmarshal([]byte(mark), &l.session) != nil
	if _, _, found := overlap(l.session.Filters); found {
		l.session.Doubling = l.session.Filters
	}
	if l.bookmark, l.isFirstRun = mark, begins; begins {
		l.beginSession()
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
	if err := l.chooseSubscriptions(); err != nil {
		return nil, err
	}
	if err := l.tellOfBroker(); err != nil {
		return nil, err
	}
	c := l.newConnection()
	if err := c.attach(); err != nil {
		return nil, err
	}
	if begins || c.client.Resumed {
		return c, nil
	}
	if l.tell(sessionLost); l.session.Broker == l.url.String() {
		return c, nil
	}
	// This is another broker. Under the same name, going back would bring all that the first has gathered meanwhile.
	c.client.Close()
	l.beginSession()
	c = l.newConnection()
	return c, c.attach()
}

// tellOfBroker starts a run's notices with what its packet numbers will mean.
func (l *listening) tellOfBroker() error {
	if l.qos == 0 {
		l.tell(dropsUnnumbered)
		return nil
	}
	filters := strings.Join(l.subscribed, "\x00")
	if l.numbered {
		l.offer(l.reader.Stamped(noticeOf(dropsNumbered, filters)), nil)
		return nil
	}
	l.offer(l.reader.Stamped(noticeOf(dropsUnnumbered, filters)), nil)
	return l.marks.MayHaveMissed(l.ctx, mayMissAny)
}

func (l *listening) beginSession() {
	l.session, l.subscribed = session{Name: rand.Text(), Founder: l.site.Body()}, l.filters
	l.tell(sessionBegun)
}

func (s session) clientID() string {
	return fmt.Sprintf("bodyline%x", sha256.Sum256(fmt.Appendf(nil, "%s %q", s.Founder, s.Name)))[:clientIDBytes]
}

// remember saves the bookmark, with these filters.
func (l *listening) remember(filters []string) error {
	former := without(slices.Concat(l.session.Former, l.session.Filters), filters)
	l.session.Broker, l.session.Filters, l.session.Former = l.url.String(), filters, former
	l.session.Keeper = l.site.Body()
	if l.retained == "ignore" {
		l.session.Ignored = l.filters
	}
	mark, _ := json.Marshal(l.session) // it has only text
	if string(mark) == l.bookmark {
		return nil
	}
	l.bookmark = string(mark)
	return l.marks.SetBookmark(l.ctx, l.bookmark)
}
