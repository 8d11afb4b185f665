package sensor_test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/hearthnet/bodyline/internal/lab/testkit"
	"github.com/hearthnet/bodyline/internal/lang/kinds/device/rig"
)

func plug(r *rig.Rig) *testkit.Port {
	port, name := testkit.NewPort(r.T), filepath.Join(r.Folder, "port")
	must(r.T, os.Symlink(port.Path, name+".new"))
	must(r.T, os.Rename(name+".new", name))
	return port
}

func awaitRaw(t *testing.T, port *testkit.Port) {
	t.Helper()
	for deadline := time.Now().Add(rig.Patience); port.Settings().Lflag&unix.ICANON != 0; time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("the port was never made raw")
		}
	}
}

func TestAPortThatIsSendingLosesItsFirstLine(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	r := rig.New(t, `sensor "it" { ; file = "port" ; type = float ; baud = 9600 ; }`)
	port := plug(r)
	port.Send("13.2\n1013.3\n")
	s := r.Start()
	s.Save(1)

	next := plug(r)
	next.Send("3.")
	awaitRaw(t, next)
	next.Send("4\r21.5\r21.6\r\n")
	s.Save(2)
	rig.Equal(t, r.Emitted, "1013.3", "21.5", "21.6")
	if speed := next.Settings().Cflag & unix.CBAUD; speed != unix.B9600 {
		t.Fatalf("the speed is %#o", speed)
	}
}

func TestAQuietPortGivesEveryByteAndEchoesNone(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	r := rig.New(t, `sensor "it" { file = "port" }`)
	port := plug(r)
	framing := port.Settings().Cflag
	s := r.Start()
	awaitRaw(t, port)
	time.Sleep(2 * time.Second)
	port.Send("\n\x020A1B\r\n\x03\x04\x11\x13\x15\x16\x7f!\n")
	s.Save(2)
	rig.Equal(t, r.Emitted, `"\u00020A1B"`, `"\u0003\u0004\u0011\u0013\u0015\u0016`+"\x7f!\"")
	must(t, port.SetReadDeadline(time.Now().Add(50*time.Millisecond)))
	if n, _ := port.Read(make([]byte, 100)); n > 0 || port.Settings().Cflag != framing {
		t.Fatalf("%d bytes were echoed, and the framing went from %#o to %#o", n, framing, port.Settings().Cflag)
	}
	must(t, port.Close())
	rig.Mentions(t, rig.Receive(t, s.Ended), "port")
}

func TestALineThatPausesAsThePortIsOpenedIsNotSavedInPart(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	r := rig.New(t, `sensor "it" { ; file = "port" ; type = int ; }`)
	// A host that is held up hears the line within its first second, and drops it. The pause is repeated until it has been heard as one.
	r.Eventually("the line is reported", func() bool {
		port := plug(r)
		s := r.Start()
		defer s.Stop()
		awaitRaw(t, port)
		time.Sleep(2 * time.Second)
		r.Emitted = nil
		port.Send("8\n219\n") // the end of 218
		if s.SaveUntil("219"); slices.Contains(r.Emitted, "8") {
			t.Fatal("a part was saved")
		}
		return slices.Equal(r.Emitted, []string{"error", "219"})
	})
}

func TestBaudIsForPorts(t *testing.T) {
	for block, want := range map[string]string{
		`sensor "it" { ; file = "a" ; baud = 9601 ; }`:                "baud is one of",
		`sensor "it" { ; file = "a" ; baud = 9600 ; every = "1s" ; }`: "leave out every",
		`sensor "it" { ; command = ["a"] ; baud = 9600 ; }`:           "baud",
	} {
		_, err := rig.Compile(block)
		rig.Mentions(t, err, want)
	}
	r := rig.New(t, `sensor "it" { ; file = "pipe" ; baud = 9600 ; }`)
	must(t, unix.Mkfifo(filepath.Join(r.Folder, "pipe"), 0o600))
	rig.Mentions(t, r.Probe(), "no serial port")
}

func TestTwoSensorsOnOnePortEachGetEveryLine(t *testing.T) {
	t.Parallel()
	watts := rig.New(t, `sensor "it" { ; file = "port" ; emit = int(split(" ", value)[0]) ; }`)
	volts := watts.Edited(`sensor "it" { ; file = "port" ; emit = int(split(" ", value)[1]) ; }`)
	port := plug(watts)
	runs := []*rig.Run{watts.Start(), volts.Start()}
	awaitRaw(t, port)
	watts.Eventually("both listen", func() bool {
		port.Send("0 0\n")
		return len(runs[0].Readings) > 0 && len(runs[1].Readings) > 0
	})
	for n := 1; n <= 50; n++ {
		port.Send(fmt.Sprintf("%d ", n))
		port.Send(fmt.Sprintf("%d\n", 100+n))
	}
	for i, s := range runs {
		for range 50 {
			for s.Save(1); s.Emitted[len(s.Emitted)-1] == "0"; s.Save(1) {
			}
		}
		rig.Equal(t, s.Emitted[len(s.Emitted)-50:], rig.Numbers(100*i+1, 100*i+50)...)
	}
	other := watts.Edited(`sensor "it" { ; file = "port" ; baud = 300 ; }`)
	rig.Mentions(t, rig.Receive(t, other.Start().Ended), "another sensor")
}

// A port that was quiet when it was opened costs each sensor exactly one line, and each reports it.
func TestTwoSensorsOnAQuietPortEachReportOnlyTheFirstLine(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	watts := rig.New(t, `sensor "it" { ; file = "port" ; emit = int(split(" ", value)[0]) ; }`)
	volts := watts.Edited(`sensor "it" { ; file = "port" ; emit = int(split(" ", value)[1]) ; }`)
	// A host that is held up hears the first line within its first second, and rightly drops it. The pause is then repeated.
	watts.Eventually("both report the first line", func() bool {
		port := plug(watts)
		runs := []*rig.Run{watts.Start(), volts.Start()}
		awaitRaw(t, port)
		time.Sleep(3 * time.Second)
		for n := range 100 {
			port.Send(fmt.Sprintf("%d ", n))
			port.Send(fmt.Sprintf("%d\r\n", 100+n))
		}
		reports := 0
		for i, s := range runs {
			s.Emitted = nil
			if s.SaveUntil(fmt.Sprint(100*i + 99)); s.Emitted[0] == "error" {
				reports, s.Emitted = reports+1, s.Emitted[1:]
			}
			rig.Equal(t, s.Emitted, rig.Numbers(100*i+1, 100*i+99)...)
			s.Stop()
		}
		return reports == len(runs)
	})
}
