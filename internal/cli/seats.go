package cli

import (
	"context"
	"fmt"
	"strings"

	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/view"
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
