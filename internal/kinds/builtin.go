// Package kinds holds the built-in component kinds that touch no device. They are written
// against package component alone, as anyone's kinds are.
package kinds

import (
	"slices"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/kinds/device"
)

var pure = []component.Kind{
	{Name: "input", Build: buildInput},
	{Name: "output", Build: buildOutput},
	{Name: "map", Build: buildMap},
	{Name: "filter", Build: buildFilter},
	{Name: "fold", Build: buildFold},
	{Name: "merge", Build: buildMerge},
}

// Builtin returns a new registry of the kinds that every host has.
func Builtin() *component.Registry {
	var registry component.Registry
	for _, kind := range slices.Concat(pure, device.Kinds()) {
		kind.Standard = true
		if err := registry.Add(kind); err != nil {
			panic(err)
		}
	}
	return &registry
}
