package sensor_test

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
	"github.com/hearthnet/bodyline/internal/lang/kinds/device/rig"
	"github.com/hearthnet/bodyline/internal/lang/kinds/device/sensor"
)

var must = testkit.Must

func TestOnlyANewlineEndsALine(t *testing.T) {
	testkit.Long(t)
	for ending, want := range map[string][]string{
		"exit 1": {"1013.1", "error"}, "kill -9 $$": {"1013.1", "error"}, "exec >&-; sleep 60": {"1013.1", "error"},
	} {
		r := rig.New(t, `sensor "it" { ; command = ["sh", "-c", "printf '1013.1\\n10'; %s"] ; type = float ; }`, ending)
		rig.Mentions(t, r.Start().Finish(), "its output ended")
		rig.Equal(t, r.Emitted, want...)
	}
}

func TestACommandThatExitsWellIsStartedAgainUnlessItGaveNothing(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	r := rig.New(t, `sensor "it" { ; command = ["sh", "-c", "cd '%s'; mkdir a 2>&- || mkdir b 2>&- || exit 0; echo 1013.1"] ; type = float ; }`, t.TempDir())
	rig.Mentions(t, r.Start().Finish(), "its output ended")
	rig.Equal(t, r.Emitted, "1013.1", "1013.1")
	r.Eventually("the gap is listed", func() bool { return r.HasMissed("started again") })
}

func TestTheFirstOutputOfARelayIsNotSavedInPart(t *testing.T) {
	t.Parallel()
	s := rig.New(t, `sensor "it" { ; command = ["sh", "-c", "echo 216 | head -c 1"] ; type = int ; }`).Start()
	s.Save(1)
	rig.Equal(t, s.Emitted, "error")
}

func TestACommandThatEndsItsLinesGivesNoHalfOne(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	r := rig.New(t, `sensor "it" { ; command = ["sh", "-c", "cd '%s'; mkdir a 2>&- && echo 215; printf 2"] ; type = int ; }`, t.TempDir())
	rig.Mentions(t, r.Start().Finish(), "its output ended")
	rig.Equal(t, r.Emitted, "215", "error", "error")
}

func TestALongLineHoldsNothingUp(t *testing.T) {
	r := rig.New(t, `sensor "it" { command = ["sh", "-c", "head -c 3000000 /dev/zero; printf '\\na\\rb\\r\\n'; exit 1"] }`)
	_ = r.Start().Finish()
	rig.Equal(t, r.Emitted, "error", `"a\rb"`)
}

func TestAFailedReadingIsReportedAndADeadSensorGivenUp(t *testing.T) {
	count := filepath.Join(t.TempDir(), "count")
	r := rig.New(t, `sensor "it" { ; every = "1ms" ; type = int ; secret_env = { KEY = "key" } ; command = ["sh", "-c", %q, %q] ; }`,
		`echo >>$0; n=$(($(wc -l <$0))); case $n in 1|6) echo $n;; *) echo no answer $KEY >&2; exit 1;; esac`, count)
	s := r.Start()
	s.Save(1)
	_, err := s.Take()
	rig.Mentions(t, err, "no answer")
	if err := s.Finish(); errors.Is(err, component.ErrFailed) {
		t.Fatalf("a run that worked for a while ended with %v", err)
	}
	rig.Equal(t, r.Emitted, "1", "error", "error", "error", "6", "error", "error", "error", "error", "error")

	r.Emitted = nil
	if err := r.Start().Finish(); !errors.Is(err, component.ErrFailed) {
		t.Fatalf("a run that never worked ended with %v", err)
	}
	rig.Equal(t, r.Emitted, "error")
}

func TestACommandIsDeadThoughItsChildLives(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	r := rig.New(t, `sensor "it" { command = ["sh", "-c", "sleep 60 & echo 1; exit 3"] }`)
	rig.Mentions(t, r.Start().Finish(), "exit status 3")
	rig.Equal(t, r.Emitted, `"1"`)
}

// stalled is a site whose folder does not answer.
type stalled struct{ *rig.Rig }

func (s stalled) Path(string) (string, error) {
	time.Sleep(time.Hour)
	return "", errors.New("too late")
}

func TestASampleThatHangsFails(t *testing.T) {
	r := rig.New(t, `sensor "it" { ; file = "a" ; every = "1s" ; }`)
	synctest.Test(t, func(t *testing.T) {
		began := time.Now()
		err := r.Source.Run(t.Context(), stalled{r}, func(component.Value, func(bool)) {})
		if rig.Mentions(t, err, "did not answer"); time.Since(began) > time.Minute {
			t.Errorf("it took %v to give up", time.Since(began))
		}
		time.Sleep(time.Hour)
	})
}

func TestSensorSamplesAFile(t *testing.T) {
	r := rig.New(t, `sensor "it" { ; file = "temp" ; every = "5ms" ; payload = int ; emit = value / 1000 ; }`)
	rig.Mentions(t, r.Probe(), "no such file")
	path := filepath.Join(r.Folder, "temp")
	must(t, os.WriteFile(path, []byte("21500\r\n"), 0o600))
	must(t, r.Probe())
	s := r.Start()
	s.Save(2)
	rig.Equal(t, r.Emitted, "21.5", "21.5")
	must(t, os.Remove(path))
	rig.Mentions(t, rig.Receive(t, s.Ended), "no such file")
}

func TestSensorFollowsACommand(t *testing.T) {
	r := rig.New(t, `sensor "it" { ; command = ["sh", "-c", "echo ON; echo off; echo unplugged >&2; exit 1"] ; type = bool ; }`)
	s := r.Start()
	s.Save(2)
	rig.Equal(t, r.Emitted, "true", "false")
	rig.Mentions(t, rig.Receive(t, s.Ended), "unplugged")
}

func TestSimulatedSensorCounts(t *testing.T) {
	r := rig.New(t, `sensor "it" { ; every = "1ms" ; simulate = "${host} ${n}" ; }`)
	r.Start().Save(2)
	rig.Equal(t, r.Emitted, `"pi 1"`, `"pi 2"`)
}

func TestAMacRefusesAPipe(t *testing.T) {
	defer sensor.BecomeAMac()()
	r := rig.New(t, `sensor "it" { ; file = "pipe" ; }`)
	must(t, syscall.Mkfifo(filepath.Join(r.Folder, "pipe"), 0o600))
	if err := r.Probe(); err == nil || !strings.Contains(err.Error(), `command = ["cat"`) {
		t.Errorf("the probe gave %v", err)
	}
}
