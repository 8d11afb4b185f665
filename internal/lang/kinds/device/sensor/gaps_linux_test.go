package sensor_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/hearthnet/bodyline/internal/lab/testkit"
	"github.com/hearthnet/bodyline/internal/lang/kinds/device/rig"
	"github.com/hearthnet/bodyline/internal/lang/kinds/device/sensor"
)

// See journal/bugs/port-joins-lines-after-a-gap.md.
func TestLinesThatMeetAcrossAGapAreNoReading(t *testing.T) {
	for name, lose := range map[string]func(*sensor.Lapses){
		"overrun": func(l *sensor.Lapses) { l.Overruns.Add(1) },
		"sleep":   func(l *sensor.Lapses) { l.Asleep.Add(int64(time.Second)) },
	} {
		t.Run(name, func(t *testing.T) {
			var lapses sensor.Lapses
			defer sensor.PlayLapses(&lapses)()
			r := rig.New(t, `sensor "it" { ; file = "port" ; type = int ; }`)
			port := plug(r)
			port.Send("\n2301\n2")
			s := r.Start()
			s.Save(1)
			lose(&lapses)
			port.Send("2304\n")
			s.Save(1)
			if len(r.Emitted) != 2 || r.Emitted[1] != "error" {
				t.Fatalf("the sensor gave %q", r.Emitted)
			}
			// The reader may still be emptying the buffer, so the device goes on until it is heard.
			defer repeat(port, "2305\n")()
			s.Save(1)
			rig.Equal(t, r.Emitted[2:3], "2305")
		})
	}
}

// A pseudo-terminal plays such a driver. Its buffer is full when the sensor gets to it, and the device's next bytes are lost.
func TestAPortThatCountsNoOverrunsGivesNoJoinedLine(t *testing.T) {
	lapses := sensor.Lapses{Uncounted: true}
	defer sensor.PlayLapses(&lapses)()
	r := rig.New(t, `sensor "it" { ; file = "port" ; type = int ; }`)
	port := plug(r)
	port.Send("\n2301\n")
	s := r.Start()
	s.Save(1)
	lapses.Held.Lock()
	port.Send("2302\n")
	r.Eventually("the reader's stop", func() bool { return lapses.Waiting.Load() > 0 })
	port.Send(strings.Repeat("2302\n", 819) + "2" + "2304\n")
	r.Eventually("a full buffer", func() bool { return lapses.Unread() >= 4095 })
	lapses.Held.Unlock()
	defer repeat(port, "2305\n")()
	r.Eventually("the last line", func() bool {
		s.Save(1)
		return r.Emitted[len(r.Emitted)-1] == "2305"
	})
	if slices.Contains(r.Emitted, "22304") || !slices.Contains(r.Emitted, "error") {
		t.Errorf("the sensor gave %q", slices.Compact(r.Emitted))
	}
}

// repeat has a device send a line until stop is called.
func repeat(port *testkit.Port, line string) (stop func()) {
	done := make(chan struct{})
	go func() {
		for tick := time.Tick(time.Millisecond); ; {
			select {
			case <-tick:
				_, _ = port.WriteString(line)
			case <-done:
				return
			}
		}
	}()
	return func() { close(done) }
}
