package sensor

import (
	"context"
	"fmt"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/lang/kinds/device"
)

const (
	mayMissUnheard = "it was not listening for a while, as in a move, an edit or a loss of the majority"
	mayMissBetween = "its command exits, and nothing listens until it has been started again"
)

// A tap gives these notices, which are not saved. The first also becomes the sensor's bookmark.
const (
	linesComeInParts = "lines come in parts"
	// writerWasThere comes before the first line of a writer that may have begun it for an earlier reader.
	writerWasThere = "the writer was there"
)

// rejoining deals with what a streaming sensor missed between its runs.
type rejoining struct {
	offer func(device.Message)
	// inParts is what the earlier runs found, and may be read once known is closed.
	inParts bool
	known   chan struct{}
	warned  chan struct{}
	// noted is closed once the bookmark has the warning, or the run is over.
	noted   <-chan struct{}
	doubted bool
}

func rejoin(ctx context.Context, site component.Site, offer func(device.Message)) *rejoining {
	noting, noted := context.WithCancel(ctx)
	r := &rejoining{offer: offer, known: make(chan struct{}), warned: make(chan struct{}, 1), noted: noting.Done()}
	if marks, ok := site.(component.Bookmarks); ok {
		go func() { // listening does not wait for the Body
			defer noted()
			r.keepBookmark(ctx, marks)
		}()
	} else {
		noted()
		close(r.known)
	}
	return r
}

// keepBookmark lists the time before each run but the first as a possible loss. It fails only if the run is over, and the next then reports.
func (r *rejoining) keepBookmark(ctx context.Context, marks component.Bookmarks) {
	mark, err := marks.Bookmark(ctx)
	r.inParts = err != nil || mark == linesComeInParts
	switch close(r.known); {
	case err != nil:
	case mark == "":
		_ = marks.SetBookmark(ctx, "listened")
	default:
		_ = marks.MayHaveMissed(ctx, mayMissUnheard)
	}
	if !r.inParts {
		select {
		case <-r.warned:
			_ = marks.SetBookmark(ctx, linesComeInParts)
		case <-ctx.Done():
		}
	}
}

func (r *rejoining) take(m device.Message) {
	switch what := device.OrZero(m.Notice); {
	case what == linesComeInParts:
		select {
		case r.warned <- struct{}{}:
		default:
		}
		<-r.noted
	case what == writerWasThere:
		<-r.known
		r.doubted = r.inParts
	case r.doubted:
		r.doubted = false
		r.offer(doubtful(m.Data()))
	default:
		r.offer(m)
	}
}

// doubtful reports a line whose start may have been missed. The end of a line and a whole one are the same bytes.
func doubtful(line []byte) device.Message {
	return failedReading(fmt.Errorf("%.200q may be only the end of a line that began before the pipe or port was opened", line))
}
