package api

import (
	"io"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

// See journal/bugs/abandoned-webhook-is-sent-again.md.
func TestWebhooksKeepTheirOrderThoughTheLastIsAnsweredFirst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var line turns
		var hooks sync.WaitGroup
		var got []int
		for n, answer := range []error{nil, nil, io.EOF, nil} {
			hooks.Go(func() {
				pass, err := line.after(errand{}, func() error {
					time.Sleep(time.Duration(4-n) * time.Millisecond)
					return answer
				})
				if err == nil {
					got = append(got, n)
					pass()
				}
			})
			synctest.Wait()
		}
		if hooks.Wait(); !slices.Equal(got, []int{0, 1, 3}) {
			t.Errorf("they entered as %v", got)
		}
	})
}
