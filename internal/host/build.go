package host

import (
	"slices"
	"time"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/core/shape"
	"github.com/hearthnet/bodyline/internal/core/view"
	"github.com/hearthnet/bodyline/internal/lang/program"
)

// After a program that nobody was waiting for, the next such waits restPerBuild times as long.
const restPerBuild = 4

// builder decides when programs are loaded. That is most of what a starting host has to do, and
// it can vote and save for its sixty Bodies without having loaded any.
type builder struct {
	// places has room for each program that may be loading at once, which leaves a core free.
	places chan struct{}
	// replays does the same for the logs of members that are starting, and hurried for those that a client waits for.
	replays, hurried chan struct{}
	// leisure has room for one of those that nobody is waiting for.
	leisure chan struct{}
}

func newBuilder(cores int) builder {
	spare := max(cores-1, 1)
	return builder{places: make(chan struct{}, spare), replays: make(chan struct{}, spare), hurried: make(chan struct{}, spare), leisure: make(chan struct{}, 1)}
}

// Hurry says that someone is waiting for the Body's member to start, or for its program to be built.
func (b *Body) Hurry() {
	select {
	case b.hurry <- struct{}{}:
	default:
	}
}

// awaitReplay waits for the Body's turn to replay its log, and returns the end of that. Clients dial a
// starting host only if they have found no better, so their Bodies do not queue behind the others.
func (b *Body) awaitReplay() (done func()) {
	if aloneOffers(b.View(), b.host.Key()) {
		b.Hurry()
	}
	places := b.host.builder.replays
	select {
	case places <- struct{}{}:
	case <-b.hurry:
		b.Hurry() // for the program too
		places = b.host.builder.hurried
		places <- struct{}{}
	}
	return func() { <-places }
}

// aloneOffers reports whether a member offers something that no other does, so that components may be waiting for it.
func aloneOffers(v *view.View, self ident.Key) bool {
	return slices.ContainsFunc(offersOf(v, self), func(offer string) bool {
		return !slices.ContainsFunc(v.Members, func(m view.Member) bool { return m.Key != self && slices.Contains(m.Offers, offer) })
	})
}

// build loads a program for the member that is self. It returns nil if the MemberRun ends first.
func (l *MemberRun) build(self view.Host, p *shape.Program) []component.Instance {
	h := l.body.host
	leisurely := l.awaitLeisure(self)
	h.builder.places <- struct{}{}
	defer func(began time.Time) {
		if <-h.builder.places; leisurely {
			time.AfterFunc(restPerBuild*time.Since(began), func() { <-h.builder.leisure })
		}
	}(time.Now())
	if l.ending() {
		return nil
	}
	return program.Load(p, h.options.Registry)
}

// awaitLeisure reports whether the host had leisure for a program before anyone needed it.
func (l *MemberRun) awaitLeisure(self view.Host) bool {
	for {
		state := l.body.state.Load()
		if state.view.Plan.Employs(self) {
			return false
		}
		select {
		case l.body.host.builder.leisure <- struct{}{}:
			return true
		case <-state.replaced:
		case <-l.body.hurry:
			return false
		case <-l.done:
			return false
		}
	}
}
