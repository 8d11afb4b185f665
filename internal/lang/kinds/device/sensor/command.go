package sensor

import (
	"context"
	"fmt"
	"time"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/lang/kinds/device"
	"github.com/hearthnet/bodyline/internal/lang/kinds/device/process"
	"github.com/hearthnet/bodyline/internal/lang/kinds/device/process/spawn"
)

// restartGap is the least time between two starts of a sensor's command.
const restartGap = time.Second

// command is an instrument that takes its readings from what a program prints.
type command struct{ *process.Command }

func (c command) sample(ctx context.Context, site component.Site) (*device.Message, error) {
	return c.Run(ctx, site, process.Invocation{}, func() error { return nil })
}

// stream starts a command again for as long as it gives lines and exits well, as one does that waits for one event.
func (c command) stream(ctx context.Context, site component.Site, take func(device.Message)) error {
	marks, untold := site.(component.Bookmarks)
	for {
		next := time.After(restartGap)
		if err := c.streamOnce(ctx, site, take); err != nil {
			return err
		}
		if untold {
			untold = false
			go func() { _ = marks.MayHaveMissed(ctx, mayMissBetween) }() // it fails only if the run is over
		}
		select {
		case <-next:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

func (c command) streamOnce(ctx context.Context, site component.Site, take func(device.Message)) error {
	s := &device.Secrets{Site: site}
	cmd, err := c.Prepare(s)
	if err != nil {
		return err
	}
	var stderr process.Capped
	gave := false
	output := &lines{ends: "\n", take: func(line []byte) {
		gave = true
		take(s.Message(line))
	}}
	cmd.Stdout, cmd.Stderr = output, &stderr
	p, err := spawn.Start(cmd)
	if err != nil {
		return err
	}
	outdated := c.attend(ctx, site, p, cmd.Confinement)
	graceEnds := time.Now().Add(process.ChildGrace)
	p.Stdout.DetachAfter(time.Until(graceEnds))
	p.Stderr.DetachAfter(time.Until(graceEnds))
	p.ReleaseDaemons()

	// A command that relays a stream exits well wherever that breaks off, so only its newline shows that a line is whole.
	if part := s.Excerpt(output.line); ctx.Err() == nil && output.breakOff() {
		take(failedReading(fmt.Errorf("the command ended in mid-line (set every to read its whole output instead)%s", part)))
	}
	if outdated || gave && p.Status.Success() {
		return nil
	}
	return fmt.Errorf("%s: its output ended, with %v%s", c.Argv[0], p.Status, s.Excerpt(stderr.Kept.Bytes()))
}

// attend returns once a command has exited. It stops one whose sensor has stopped, and kills one that runs on after closing its output.
// It also kills one whose confinement is outdated, and says so.
func (c command) attend(ctx context.Context, site component.Site, p *spawn.Process, confinement *spawn.Confinement) (outdated bool) {
	check := time.NewTicker(process.ConfinementCheck)
	defer check.Stop()
	var mute <-chan time.Time
	for ended := p.Stdout.Ended; ; {
		select {
		case <-p.Exited:
			return false
		case <-ended:
			ended, mute = nil, time.After(process.ChildGrace)
			continue
		case <-check.C:
			if outdated = c.Outdated(site, confinement); !outdated {
				continue
			}
		case <-mute:
		case <-ctx.Done():
			p.Stdout.Detach() // What it prints in answer to SIGTERM is no reading.
			p.Stop()
		}
		p.Kill()
		return outdated
	}
}
