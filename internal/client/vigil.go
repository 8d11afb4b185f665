package client

import (
	"bufio"
	"context"
	"net/http"
	"slices"
	"time"

	"github.com/hearthnet/bodyline/internal/core/timing"
)

// A vigil begins once a reader has been idle for vigilDelay, and ends once values have flowed for vigilLinger.
const (
	vigilDelay  = 250 * time.Millisecond
	vigilLinger = 10 * time.Second
	// maxVigilPause bounds the wait between members that will not keep one.
	maxVigilPause = time.Minute
)

// vigil has another member say when it loses a link's host.
//
// An idle reader cannot tell a silent host from one with nothing to deliver. The members can, since
// the next value is their probe. Client.mu guards it.
type vigil struct {
	wanted bool
	// timer brings it into line with wanted, and stop is nil unless it is kept.
	timer *time.Timer
	stop  context.CancelFunc
	// leader is the one at the time when the member was chosen.
	leader string
}

// tendVigil needs Client.mu.
func (l *link) tendVigil() {
	v := &l.vigil
	if v.stop != nil && v.leader != l.hello.Leader { // the member may be the one that was lost
		v.end()
	}
	wanted := len(l.follows) > 0 && l.pledge >= timing.IdleReaderBeat && len(l.hello.Members) > 1 && l.client.open == nil
	if wanted == v.wanted {
		return
	}
	wait := vigilLinger
	if v.wanted = wanted; wanted {
		wait = vigilDelay
	}
	if v.timer == nil {
		v.timer = time.AfterFunc(wait, l.settleVigil)
	} else {
		v.timer.Reset(wait)
	}
}

func (v *vigil) end() {
	if v.stop != nil {
		v.stop()
	}
	v.stop, v.wanted = nil, false
}

func (l *link) settleVigil() {
	c, v := l.client, &l.vigil
	c.mu.Lock()
	defer c.mu.Unlock()
	if !v.wanted || c.link != l {
		v.end()
		return
	}
	others := slices.DeleteFunc(c.targets(), func(t target) bool { return t.key == l.target.key || t.addr == "" })
	if v.stop != nil || len(others) == 0 {
		return
	}
	if at := slices.IndexFunc(others, func(t target) bool { return t.name == l.hello.Leader }); at > 0 {
		others[0], others[at] = others[at], others[0]
	}
	ctx, stop := context.WithCancel(c.ctx)
	v.stop, v.leader = stop, l.hello.Leader
	path := "/v1/vigil/" + l.hello.Host
	c.running.Go(func() {
		for i, pause := 0, vigilDelay; ctx.Err() == nil; i++ {
			if c.keepVigil(ctx, others[i%len(others)], path) == nil {
				l.detector.doubt()
				pause = vigilDelay
			}
			select {
			case <-ctx.Done():
			case <-time.After(pause):
				pause = min(2*pause, maxVigilPause)
			}
		}
	})
}

// keepVigil returns nil when a member has lost the host.
func (c *Client) keepVigil(ctx context.Context, member target, path string) error {
	request, err := c.newRequest(http.MethodGet, path, nil)
	if err != nil {
		return err
	}
	dialling, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	conn, err := c.dial(dialling, member)
	if err != nil {
		return err
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	response, err := exchange(conn, bufio.NewReaderSize(conn, 512), request)
	if err == nil {
		response.Body.Close()
	}
	return err
}
