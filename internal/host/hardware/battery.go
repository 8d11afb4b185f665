//go:build !darwin

package hardware

import (
	"path/filepath"
	"runtime"
	"slices"
	"strings"
)

// Portable reports whether the machine whose sysfs is in dir runs on a battery of its own, and can suspend.
// A UPS has another type, a mouse's battery has another scope, and a board on a battery cannot suspend to memory.
func Portable(dir string) bool {
	if runtime.GOOS == "android" { // which hides both from apps
		return true
	}
	supplies, _ := filepath.Glob(filepath.Join(dir, "class/power_supply/*"))
	return slices.Contains(strings.Fields(text(dir, "power/state")), "mem") && slices.ContainsFunc(supplies, func(supply string) bool {
		return text(supply, "type") == "battery" && text(supply, "scope") != "device" && text(supply, "present") != "0"
	})
}
