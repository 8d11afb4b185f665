package sensor_test

import (
	"testing"

	"github.com/hearthnet/bodyline/internal/lang/kinds/device/rig"
	"github.com/hearthnet/bodyline/internal/lang/kinds/device/sensor"
)

// See journal/bugs/returning-sensor-joins-two-lines.md.
func TestASensorThatReturnsDoesNotJoinItsHalfLineToAnother(t *testing.T) {
	leavesAndReturns(t, "1001\n20", "02\n7\n30")
}

func TestASensorThatReturnsDoubtsTheEndOfALineThatAnotherHostBegan(t *testing.T) {
	leavesAndReturns(t, "1001\n", "7\n30")
}

// leavesAndReturns has one host read here, and another read there and die. The line that it began then ends on the first.
func leavesAndReturns(t *testing.T, here, there string) {
	first, write := withWriter(t)
	second, swap := first.Edited(pipeSensor), sensor.TwoProcesses()
	read := func(host *rig.Rig, text, last string) {
		s := host.Start()
		write(text)
		s.SaveUntil(last)
		host.Eventually("the pipe is empty", sensor.PipeIsEmpty)
		s.Stop()
	}
	read(first, here, "1001")
	swap()
	read(second, there, "7")
	sensor.CloseLast()
	swap()
	read(first, "03\n4004\n", "4004")
	rig.Equal(t, first.Emitted, "1001", "error", "4004")
}
