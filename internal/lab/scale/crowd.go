package scale

import (
	"errors"
	"fmt"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/hearthnet/bodyline"
	"github.com/hearthnet/bodyline/internal/lab"
)

const crowdSize = 48

// crowdProgram has many paths side by side, each through the host without storage.
func crowdProgram() string {
	var program strings.Builder
	for i := range crowdSize {
		fmt.Fprintf(&program, `
input "in%[1]d" { type = string }
output "out%[1]d" {
  from  = in%[1]d
  needs = [%[2]q]
}`, i, far)
	}
	return program.String()
}

// crowd sends a large value down every path at once, each from its own client of a member that
// does not lead.
func crowd(r *run) {
	size := r.scaled(16 * miB)
	each := func(do func(own *run, i int) error) error {
		var group errgroup.Group
		for i := range crowdSize {
			group.Go(func() error {
				client, err := r.body.Connect(bodyline.Options{Dir: r.cluster.Hosts()[4].Dir})
				if err != nil {
					return err
				}
				return do(&run{ctx: r.ctx, client: client}, i)
			})
		}
		return group.Wait()
	}
	r.phase("the outputs lose their place", 0, "", func() error { return r.client.Offer(r.ctx, "host4", nil) })
	r.phase(fmt.Sprintf("%d send %d KiB at once", crowdSize, size/kiB), crowdSize*size/miB, "MiB", func() error {
		return each(func(own *run, i int) error { return own.send(fmt.Sprint("in", i), 1, texts(size)) })
	})
	r.phase("the outputs are placed again", 0, "", func() error {
		if err := r.client.Offer(r.ctx, "host4", []string{far}); err != nil {
			return err
		}
		return r.awaitNoneWaiting()
	})
	r.phase(fmt.Sprintf("%d receive at once", crowdSize), crowdSize*size/miB, "MiB", func() error {
		return each(func(own *run, i int) error { return own.expect(fmt.Sprint("out", i), 1, texts(size)) })
	})
}

func (r *run) awaitNoneWaiting() (err error) {
	done := lab.Await(r.ctx, patience, func() bool {
		var traffic *bodyline.Traffic
		if traffic, err = r.client.Traffic(r.ctx); err != nil {
			return false
		}
		for name, flow := range traffic.Components {
			if strings.HasPrefix(name, "out") && flow.Waiting > 0 {
				return false
			}
		}
		return true
	})
	if !done {
		return errors.Join(fmt.Errorf("values still wait after %v", patience), err)
	}
	return nil
}
