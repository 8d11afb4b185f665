package report

import (
	"github.com/hearthnet/bodyline/api"
	"github.com/hearthnet/bodyline/internal/core/body"
	"github.com/hearthnet/bodyline/internal/core/screen"
	"github.com/hearthnet/bodyline/internal/core/view"
	"github.com/hearthnet/bodyline/internal/host/access"
)

func describeScreens(s body.Status) (all []api.Screen) {
	for _, token := range screen.Paired(s.View) {
		described := api.Screen{Name: token.ScreenName(), Offers: token.Offers}
		for _, open := range s.Screens.Open {
			if open.Token != token.Secret {
				continue
			}
			described.Open, described.Via = true, access.NameOf(s.View, open.Member)
			for _, held := range s.Screens.Held {
				if held.Session == open.Session {
					described.Shows = append(described.Shows, held.Display)
				}
			}
		}
		all = append(all, described)
	}
	return all
}

// Refusals adds to the plan's those of the displays that wait for a screen. program may be nil.
func Refusals(s body.Status, program *body.Program) []view.Refusal {
	if program == nil {
		return s.View.Plan.Refusals
	}
	return s.Screens.Refusals(s.View, program.Graph)
}

// Places gives the host or screen of each component of the plan's program, or else the reason why it has none.
func Places(s body.Status, program *body.Program) (places, reasons map[int]string) {
	places, reasons = map[int]string{}, map[int]string{}
	for _, refusal := range Refusals(s, program) {
		for _, c := range refusal.Components {
			reasons[c] = refusal.Reason
		}
	}
	for c := range s.View.Plan.Placement {
		if on, placed := s.View.Plan.HostOf(c); placed && reasons[c] == "" {
			places[c] = access.NameOf(s.View, on.Member)
			if holder := s.Screens.Holder(program.Components[c].Name); holder != nil {
				places[c] = api.ScreenPrefix + holder.Name
			}
		}
	}
	return places, reasons
}
