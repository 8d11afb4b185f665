package scale

import (
	"context"
	"fmt"
	"io"
	"os/exec"
	"time"

	"github.com/hearthnet/bodyline"
	"github.com/hearthnet/bodyline/internal/lab"
)

// away is how long a host that was killed for leading stays down.
const away = 2 * time.Second

// Depose runs a host until ctx ends. At each multiple of a period on the calendar clock, it kills the
// host if that leads a Body with a program. Run so on every machine, it costs the Body one leader a period.
func Depose(ctx context.Context, binary, dir string, period time.Duration, out io.Writer) error {
	for ctx.Err() == nil {
		running, kill := context.WithCancel(ctx)
		host := exec.CommandContext(running, binary, "run", "--dir", dir)
		host.Stdout, host.Stderr, host.SysProcAttr = out, out, lab.Child()
		go func() {
			for lab.Sleep(running, time.Until(time.Now().Truncate(period).Add(period))) == nil {
				if leads(running, dir) {
					kill()
				}
			}
		}()
		err := host.Run()
		killed := running.Err() != nil
		if kill(); !killed {
			return fmt.Errorf("the host ended by itself: %w", err)
		}
		if ctx.Err() == nil {
			fmt.Fprintln(out, "killed the leader")
			_ = lab.Sleep(ctx, away)
		}
	}
	return nil
}

func leads(ctx context.Context, dir string) bool {
	// A slow answer could be about the successor.
	ctx, cancel := context.WithTimeout(ctx, away/4)
	defer cancel()
	client, err := bodyline.Connect(bodyline.Options{Dir: dir})
	if err != nil {
		return false
	}
	defer client.Close()
	status, err := client.Status(ctx)
	return err == nil && status.Leader == status.Host && len(status.Placement) > 0
}
