package device

import (
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"runtime"
	"strconv"
	"sync"
	"syscall"
	"time"
)

// startTethered starts a command that leads a process group, so that the group ends if the host
// does, however it does. Call release once the command has been waited for.
func startTethered(cmd *exec.Cmd, hidden []string) (release func(), err error) {
	started, released := make(chan error), make(chan struct{})
	go func() {
		// The kernel covers the instant before the warden has heard, and a system without a shell.
		runtime.LockOSThread()
		dieWithThread(cmd.SysProcAttr)
		if len(hidden) == 0 {
			defer runtime.UnlockOSThread() // A confined thread must end with its goroutine instead.
		} else if err := confineThread(hidden); err != nil {
			started <- fmt.Errorf("cannot keep the command from the host's own files: %w", err)
			return
		}
		err := cmd.Start()
		if started <- err; err == nil {
			<-released
		}
	}()
	if err := <-started; err != nil {
		return nil, err
	}
	theWarden.note(cmd.Process.Pid, true)
	return func() {
		theWarden.note(cmd.Process.Pid, false)
		close(released)
	}, nil
}

// wardenScript reads lists of process groups, and kills those in the last when its input ends.
const wardenScript = `trap '' HUP INT TERM
while read -r list; do groups=$list; done
for group in $groups; do kill -s KILL -- "-$group"; done`

// warden is one shell for the whole process, started with the first command. Its input is a pipe
// that only this process holds, so the system ends it even after SIGKILL.
type warden struct {
	mu      sync.Mutex
	groups  map[int]struct{}
	process *os.Process
	input   *os.File
	missing sync.Once
}

var theWarden = warden{groups: map[int]struct{}{}}

func (w *warden) note(group int, running bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if delete(w.groups, group); running {
		w.groups[group] = struct{}{}
	}
	if w.process != nil && w.tell() == nil {
		return
	}
	if err := w.replace(); err != nil {
		w.missing.Do(func() { slog.Warn("the children of a command would outlive a crash of this host", "reason", err) })
	}
}

func (w *warden) tell() error {
	var list []byte
	for group := range w.groups {
		list = append(strconv.AppendInt(list, int64(group), 10), ' ')
	}
	_ = w.input.SetWriteDeadline(time.Now().Add(time.Second))
	_, err := w.input.Write(append(list, '\n'))
	return err
}

func (w *warden) replace() error {
	if w.process != nil {
		_ = w.process.Kill() // before its input ends, which it would act on
		_, _ = w.process.Wait()
		_ = w.input.Close()
		w.process = nil
	}
	lists, input, err := os.Pipe()
	if err != nil {
		return err
	}
	defer lists.Close()
	shell := "/bin/sh"
	if runtime.GOOS == "android" {
		shell = "/system/bin/sh"
	}
	cmd := exec.Command(shell, "-c", wardenScript, "bodyline-warden")
	cmd.Stdin, cmd.Env, cmd.Dir, cmd.SysProcAttr = lists, []string{}, "/", &syscall.SysProcAttr{Setsid: true}
	if err := cmd.Start(); err != nil {
		_ = input.Close()
		return err
	}
	w.process, w.input = cmd.Process, input
	return w.tell()
}
