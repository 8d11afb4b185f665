package sensor_test

import (
	"testing"

	"github.com/hearthnet/bodyline/internal/lab/known"
	"github.com/hearthnet/bodyline/internal/lang/kinds/device/rig"
	"github.com/hearthnet/bodyline/internal/lang/kinds/device/sensor"
)

// See journal/bugs/returning-sensor-joins-two-lines.md.
func TestASensorThatReturnsDoesNotJoinItsHalfLineToAnother(t *testing.T) {
	if known.Bug(t, `"2003"`) {
		return
	}
	first, write := withWriter(t)
	second, swap := first.Edited(pipeSensor), sensor.TwoProcesses()
	read := func(host *rig.Rig, text, last string) {
		s := host.Start()
		write(text)
		s.SaveUntil(last)
		host.Eventually("the pipe is empty", sensor.PipeIsEmpty)
		s.Stop()
	}
	read(first, "1001\n20", "1001")
	swap()
	read(second, "02\n7\n30", "7")
	sensor.CloseLast()
	swap()
	read(first, "03\n4004\n", "4004")
	rig.Equal(t, first.Emitted, "1001", "error", "4004")
}
