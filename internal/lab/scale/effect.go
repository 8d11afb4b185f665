package scale

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strconv"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/hearthnet/bodyline"
	"github.com/hearthnet/bodyline/internal/lab"
)

// effectProgram passes every pulse to a device that must never get one twice.
const effectProgram = `
http "device" {
  from  = pulse
  needs = ["display"]
  url   = %q
}`

// device notes the highest pulse that it has been given.
type device struct{ newest atomic.Int64 }

func (d *device) ServeHTTP(_ http.ResponseWriter, request *http.Request) {
	text, _ := io.ReadAll(request.Body) // a host that was lost in mid-request gave nothing
	if n, err := strconv.ParseInt(string(text), 10, 64); err == nil && n > d.newest.Load() {
		d.newest.Store(n)
	}
}

// effect times how soon after the loss of its host an effect acts on a pulse sent since.
func effect(r *run) {
	d := new(device)
	server := httptest.NewServer(d)
	defer server.Close()
	caughtUp := func() error {
		fresh := int64(time.Since(r.pulse.began)/pulseEvery) + 1
		if !lab.Await(r.ctx, patience, func() bool { return d.newest.Load() >= fresh }) {
			return fmt.Errorf("the device has had no pulse since number %d", d.newest.Load())
		}
		return nil
	}
	r.phase("an effect is deployed", 0, "", func() error {
		return errors.Join(r.body.Deploy(r.ctx, pulseProgram+fmt.Sprintf(effectProgram, server.URL)), r.settle(), caughtUp())
	})
	for range r.scaled(5) {
		for _, loss := range []struct {
			name   string
			signal syscall.Signal
		}{{"paused", syscall.SIGSTOP}, {"killed", syscall.SIGKILL}} {
			r.rest("calm", 6*time.Second)
			lost, err := r.find(func(s *bodyline.Status) string { return s.Placement["device"] })
			r.err = errors.Join(r.err, err)
			r.phase("its host is "+loss.name, 0, "", func() error {
				lost.Signal(loss.signal)
				return caughtUp()
			})
			r.phase("it returns", 0, "", func() error { return errors.Join(lost.Revive(r.ctx), r.settle()) })
		}
	}
}
