package kinds

import (
	"testing"
	"time"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/lab/known"
	"github.com/hearthnet/bodyline/internal/lang/value"
)

// listing notes the items of the lists that are emitted.
type listing struct{ *forgetful }

func (l listing) Emit(port int, list component.Value) {
	for _, v := range list.Items() {
		l.forgetful.Emit(port, v)
	}
}

// journal/bugs/upgraded-window-slides.md
func TestAWindowThatComesToSlideEmitsWhatItGatheredBeforeTheUpgrade(t *testing.T) {
	if known.Bug(t, "it emitted []") {
		return
	}
	ctx := listing{&forgetful{state: map[string]component.Value{}, now: time.Unix(100, 0)}}
	ctx.evaluator.Arena = new(value.Arena)
	unmarked := openQueue(ctx, "")
	unmarked.push(ctx.now, component.Int(1))
	unmarked.save()
	ctx.now = ctx.now.Add(time.Minute)
	if err := (window{count: 10, span: time.Minute}).forget(ctx, ""); err != nil || len(ctx.emitted) != 1 {
		t.Fatalf("it emitted %v: %v", ctx.emitted, err)
	}
}
