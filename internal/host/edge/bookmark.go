package edge

import (
	"cmp"
	"context"
	"errors"
	"math"
	"time"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/core/body"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/view"
)

// bookmarks implements component.Bookmarks, for a source that runs off the loop.
type bookmarks struct {
	tenancy
	post   func(f func())
	source *source
}

// withBookmarks returns the site at which a source is to run.
func (g *Goroutines) withBookmarks(site component.Site, feed Feed) component.Site {
	if s, ok := feed.(*source); ok {
		return bookmarks{site.(tenancy), g.Post, s}
	}
	return site
}

func (b bookmarks) Bookmark(ctx context.Context) (string, error) {
	result, err := b.ask(ctx, record.Bookmark{})
	return result.Bookmark, err
}

// BeforeUpgrade returns the Body and the name that the source had in format 2.
func (b bookmarks) BeforeUpgrade(ctx context.Context) (founder, name string, err error) {
	result, err := b.ask(ctx, record.Bookmark{})
	first := cmp.Or(result.Formerly, &record.SourceName{Body: b.Body(), Name: b.Component()})
	return first.Body, first.Name, err
}

func (b bookmarks) SetBookmark(ctx context.Context, text string) error {
	_, err := b.ask(ctx, record.Bookmark{Text: &text})
	return err
}

func (b bookmarks) MayHaveMissed(ctx context.Context, cause string) error {
	_, err := b.ask(ctx, record.Bookmark{Missed: cause})
	return err
}

// Refusals counts the times that the Body has refused the source's readings because it was full.
func (b bookmarks) Refusals() uint64 { return b.source.refusals.Load() }

// Since returns the Body's time, and the most that can have passed since an earlier one.
func (b bookmarks) Since(ctx context.Context, earlier component.Stamp) (component.Stamp, time.Duration, error) {
	var now component.Stamp
	most, answered := time.Duration(math.MaxInt64), make(chan struct{})
	b.post(func() {
		if b.source.edges.stopped {
			return
		}
		member := b.source.edges.Member
		now = component.Stamp{Nanos: member.Time().UnixNano(), Epoch: int64(member.View().Plan.Epoch)}
		at, sure := member.View().Clock.Earliest(view.Noted{At: earlier.Nanos, Epoch: uint64(earlier.Epoch)})
		if sure {
			most = time.Duration(now.Nanos - at)
		}
		close(answered)
	})
	select {
	case <-ctx.Done():
		return component.Stamp{}, 0, ctx.Err()
	case <-answered:
		return now, most, nil
	}
}

func (b bookmarks) ask(ctx context.Context, mark record.Bookmark) (record.Result, error) {
	s, answered := b.source, make(chan struct{})
	mark.Component, mark.Tenure = s.shape.Name, s.ID
	var result record.Result
	var refusal *body.Error
	var retry backoff
	var submit func()
	submit = func() {
		if s.edges.stopped || ctx.Err() != nil {
			return
		}
		s.edges.Member.Submit(record.Command{Bookmark: &mark}, func(r record.Result, err *body.Error) {
			if err != nil && passing(err) {
				s.edges.after(retry.next(requestRetry), submit)
				return
			}
			if err != nil && err.Code == body.Closed { // which is no fault of the device
				s.end()
				s.advance()
			}
			result, refusal = r, err
			close(answered)
		})
	}
	b.post(submit)
	select {
	case <-ctx.Done():
		return record.Result{}, ctx.Err()
	case <-answered:
	}
	if refusal != nil {
		return record.Result{}, errors.New(refusal.Reason)
	}
	return result, nil
}
