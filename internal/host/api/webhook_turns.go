package api

import (
	"cmp"
	"sync"
	"time"

	"github.com/hearthnet/bodyline/internal/client"
)

// turns keeps the values of each errand in the order in which they reached this host.
type turns struct {
	// last has a channel for each errand, which its latest value closes to pass the turn on.
	last sync.Map
}

// after takes a place in line, calls prepare, and then awaits its turn. Unless it fails, pass must be called at least once.
func (t *turns) after(key errand, prepare func() error) (pass func(), err error) {
	own := make(chan struct{})
	ahead, waits := t.last.Swap(key, own)
	pass = sync.OnceFunc(func() {
		close(own)
		t.last.CompareAndDelete(key, own)
	})
	if err = prepare(); waits {
		select {
		case <-ahead.(chan struct{}):
		case <-time.After(client.DefaultTimeout):
			err = cmp.Or[error](err, errTooManyHooks)
		}
	}
	if err != nil {
		pass()
	}
	return pass, err
}
