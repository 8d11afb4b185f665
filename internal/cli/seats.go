package cli

import (
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/view"
	"github.com/hearthnet/bodyline/internal/host"
)

func isSeats(word string) bool {
	return word == string(view.OneSeat) || word == string(view.ThreeSeats)
}

// choosingSeats runs a join. If that is refused for want of the owner's choice of holders, it asks a person, and joins again.
func choosingSeats(ctx context.Context, e *enrolling, join func() error) error {
	if e.Holders != "" && !isSeats(e.Holders) {
		return usagef("--holders is one or three, not %q", e.Holders)
	}
	err := join()
	if err == nil {
		return nil
	}
	prices, _, asked := strings.Cut(err.Error(), record.ChooseSeats)
	if !asked {
		return err
	}
	e.Holders = askPerson(ctx, fmt.Sprintf("%sHow many holders, one or three?", prices))
	if !isSeats(e.Holders) {
		return err
	}
	return join()
}

// answerWait lets a script go on that was started from a terminal, and answers nothing.
const answerWait = 30 * time.Second

// askWhetherItSleeps asks a person about a stopped host that cannot tell by itself. See journal/bugs/laptops-take-the-majority.md.
func (a *app) askWhetherItSleeps(ctx context.Context, options *host.Options) {
	if dir := a.folderGiven(); options.Sleeps != nil || a.json || !isInForeground() || host.Running(dir) || host.KnowsWhetherItSleeps(dir) {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, answerWait)
	defer cancel()
	switch askPerson(ctx, "Does this machine sleep, or get switched off at times, as a laptop does? [y/N]") {
	case "y", "yes":
		options.Sleeps = new(true)
	case "n", "no":
		options.Sleeps = new(false)
	}
}
