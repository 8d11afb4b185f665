package mqtt_test

import (
	"slices"
	"testing"

	"github.com/hearthnet/bodyline/internal/lab/known"
)

// journal/bugs/new-gate-gets-no-last-value.md
func TestANewGateDoesNotReadAnOldBrokersMessageWithTheNewEmit(t *testing.T) {
	if t.Parallel(); known.Bug(t, "Celsius was read as Fahrenheit") {
		return
	}
	celsius, s := subscribed(t, "payload = int ; emit = value < 0")
	celsius.Publish("home/hall", "20", false)
	const frost = `mqtt_in "source" { ; broker = "mqtt://fahrenheit.example" ; topics = ["home/#"] ; payload = int ; emit = value < 32 ; }`
	if slices.Contains(gated(t, frost, frost, s.Next().Value), `"open"`) {
		t.Error("Celsius was read as Fahrenheit")
	}
}
