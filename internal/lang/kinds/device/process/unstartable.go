package process

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"sync"
	"syscall"
	"time"
)

// refusalLasts is how long a refusal counts if the program stays the same. Its loader may have been installed meanwhile.
const refusalLasts = time.Minute

// refusedStart is the system's word that it cannot run a file, such as one for another processor. Only a start can tell.
type refusedStart struct {
	file os.FileInfo
	at   time.Time
	err  error
}

// refusedStarts has the last for each path.
var refusedStarts sync.Map

// watchStart returns what takes the error of a start. It looks at the file beforehand, so that a replacement is not blamed.
func watchStart(path string) (failed func(error)) {
	file, gone := os.Stat(path)
	return func(err error) {
		// What a probe sees for itself needs no note, which would outlast the repair.
		if (errors.Is(err, syscall.ENOEXEC) || errors.Is(err, syscall.ENOENT)) && gone == nil && checkStartable(path) == nil {
			refusedStarts.Store(path, refusedStart{file, time.Now(), err})
		}
	}
}

// checkStartable tells whether a program could start, without starting it.
func checkStartable(program string) error {
	path, err := exec.LookPath(program)
	if err != nil {
		return err
	}
	file, err := os.Stat(path)
	if err != nil {
		return err
	} else if !file.Mode().IsRegular() {
		return fmt.Errorf("%s is not a program", path)
	}
	if noted, ok := refusedStarts.Load(path); ok {
		last, _ := noted.(refusedStart)
		if time.Since(last.at) < refusalLasts && file.Size() == last.file.Size() && file.ModTime().Equal(last.file.ModTime()) {
			return last.err
		}
	}
	if interpreter := interpreterOf(path); interpreter != "" {
		if _, err := exec.LookPath(interpreter); err != nil {
			return fmt.Errorf("the interpreter of %s: %w", program, err)
		}
	}
	return nil
}

var interpreterLine = regexp.MustCompile(`^#![ \t]*(/[^ \t\n\x00]*)`)

// interpreterOf returns the absolute path in a script's first line, or "".
func interpreterOf(path string) string {
	file, err := os.Open(path)
	if err != nil {
		return "" // A binary need not be readable.
	}
	defer file.Close()
	head := make([]byte, 512)
	n, _ := file.Read(head)
	if match := interpreterLine.FindSubmatch(head[:n]); match != nil {
		return string(match[1])
	}
	return ""
}
