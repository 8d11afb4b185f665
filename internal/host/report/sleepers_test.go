package report

import (
	"strings"
	"testing"

	"github.com/hearthnet/bodyline/internal/core/view"
)

func TestAHomeIsToldHowItDependsOnSleepers(t *testing.T) {
	for members, want := range map[string]string{
		"server":                     "",
		"laptop1 laptop2 laptop3":    "",
		"server pi board laptop1":    "",
		"server phone":               "",
		"server laptop1":             "if server reboots while its standby laptop1 sleeps",
		"laptop1 board":              "laptop1 holds alone, so the Body stops while it sleeps; offer storage on board",
		"server laptop1 phone":       "only server stays on, so the Body stops while laptop1 and phone sleep; add a member that stays on",
		"server pi laptop1":          "only server and pi stay on, so while laptop1 sleeps, a power cut",
		"server pi declines laptop1": "only server and pi stay on",
		"declines laptop1":           "only laptop1 may hold, so the Body stops while it sleeps",
	} {
		v := &view.View{}
		for name := range strings.FieldsSeq(members) {
			m := view.Member{Name: name, Sleeper: name == "phone" || strings.HasPrefix(name, "laptop"), Declines: name == "declines"}
			if name != "phone" && name != "board" {
				m.Offers = []string{view.Storage}
			}
			v.Members = append(v.Members, m)
		}
		if got := SleepRisk(v); !strings.HasPrefix(got, want) || want == "" && got != "" {
			t.Errorf("%s: %q", members, got)
		}
	}
}
