package hardware

import (
	"bytes"
	"context"
	"os/exec"
	"time"
)

// Portable reports whether the machine runs on a battery of its own. A UPS is listed under another name.
func Portable(string) bool {
	ctx, cancel := context.WithTimeout(context.Background(), time.Second)
	defer cancel()
	sources, _ := exec.CommandContext(ctx, "/usr/bin/pmset", "-g", "batt").Output()
	return bytes.Contains(sources, []byte("InternalBattery"))
}
