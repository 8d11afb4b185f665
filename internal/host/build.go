package host

import (
	"time"

	"github.com/hearthnet/bodyline/component"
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
	// leisure has room for one program that nobody is waiting for.
	leisure chan struct{}
	starts  *starts
}

func newBuilder(cores int) builder {
	return builder{places: make(chan struct{}, max(cores-1, 1)), leisure: make(chan struct{}, 1), starts: &starts{free: max(cores-1, 2)}}
}

// Hurry says that someone is waiting for the Body's member to start, or for its program to be built.
func (b *Body) Hurry() {
	select {
	case b.hurry <- struct{}{}:
		b.host.builder.starts.review()
	default:
	}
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
