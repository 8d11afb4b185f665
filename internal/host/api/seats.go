package api

import (
	"net/url"

	"github.com/hearthnet/bodyline/api"
	"github.com/hearthnet/bodyline/internal/core/body"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/view"
)

// addChoice passes on whether a joiner sleeps, and the owner's choice of holders.
func addChoice(join *record.Join, v *view.View, query url.Values) (err error) {
	join.Sleeps = query.Get("sleeps") == "true"
	if word := query.Get("holders"); word != "" {
		join.Holders, err = parseSeats(v, word)
	}
	return err
}

func parseSeats(v *view.View, word string) (view.Seats, error) {
	seats := view.Seats(word)
	if seats != view.OneSeat && seats != view.ThreeSeats {
		return "", api.Errorf(body.Rejected, "holders is one or three, not %q", word)
	}
	return seats, nil
}
