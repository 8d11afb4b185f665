package device_test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

func plug(r *rig) *testkit.Port {
	port, name := testkit.NewPort(r.t), filepath.Join(r.folder, "port")
	must(r.t, os.Symlink(port.Path, name+".new"))
	must(r.t, os.Rename(name+".new", name))
	return port
}

func awaitRaw(t *testing.T, port *testkit.Port) {
	t.Helper()
	for deadline := time.Now().Add(patience); port.Settings().Lflag&unix.ICANON != 0; time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("the port was never made raw")
		}
	}
}

func TestAPortThatIsSendingLosesItsFirstLine(t *testing.T) {
	t.Parallel()
	r := newRig(t, `sensor "it" { ; file = "port" ; type = float ; baud = 9600 ; }`)
	port := plug(r)
	port.Send("13.2\n1013.3\n")
	s := r.start()
	s.save(1)

	next := plug(r)
	next.Send("3.")
	awaitRaw(t, next)
	next.Send("4\r21.5\r21.6\r\n")
	s.save(2)
	equal(t, r.emitted, "1013.3", "21.5", "21.6")
	if speed := next.Settings().Cflag & unix.CBAUD; speed != unix.B9600 {
		t.Fatalf("the speed is %#o", speed)
	}
}

func TestAQuietPortGivesEveryByteAndEchoesNone(t *testing.T) {
	t.Parallel()
	r := newRig(t, `sensor "it" { file = "port" }`)
	port := plug(r)
	framing := port.Settings().Cflag
	s := r.start()
	awaitRaw(t, port)
	time.Sleep(2 * time.Second)
	port.Send("\x020A1B\r\n\x03\x04\x11\x13\x15\x16\x7f!\n")
	s.save(2)
	equal(t, r.emitted, `"\u00020A1B"`, `"\u0003\u0004\u0011\u0013\u0015\u0016`+"\x7f!\"")
	must(t, port.SetReadDeadline(time.Now().Add(50*time.Millisecond)))
	if n, _ := port.Read(make([]byte, 100)); n > 0 || port.Settings().Cflag != framing {
		t.Fatalf("%d bytes were echoed, and the framing went from %#o to %#o", n, framing, port.Settings().Cflag)
	}
	must(t, port.Close())
	mentions(t, receive(t, s.ended), "port")
}

func TestAPortThatHasPausedInMidLineIsNotTrustedAsItIsOpened(t *testing.T) {
	t.Parallel()
	r := newRig(t, `sensor "it" { ; file = "port" ; type = int ; }`)
	port := plug(r)
	port.Send("x\n217\n21")
	s := r.start()
	s.save(1)
	r.eventually("the pause is noted", func() bool {
		mark, _ := r.Bookmark(t.Context())
		return strings.Contains(mark, "in parts")
	})
	s.stop()
	port = plug(r)
	s = r.start()
	awaitRaw(t, port)
	time.Sleep(2 * time.Second)
	port.Send("8\n219\n220\n")
	s.saveUntil("220")
	equal(t, slices.DeleteFunc(s.emitted, func(text string) bool { return text == "error" }), "217", "219", "220")
}

func TestBaudIsForPorts(t *testing.T) {
	for block, want := range map[string]string{
		`sensor "it" { ; file = "a" ; baud = 9601 ; }`:                "baud is one of",
		`sensor "it" { ; file = "a" ; baud = 9600 ; every = "1s" ; }`: "leave out every",
		`sensor "it" { ; command = ["a"] ; baud = 9600 ; }`:           "baud",
	} {
		_, err := compile(block)
		mentions(t, err, want)
	}
	r := newRig(t, `sensor "it" { ; file = "pipe" ; baud = 9600 ; }`)
	must(t, unix.Mkfifo(filepath.Join(r.folder, "pipe"), 0o600))
	mentions(t, r.probe(), "no serial port")
}

func TestTwoSensorsOnOnePortEachGetEveryLine(t *testing.T) {
	t.Parallel()
	watts := newRig(t, `sensor "it" { ; file = "port" ; emit = int(split(" ", value)[0]) ; }`)
	volts := watts.edited(`sensor "it" { ; file = "port" ; emit = int(split(" ", value)[1]) ; }`)
	port := plug(watts)
	runs := []*run{watts.start(), volts.start()}
	awaitRaw(t, port)
	watts.eventually("both listen", func() bool {
		port.Send("0 0\n")
		return len(runs[0].readings) > 0 && len(runs[1].readings) > 0
	})
	for n := 1; n <= 50; n++ {
		port.Send(fmt.Sprintf("%d ", n))
		port.Send(fmt.Sprintf("%d\n", 100+n))
	}
	for i, s := range runs {
		for range 50 {
			for s.save(1); s.emitted[len(s.emitted)-1] == "0"; s.save(1) {
			}
		}
		equal(t, s.emitted[len(s.emitted)-50:], numbers(100*i+1, 100*i+50)...)
	}
	other := watts.edited(`sensor "it" { ; file = "port" ; baud = 300 ; }`)
	mentions(t, receive(t, other.start().ended), "another sensor")
}
