package sensor_test

import (
	"slices"
	"testing"
	"time"

	"github.com/hearthnet/bodyline/internal/lang/kinds/device/rig"
	"github.com/hearthnet/bodyline/internal/lang/kinds/device/sensor"
)

func TestTwoHostsOnOnePortSaveNoTornReading(t *testing.T) {
	const block, reading = `sensor "it" { ; file = "port" ; type = int ; }`, "123456789"
	first := rig.New(t, block)
	second, port := first.Edited(block), plug(first)
	port.Send("\n")
	runs := []*rig.Run{first.Start()}
	awaitRaw(t, port)
	sensor.BecomeAnotherProcess()
	runs = append(runs, second.Start())
	send := func() {
		for _, digit := range reading + "\n" {
			port.Send(string(digit))
			time.Sleep(time.Millisecond)
		}
		for _, s := range runs {
			s.Save(len(s.Readings))
			if i := slices.IndexFunc(s.Emitted, func(got string) bool { return got != reading && got != "error" }); i >= 0 {
				t.Fatalf("%s was saved as a reading", s.Emitted[i])
			}
		}
	}
	for range 50 {
		send()
	}
	first.Eventually("a host reports the other", func() bool {
		send()
		return slices.Contains(slices.Concat(first.Emitted, second.Emitted), "error")
	})
	runs[1].Stop()
	runs, first.Emitted = runs[:1], nil
	first.Eventually("the host that is left reads again", func() bool {
		send()
		return slices.Contains(first.Emitted, reading)
	})
}
