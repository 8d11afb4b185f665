package sensor_test

import (
	"context"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"syscall"
	"testing"

	"github.com/hearthnet/bodyline/internal/lab/known"
	"github.com/hearthnet/bodyline/internal/lang/kinds/device/rig"
	"github.com/hearthnet/bodyline/internal/lang/kinds/device/sensor"
)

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
	if runtime.GOOS == "darwin" && known.Bug(t, `"13"`) {
		return
	}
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
	if runtime.GOOS == "darwin" && known.Bug(t, `"108"`) {
		return
	}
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
