package sensor_test

import (
	"context"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/hearthnet/bodyline/internal/lab/testkit"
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

const pipeSensor = `sensor "it" { ; file = "pipe" ; type = int ; }`

// withWriter returns a rig whose pipe has a writer that stays.
func withWriter(t *testing.T) (r *rig.Rig, write func(string)) {
	r = rig.New(t, pipeSensor)
	path := filepath.Join(r.Folder, "pipe")
	must(t, syscall.Mkfifo(path, 0o600))
	pipe, err := os.OpenFile(path, os.O_RDWR, 0)
	must(t, err)
	t.Cleanup(func() { pipe.Close() })
	return r, func(text string) {
		_, err := pipe.WriteString(text)
		must(t, err)
	}
}

func TestHalfALineIsNoReadingThoughItsFirstReaderDiedAtOnce(t *testing.T) {
	first, write := withWriter(t)
	second, dying := first.Edited(pipeSensor), make(chan struct{})
	first.OnBookmark = func(text string) {
		if strings.Contains(text, "parts") {
			close(dying)
			<-t.Context().Done()
		}
	}
	write("1012\n10")
	s := first.Start()
	rig.Receive(t, dying)
	s.Stop()
	must(t, first.SetBookmark(t.Context(), "listened")) // The host has died before its note was saved.
	sensor.BecomeAnotherProcess()
	write("13\n1014\n")
	second.Start().SaveUntil("1014")
	rig.Equal(t, second.Emitted, "1013", "1014")
}

func TestTwoHostsOnOnePipeDoubtOnlyLinesThatTheyMayHaveTorn(t *testing.T) {
	first, write := withWriter(t)
	// Each host's sensor runs only in its turn, which decides who gets the bytes.
	hosts, swap := []*rig.Rig{first, first.Edited(pipeSensor)}, sensor.TwoProcesses()
	for i, turn := range []struct {
		text     string
		readings int
	}{{"1001\n", 1}, {"1002\n", 1}, {"1003\n", 1}, {"1004\n", 1}, {"1005\n10", 1}, {"06\n1007\n100", 2}, {"8\n1009\n", 2}} {
		s := hosts[i%2].Start()
		write(turn.text)
		s.Save(turn.readings)
		first.Eventually("the pipe is empty", sensor.PipeIsEmpty)
		s.Stop()
		swap()
	}
	rig.Equal(t, hosts[0].Emitted, "1001", "1003", "1005", "error", "1009")
	rig.Equal(t, hosts[1].Emitted, "1002", "1004", "error", "1007")
}

func TestAWriterThatLeavesHalfALineIsNoticedBeforeTheBookmarkIsSaved(t *testing.T) {
	r := rig.New(t, pipeSensor)
	path := filepath.Join(r.Folder, "pipe")
	must(t, syscall.Mkfifo(path, 0o600))
	writer, err := os.OpenFile(path, os.O_RDWR, 0)
	must(t, err)
	slow, finish := context.WithCancel(t.Context())
	defer finish()
	saving := make(chan struct{})
	r.OnBookmark = func(text string) {
		if strings.Contains(text, "parts") {
			close(saving)
			<-slow.Done()
		}
	}
	_, err = writer.WriteString("2")
	must(t, err)
	s := r.Start()
	rig.Receive(t, saving)
	must(t, writer.Close())
	r.Eventually("the half is out of the next writer's way", sensor.PipeIsEmpty)
	finish()
	s.Save(1)
	must(t, os.WriteFile(path, []byte("21\n"), 0o600))
	s.Save(1)
	rig.Equal(t, r.Emitted, "error", "21")
}

// See journal/bugs/two-sensors-one-port.md.
func TestAHostThatOnlyClosesAPipeCostsItsSuccessorNoLine(t *testing.T) {
	first, write := withWriter(t)
	second, swap := first.Edited(pipeSensor), sensor.TwoProcesses()
	s := first.Start()
	write("1\n")
	s.Save(1)
	s.Stop()
	swap()
	s = second.Start()
	write("2\n3")
	s.Save(1)
	second.Eventually("the pipe is empty", sensor.PipeIsEmpty)
	write("\n")
	s.Save(1)
	swap()
	sensor.CloseLast()
	swap()
	write("4\n5\n")
	s.SaveUntil("5")
	rig.Equal(t, second.Emitted, "2", "3", "4", "5")
}

func TestSensorsThatStartTogetherEachGetTheLinesThatWaitInAPipe(t *testing.T) {
	t.Parallel()
	first := rig.New(t, `sensor "it" { ; file = "pipe" ; type = int ; }`)
	second := first.Edited(`sensor "it" { ; file = "pipe" ; type = int ; }`)
	second.ComponentName = "other"
	path := filepath.Join(first.Folder, "pipe")
	must(t, syscall.Mkfifo(path, 0o600))
	pipe, err := os.OpenFile(path, os.O_RDWR, 0)
	must(t, err)
	defer pipe.Close()
	_, _ = pipe.WriteString("1\n2\n")
	first.Start().Save(2)
	s := second.Start()
	s.Save(2)
	s.Stop() // as in an edit, after which it must not get them again
	s = second.Start()
	second.Eventually("it listens again", func() bool {
		_, _ = pipe.WriteString("3\n")
		return len(s.Readings) > 0
	})
	s.Save(1)
	rig.Equal(t, second.Emitted, "1", "2", "3")
}

func TestStoppingASensorLeavesNoHalfLine(t *testing.T) {
	for _, instrument := range []string{`file = "pipe"`, `command = ["sh", "-c", "printf '1\\n21'; sleep 60"]`} {
		r := rig.New(t, `sensor "it" { ; %s ; }`, instrument)
		must(t, syscall.Mkfifo(filepath.Join(r.Folder, "pipe"), 0o600))
		pipe, err := os.OpenFile(filepath.Join(r.Folder, "pipe"), os.O_RDWR, 0)
		must(t, err)
		defer pipe.Close()
		_, _ = pipe.WriteString("1\n21")
		s := r.Start()
		s.Save(1)
		s.Stop()
		_ = s.Finish()
		rig.Equal(t, r.Emitted, `"1"`)
	}
}

func TestSensorFollowsItsName(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	r := rig.New(t, `sensor "it" { ; file = "pipe" ; type = int ; }`)
	path := filepath.Join(r.Folder, "pipe")
	must(t, syscall.Mkfifo(path, 0o600))
	s := r.Start()
	must(t, os.WriteFile(path, []byte("1\n9"), 0))
	s.Save(1)
	must(t, syscall.Mkfifo(path+".new", 0o600))
	must(t, os.Rename(path+".new", path))
	go func() { _ = os.WriteFile(path, []byte("2\n"), 0) }()
	s.Save(2)
	rig.Equal(t, r.Emitted, "1", "error", "2")
	must(t, os.Remove(path))
	rig.Mentions(t, rig.Receive(t, s.Ended), "no such file")
}

func TestAPipesWriterOutlivesAPauseOfItsSensor(t *testing.T) {
	t.Parallel()
	r := rig.New(t, `sensor "it" { ; file = "pipe" ; type = int ; }`)
	path := filepath.Join(r.Folder, "pipe")
	must(t, syscall.Mkfifo(path, 0o600))
	s := r.Start()
	pipe, err := os.OpenFile(path, os.O_WRONLY, 0)
	must(t, err)
	defer pipe.Close()
	_, _ = pipe.WriteString("1\n2")
	s.Save(1)
	r.Eventually("its first run is noted", func() bool { mark, _ := r.Bookmark(t.Context()); return mark != "" })
	s.Stop()
	_, err = pipe.WriteString("2\n3\n")
	must(t, err)
	r.Start().Save(2)
	rig.Equal(t, r.Emitted, "1", "22", "3")
	r.Eventually("the gap is reported", func() bool { return r.HasMissed("not listening") })
}

func TestTheEndOfALineThatAnEarlierReaderBeganIsNoReading(t *testing.T) {
	t.Parallel()
	for _, c := range []struct{ first, mark, second string }{{"1013\n", "listened", "13"}, {"1013\n10", "parts", "error"}} {
		r := rig.New(t, `sensor "it" { ; file = "pipe" ; type = int ; }`)
		path := filepath.Join(r.Folder, "pipe")
		must(t, r.SetBookmark(t.Context(), ""))
		// A new pipe with a writer at it stands for the old one, as a new process finds it.
		run := func(text string, lines int, mark string) {
			must(t, syscall.Mkfifo(path+".new", 0o600))
			pipe, err := os.OpenFile(path+".new", os.O_RDWR, 0)
			must(t, err)
			defer pipe.Close()
			must(t, os.Rename(path+".new", path))
			_, _ = pipe.WriteString(text)
			s := r.Start()
			s.Save(lines)
			r.Eventually("the run is noted", func() bool { saved, _ := r.Bookmark(t.Context()); return strings.Contains(saved, mark) })
			s.Stop()
		}
		run(c.first, 1, c.mark)
		run("13\n1014\n", 2, c.mark)
		rig.Equal(t, r.Emitted, "1013", c.second, "1014")
	}
}

func TestAWritersHalfLineIsNotJoinedToTheNext(t *testing.T) {
	t.Parallel()
	r := rig.New(t, `sensor "it" { ; file = "pipe" ; type = int ; }`)
	path := filepath.Join(r.Folder, "pipe")
	must(t, syscall.Mkfifo(path, 0o600))
	s := r.Start()
	must(t, os.WriteFile(path, []byte("415\n42"), 0))
	s.Save(2)
	must(t, os.WriteFile(path, []byte("425\n"), 0))
	s.Save(1)
	rig.Equal(t, r.Emitted, "415", "error", "425")
}

func TestSensorFollowsAPipeAcrossWriters(t *testing.T) {
	r := rig.New(t, `sensor "it" { ; file = "pipe" ; type = int ; }`)
	path := filepath.Join(r.Folder, "pipe")
	must(t, syscall.Mkfifo(path, 0o600))
	s := r.Start()
	must(t, os.WriteFile(path, []byte("1\r\n\r\n"), 0))
	must(t, os.WriteFile(path, []byte("\xff\n3\n"), 0))
	s.Save(3)
	rig.Equal(t, r.Emitted, "1", "error", "3")
}

// See journal/bugs/returning-sensor-joins-two-lines.md.
func TestASensorThatCouldNotHearOfOtherReadersWaitsAndTakesNothing(t *testing.T) {
	r, write := withWriter(t)
	write("1\n")
	undo := sensor.UseUpWatches()
	err := r.Start().Finish()
	if undo(); err == nil || !strings.Contains(err.Error(), "max_user_instances") {
		t.Errorf("the sensor ended with %v", err)
	}
	r.Start().SaveUntil("1")
}
