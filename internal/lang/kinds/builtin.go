// Package kinds holds the built-in component kinds that touch no device. Those that are all
// expressions are code for package vm, and the others are written against package component, as anyone's kinds are.
//
// None keeps anything between calls but through its Context, so any call can be made again on another host.
package kinds

import (
	"slices"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/lang/kinds/device"
	"github.com/hearthnet/bodyline/internal/lang/kinds/device/file"
	"github.com/hearthnet/bodyline/internal/lang/kinds/device/http"
	"github.com/hearthnet/bodyline/internal/lang/kinds/device/mqtt"
	"github.com/hearthnet/bodyline/internal/lang/kinds/device/process"
	"github.com/hearthnet/bodyline/internal/lang/kinds/device/sensor"
	"github.com/hearthnet/bodyline/internal/lang/kinds/history"
	"github.com/hearthnet/bodyline/internal/lang/kinds/wasm"
)

var pure = []component.Kind{
	{Name: "input", Build: buildInput},
	{Name: "output", Build: buildOutput},
	{Name: "map", Build: buildMap},
	{Name: "filter", Build: buildFilter},
	{Name: "fold", Build: buildFold},
	{Name: "merge", Build: buildMerge},
	{Name: "display", Build: buildDisplay},
	{Name: "route", Build: buildRoute},
	{Name: "parse", Build: buildParse},
	{Name: "format", Build: buildFormat},
	{Name: "announcement", Build: buildAnnouncement},
	{Name: "announced_setting", Build: buildAnnouncedSetting},
	{Name: "changed", Build: buildChanged},
	{Name: "threshold", Build: buildThreshold},
	{Name: "gate", Build: buildGate},
	{Name: "variable", Build: buildVariable},
	{Name: "combine", Build: buildCombine},
	{Name: "script", Build: buildScript, Slow: true},
	{Name: "sequence", Build: buildSequence},
	{Name: "held", Build: buildHeld},
	{Name: "debounce", Build: buildDebounce},
	{Name: "watchdog", Build: buildWatchdog},
	{Name: "rate_limit", Build: buildRateLimit},
	{Name: "delay", Build: buildDelay, Feedback: true},
	{Name: "window", Build: buildWindow},
	{Name: "history", Build: history.Build},
	{Name: "interval", Build: buildInterval},
	{Name: "schedule", Build: buildSchedule},
	{Name: "during", Build: buildDuring},
	{Name: "wasm", Build: wasm.Build, Unbounded: true, Slow: true},
}

// devices are the kinds that touch the world.
var devices = []component.Kind{
	{Name: "sensor", Build: sensor.Build},
	{Name: "mqtt_in", Build: mqtt.BuildIn},
	{Name: "mqtt_out", Build: mqtt.BuildOut},
	{Name: "announced_broker", Build: mqtt.BuildLookout},
	{Name: "http", Build: http.Build},
	{Name: "request", Build: http.BuildRequest},
	{Name: "notify", Build: http.BuildNotify},
	{Name: "file", Build: file.Build},
	{Name: "exec", Build: process.BuildExec},
	{Name: "worker", Build: process.BuildWorker, Unbounded: true, Slow: true},
	{Name: "log", Build: device.BuildLog},
}

// Builtin returns a new registry of the kinds that every host has.
func Builtin() *component.Registry {
	var registry component.Registry
	for _, kind := range slices.Concat(pure, devices) {
		kind.Standard, kind.Replays = true, true
		if err := registry.Add(kind); err != nil {
			panic(err)
		}
	}
	return &registry
}
