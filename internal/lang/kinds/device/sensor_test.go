package device_test

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/hearthnet/bodyline/component"
)

// finish saves all the readings of a run that ends by itself, and returns why it did.
func (s *run) finish() error {
	err := receive(s.t, s.ended)
	s.save(len(s.readings))
	return err
}

func TestOnlyACleanExitEndsALine(t *testing.T) {
	for ending, want := range map[string][]string{
		"exit 1": {"1013.1", "error"}, "kill -9 $$": {"1013.1", "error"}, "exec >&-; sleep 60": {"1013.1", "error"},
	} {
		r := newRig(t, `sensor "it" { ; command = ["sh", "-c", "printf '1013.1\\n10'; %s"] ; type = float ; }`, ending)
		mentions(t, r.start().finish(), "its output ended")
		equal(t, r.emitted, want...)
	}
}

func TestACommandThatExitsWellIsStartedAgainUnlessItGaveNothing(t *testing.T) {
	t.Parallel()
	r := newRig(t, `sensor "it" { ; command = ["sh", "-c", "cd '%s'; mkdir a 2>&- || mkdir b 2>&- || exit 0; printf 1013.1"] ; type = float ; }`, t.TempDir())
	mentions(t, r.start().finish(), "its output ended")
	equal(t, r.emitted, "1013.1", "1013.1")
	r.eventually("the gap is listed", func() bool { return r.mayHaveMissed("started again") })
}

func TestACommandThatEndsItsLinesGivesNoHalfOne(t *testing.T) {
	t.Parallel()
	r := newRig(t, `sensor "it" { ; command = ["sh", "-c", "cd '%s'; mkdir a 2>&- && echo 215; printf 2"] ; type = int ; }`, t.TempDir())
	mentions(t, r.start().finish(), "its output ended")
	equal(t, r.emitted, "215", "error", "error")
}

func TestSensorsThatStartTogetherEachGetTheLinesThatWaitInAPipe(t *testing.T) {
	t.Parallel()
	first := newRig(t, `sensor "it" { ; file = "pipe" ; type = int ; }`)
	second := first.edited(`sensor "it" { ; file = "pipe" ; type = int ; }`)
	second.name = "other"
	path := filepath.Join(first.folder, "pipe")
	must(t, syscall.Mkfifo(path, 0o600))
	pipe, err := os.OpenFile(path, os.O_RDWR, 0)
	must(t, err)
	defer pipe.Close()
	_, _ = pipe.WriteString("1\n2\n")
	first.start().save(2)
	s := second.start()
	s.save(2)
	s.stop() // as in an edit, after which it must not get them again
	s = second.start()
	second.eventually("it listens again", func() bool {
		_, _ = pipe.WriteString("3\n")
		return len(s.readings) > 0
	})
	s.save(1)
	equal(t, second.emitted, "1", "2", "3")
}

func TestStoppingASensorLeavesNoHalfLine(t *testing.T) {
	for _, instrument := range []string{`file = "pipe"`, `command = ["sh", "-c", "printf '1\\n21'; sleep 60"]`} {
		r := newRig(t, `sensor "it" { ; %s ; }`, instrument)
		must(t, syscall.Mkfifo(filepath.Join(r.folder, "pipe"), 0o600))
		pipe, err := os.OpenFile(filepath.Join(r.folder, "pipe"), os.O_RDWR, 0)
		must(t, err)
		defer pipe.Close()
		_, _ = pipe.WriteString("1\n21")
		s := r.start()
		s.save(1)
		s.stop()
		_ = s.finish()
		equal(t, r.emitted, `"1"`)
	}
}

func TestALongLineHoldsNothingUp(t *testing.T) {
	r := newRig(t, `sensor "it" { command = ["sh", "-c", "head -c 3000000 /dev/zero; printf '\\na\\rb\\r\\n'; exit 1"] }`)
	_ = r.start().finish()
	equal(t, r.emitted, "error", `"a\rb"`)
}

func TestAFailedReadingIsReportedAndADeadSensorGivenUp(t *testing.T) {
	count := filepath.Join(t.TempDir(), "count")
	r := newRig(t, `sensor "it" { ; every = "1ms" ; type = int ; secret_env = { KEY = "key" } ; command = ["sh", "-c", %q, %q] ; }`,
		`echo >>$0; n=$(($(wc -l <$0))); case $n in 1|6) echo $n;; *) echo no answer $KEY >&2; exit 1;; esac`, count)
	s := r.start()
	s.save(1)
	_, err := s.take()
	mentions(t, err, "no answer")
	if err := s.finish(); errors.Is(err, component.ErrFailed) {
		t.Fatalf("a run that worked for a while ended with %v", err)
	}
	equal(t, r.emitted, "1", "error", "error", "error", "6", "error", "error", "error", "error", "error")

	r.emitted = nil
	if err := r.start().finish(); !errors.Is(err, component.ErrFailed) {
		t.Fatalf("a run that never worked ended with %v", err)
	}
	equal(t, r.emitted, "error")
}

func TestSensorFollowsItsName(t *testing.T) {
	t.Parallel()
	r := newRig(t, `sensor "it" { ; file = "pipe" ; type = int ; }`)
	path := filepath.Join(r.folder, "pipe")
	must(t, syscall.Mkfifo(path, 0o600))
	s := r.start()
	must(t, os.WriteFile(path, []byte("1\n9"), 0))
	s.save(1)
	must(t, syscall.Mkfifo(path+".new", 0o600))
	must(t, os.Rename(path+".new", path))
	go func() { _ = os.WriteFile(path, []byte("2\n"), 0) }()
	s.save(2)
	equal(t, r.emitted, "1", "error", "2")
	must(t, os.Remove(path))
	mentions(t, receive(t, s.ended), "no such file")
}

func TestFileStartsALineAfterATornOne(t *testing.T) {
	for before, want := range map[string][]string{"": {"a", "b"}, "x\n": {"x", "a", "b"}, "x\n{\"ep": {"x", `{"ep`, "a", "b"}} {
		r := newRig(t, `file "it" { ; from = in ; path = "out" ; line = value ; }`)
		must(t, os.WriteFile(filepath.Join(r.folder, "out"), []byte(before), 0o600))
		must(t, r.act("a"))
		must(t, r.act("b"))
		equal(t, r.lines("out"), want...)
	}
}

func TestComponentsThatShareAFileLeaveNoBlankLine(t *testing.T) {
	folder, line := t.TempDir(), strings.Repeat("x", 20_000)
	var writers sync.WaitGroup
	var r *rig
	for range 4 {
		writer := newRig(t, `file "it" { ; from = in ; path = "out" ; line = value ; }`)
		writer.folder, r = folder, writer
		writers.Go(func() {
			for range 50 {
				_ = writer.act(line)
			}
		})
	}
	writers.Wait()
	if got := len(r.lines("out")); got != 200 {
		t.Fatalf("%d lines, want 200", got)
	}
}

func TestNoFormulaReachesASpreadsheet(t *testing.T) {
	for name, want := range map[string]string{"out.CSV": "-1,'=1+1", "out.txt": "-1,=1+1"} {
		r := newRig(t, `file "it" { ; from = in ; path = %q ; line = "-1,${value}" ; }`, name)
		must(t, r.act("=1+1"))
		equal(t, r.lines(name), want)
	}
}

func TestAPipesWriterOutlivesAPauseOfItsSensor(t *testing.T) {
	t.Parallel()
	r := newRig(t, `sensor "it" { ; file = "pipe" ; type = int ; }`)
	path := filepath.Join(r.folder, "pipe")
	must(t, syscall.Mkfifo(path, 0o600))
	s := r.start()
	pipe, err := os.OpenFile(path, os.O_WRONLY, 0)
	must(t, err)
	defer pipe.Close()
	_, _ = pipe.WriteString("1\n2")
	s.save(1)
	r.eventually("its first run is noted", func() bool { mark, _ := r.Bookmark(t.Context()); return mark != "" })
	s.stop()
	_, err = pipe.WriteString("2\n3\n")
	must(t, err)
	r.start().save(2)
	equal(t, r.emitted, "1", "22", "3")
	r.eventually("the gap is reported", func() bool { return r.mayHaveMissed("not listening") })
}

func TestTheEndOfALineThatAnEarlierReaderBeganIsNoReading(t *testing.T) {
	t.Parallel()
	for _, c := range []struct{ first, mark, second string }{{"1013\n", "listened", "13"}, {"1013\n10", "parts", "error"}} {
		r := newRig(t, `sensor "it" { ; file = "pipe" ; type = int ; }`)
		path := filepath.Join(r.folder, "pipe")
		must(t, r.SetBookmark(t.Context(), ""))
		// A new pipe with a writer at it stands for the old one, as a new process finds it.
		run := func(text string, lines int, mark string) {
			must(t, syscall.Mkfifo(path+".new", 0o600))
			pipe, err := os.OpenFile(path+".new", os.O_RDWR, 0)
			must(t, err)
			defer pipe.Close()
			must(t, os.Rename(path+".new", path))
			_, _ = pipe.WriteString(text)
			s := r.start()
			s.save(lines)
			r.eventually("the run is noted", func() bool { saved, _ := r.Bookmark(t.Context()); return strings.Contains(saved, mark) })
			s.stop()
		}
		run(c.first, 1, c.mark)
		run("13\n1014\n", 2, c.mark)
		equal(t, r.emitted, "1013", c.second, "1014")
	}
}

func TestAWritersHalfLineIsNotJoinedToTheNext(t *testing.T) {
	t.Parallel()
	r := newRig(t, `sensor "it" { ; file = "pipe" ; type = int ; }`)
	path := filepath.Join(r.folder, "pipe")
	must(t, syscall.Mkfifo(path, 0o600))
	s := r.start()
	must(t, os.WriteFile(path, []byte("415\n42"), 0))
	s.save(2)
	must(t, os.WriteFile(path, []byte("425\n"), 0))
	s.save(1)
	equal(t, r.emitted, "415", "error", "425")
}

func TestACommandIsDeadThoughItsChildLives(t *testing.T) {
	t.Parallel()
	r := newRig(t, `sensor "it" { command = ["sh", "-c", "sleep 60 & echo 1; exit 3"] }`)
	mentions(t, r.start().finish(), "exit status 3")
	equal(t, r.emitted, `"1"`)
}

// stalled is a site whose folder does not answer.
type stalled struct{ *rig }

func (s stalled) Path(string) (string, error) {
	time.Sleep(time.Hour)
	return "", errors.New("too late")
}

func TestASampleThatHangsFails(t *testing.T) {
	r := newRig(t, `sensor "it" { ; file = "a" ; every = "1s" ; }`)
	synctest.Test(t, func(t *testing.T) {
		began := time.Now()
		err := r.Source.Run(t.Context(), stalled{r}, func(component.Value, func(bool)) {})
		if mentions(t, err, "did not answer"); time.Since(began) > time.Minute {
			t.Errorf("it took %v to give up", time.Since(began))
		}
		time.Sleep(time.Hour)
	})
}

func TestAReplacedFileIsNeverEmptyAndKeepsItsMode(t *testing.T) {
	r := newRig(t, `file "it" { ; from = in ; path = "out" ; mode = "replace" ; line = value ; }`)
	path := filepath.Join(r.folder, "out")
	must(t, r.act("old"))
	must(t, os.Chmod(path, 0o644))
	reader, err := os.Open(path)
	must(t, err)
	defer reader.Close()
	must(t, r.act("new"))
	text, _ := io.ReadAll(reader)
	info, _ := os.Stat(path)
	files, _ := os.ReadDir(r.folder)
	equal(t, append(r.lines("out"), string(text), info.Mode().String(), fmt.Sprint(len(files))), "new", "old\n", "-rw-r--r--", "1")
}
