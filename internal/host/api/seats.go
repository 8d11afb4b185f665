package api

import (
	"net/url"

	"github.com/hearthnet/bodyline/api"
	"github.com/hearthnet/bodyline/internal/core/body"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/view"
)

// addChoice passes on whether a joiner sleeps, and the owner's choice of holders. A Body that is too old to have the choice seats three.
func addChoice(join *record.Join, v *view.View, query url.Values) (err error) {
	word := query.Get("holders")
	if v.Version >= view.SeatsVersion {
		join.Sleeps = query.Get("sleeps") == "true"
	} else if word == string(view.ThreeSeats) {
		return nil
	}
	if word != "" {
		join.Holders, err = parseSeats(v, word)
	}
	return err
}

func parseSeats(v *view.View, word string) (view.Seats, error) {
	seats := view.Seats(word)
	switch {
	case seats != view.OneSeat && seats != view.ThreeSeats:
		return "", api.Errorf(body.Rejected, "holders is one or three, not %q", word)
	case v.Version < view.SeatsVersion:
		return "", api.Errorf(body.Rejected, "the choice of holders needs version %d; upgrade every member first", view.SeatsVersion)
	}
	return seats, nil
}
