package mqtt

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/lang/kinds/device"
	"github.com/hearthnet/bodyline/internal/lang/kinds/device/mqtt/mqttclient"
	"github.com/hearthnet/bodyline/internal/lang/mqtttopic"
	"github.com/hearthnet/bodyline/internal/lang/value"
)

const (
	// window is how many messages may be unacknowledged. A burst that fits does not fill the broker's queue.
	window = 4096
	// sessionLife is how long a broker keeps the session of an input that is away, or gone.
	sessionLife = 7 * 24 * time.Hour
	// A burst is over after a lull.
	lull = time.Second
)

// subscriber takes messages from a broker. Every host uses the same session, so the broker keeps
// what arrives during a move, and sends again whatever was not acknowledged.
type subscriber struct {
	broker
	filters []string
	// retained says which retained messages count: "changed", "first", "ignore" or "always".
	retained string
	reader   *device.Reader
	// isConfirmed is set if the deploy has asked about any gap that its filters leave.
	isConfirmed bool
	// splices is set if its edits may avoid that gap.
	splices bool
}

func BuildIn(b component.Builder) component.Processor {
	if !b.Has("broker") {
		return buildOwnIn(b)
	}
	s := &subscriber{broker: newBroker(b), retained: device.Choice(b, "retained", "changed", "changed", "first", "ignore", "always")}
	s.filters, s.isConfirmed, s.splices = filtersOf(b), b.Language() >= askedSince, b.Language() >= splicedSince
	s.checkFilters(b)
	b.State(value.IntType)
	s.reader = device.NewReader(b, component.Var{Name: "topic", Type: value.StringType})
	s.reader.Address = device.FrameOf(s.url.String())
	s.reader.DeclareSource(b, s)
	device.DeclareNotices(b)
	return s
}

// Subscription tells a deploy where and what it reads, and whether any retained messages count.
func (s *subscriber) Subscription() (broker string, filters []string, retained bool) {
	return s.url.String(), s.filters, s.retained != "ignore"
}

// LegacyFill is that of its Reader.
func (s *subscriber) LegacyFill() string { return s.reader.LegacyFill() }

// filtersOf reads an input's topics, and leaves out those that others cover.
func filtersOf(b component.Builder) (filters []string) {
	attribute := device.OneOf(b, "topic", "topics")
	if attribute == "topic" {
		filters = []string{component.Required[string](b, attribute)}
	} else if filters = device.Union(component.Required[[]string](b, attribute)); len(filters) == 0 {
		b.Fail(attribute, "name at least one topic")
	}
	for _, filter := range filters {
		if !mqtttopic.ValidFilter(filter) {
			b.Fail(attribute, "%q is not a topic filter: + stands for one whole level, and # for all that remain", filter)
		}
	}
	return widest(filters)
}

// checkFilters refuses those with which an outside broker would lose or double messages.
func (s *subscriber) checkFilters(b component.Builder) {
	attribute := device.OneOf(b, "topic", "topics")
	if i := slices.IndexFunc(s.filters, mqtttopic.Shared); i >= 0 {
		b.Retire(attribute, "a shared subscription is retired at an outside broker, since a Body fails over by itself; write %q for %q",
			mqtttopic.Unshared(s.filters[i]), s.filters[i])
	} else if one, other, found := overlap(s.filters); found {
		b.Retire(attribute, "an outside broker may send a message twice if it matches both %q and %q; write %q for both, and pass what you want with a filter",
			one, other, mqtttopic.Join(one, other))
	}
}

// HearsAllOf reports whether an edit has left the input its broker and its topics.
func (s *subscriber) HearsAllOf(before component.Source) bool {
	old, is := before.(*subscriber)
	return is && old.reader.Address == s.reader.Address && slices.Equal(device.Union(old.filters, s.filters), s.filters)
}

// Probe refuses a broker at which the input would lose or double messages.
func (s *subscriber) Probe(site component.Site) error { return s.probeTwoConnections(site) }

// body is the Site that a source has in a Body.
type body interface {
	component.Bookmarks
	// Since returns the Body's time, and the most that can have passed since an earlier one.
	Since(ctx context.Context, earlier component.Stamp) (now component.Stamp, most time.Duration, err error)
	// Refusals counts the times that the Body has refused the source's readings because it was full.
	Refusals() uint64
}

// listening is one run of a subscriber.
type listening struct {
	*subscriber
	ctx   context.Context
	offer func(component.Value, func(bool))
	marks body
	site  component.Site
	// session is what the broker has for the input, and bookmark is the text under which it was last saved.
	session  session
	bookmark string
	// subscribed are the filters that the session is to have.
	subscribed []string
	// numbered is set if the broker's drops show as gaps in its packet numbers.
	numbered bool
	// isFirstRun is set if the input had no session before. sightings has the next Sighted of the bookmark.
	isFirstRun bool
	sightings  chan component.Stamp
	// hasReplayed is set once the broker's retained messages have been offered.
	hasReplayed bool
}

func (s *subscriber) Run(ctx context.Context, site component.Site, offer func(component.Value, func(bool))) error {
	marks, ok := site.(body)
	if !ok {
		return errors.New("mqtt_in runs only in a Body")
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	l := &listening{subscriber: s, ctx: ctx, offer: offer, marks: marks, site: site, sightings: make(chan component.Stamp, 1)}
	c, err := l.resume()
	if err != nil {
		return err
	}
	l.tellOfUnconfirmed()
	watchUptime := sync.OnceFunc(func() { go l.watchUptime(l.session.Sighted) })
	for {
		if err = c.begin(); err == nil {
			if l.numbered {
				watchUptime()
			}
			err = c.serve()
		}
		if !errors.Is(err, mqttclient.ErrDropped) {
			c.client.Close()
			return fmt.Errorf("%s: %w", s.url, err)
		}
		if c, err = c.replace(); err != nil {
			return err
		}
	}
}

func (l *listening) tell(news string) { l.offer(l.reader.Stamped(device.Notice(news)), nil) }

var errUnsaved = errors.New("the state of the session was not saved")

// save returns once a notice, and so all before it, has been saved.
func (l *listening) save(news device.Message) error {
	settled := make(chan bool, 1)
	l.offer(l.reader.Stamped(news), func(saved bool) { settled <- saved })
	select {
	case saved := <-settled:
		if !saved {
			return errUnsaved
		}
		return nil
	case <-l.ctx.Done():
		return l.ctx.Err()
	}
}

// Repeats reports whether a reading is none of a device's, or one that the broker keeps until it is saved.
func (s *subscriber) Repeats(v component.Value) bool {
	m, _ := s.reader.Open(v)
	return m.Packet != nil || m.Notice != nil || device.OrZero(m.Retained) && !cameOnSession(m)
}
