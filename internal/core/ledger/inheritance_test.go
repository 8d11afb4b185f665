package ledger

import (
	"reflect"
	"testing"

	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/view"
)

// A recovered Body gets all of its ancestor's settings, and may run beside it as a drill.
// So each setting must either be withheld until the release, or be unable to take anything from the ancestor.
func TestEachInheritedSettingIsWithheldOrHarmless(t *testing.T) {
	withheld := map[string]func(*view.View) bool{
		"Address": func(v *view.View) bool { return v.Address() == view.Address{} },
	}
	harmless := map[string]string{
		"LimitBytes":    "it bounds only the new Body",
		"ErrorsKeep":    "it bounds only the new Body",
		"LaxRollCall":   "it concerns only the new Body's holders",
		"TrustReboots":  "it concerns only the new Body's holders",
		"Holders":       "it concerns only the new Body's holders",
		"BackupKey":     "it opens only the new Body's sealed copy",
		"MQTTAnonymous": "a port stays with the Body that it was opened for",
		"Home":          "it bears only on the Address, which is withheld",
		"Relays":        "a relay tells hosts apart by their Body's identity",
		"RelaySecret":   "a relay tells hosts apart by their Body's identity",
		"RelayPass":     "hosts neither take nor end a pass while their Body is held",
	}
	r := newRig(t)
	r.must(record.Command{Settings: &view.Settings{Address: view.Address{IP: "192.0.2.50/24", Name: "home.local"}}})
	if err := r.Refound(record.Found{Founder: view.Member{Name: "heir", Offers: []string{view.Storage}}}, 2); err != nil {
		t.Fatal(err)
	}
	released := *r.View
	released.Held = false
	for _, field := range reflect.VisibleFields(reflect.TypeFor[view.Settings]()) {
		switch unused := withheld[field.Name]; {
		case unused == nil && harmless[field.Name] == "":
			t.Errorf("a recovered Body inherits the setting %s; withhold it while the Body is held, or say here why it is harmless", field.Name)
		case unused != nil && (!unused(r.View) || unused(&released)):
			t.Errorf("the setting %s should count from the release on, and no sooner", field.Name)
		}
	}
}
