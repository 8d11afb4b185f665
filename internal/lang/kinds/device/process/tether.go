package process

import (
	"crypto/rand"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"runtime"
	"sync"
	"syscall"
	"time"
)

// startTethered starts a command that leads a session, so that all it has started ends if the host
// does, however it does. Call release once the command has been waited for.
func startTethered(cmd *exec.Cmd, hidden []string) (release func(), err error) {
	mark := rand.Text()
	cmd.Env = append(cmd.Env, "BODYLINE_RUN="+mark)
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
	command := fmt.Sprintf("%d:%s", cmd.Process.Pid, mark)
	theWarden.note(command, true)
	return sync.OnceFunc(func() {
		theWarden.note(command, false)
		close(released)
	}), nil
}

// wardenScript reads lists of commands, each as SESSION:MARK, and kills those in the last when its input ends.
// Past their own groups it needs /proc, where it looks again for what was being started meanwhile. A child
// in a new session has lost its parent by then, and is known by the mark in its environment.
// All are stopped before any is killed, or a script would go on to its next line when its child dies before it.
const wardenScript = `trap '' HUP INT TERM
while read -r list; do commands=$list; done
stop() { kill -s STOP "$1" && stopped="$1 $stopped"; }
for command in $commands; do kill -s STOP -- "-${command%:*}"; done
for pass in ${commands:+1 2 3}; do
	for stat in /proc/[0-9]*/stat; do
		read -r fields <"$stat" || continue
		set -- ${fields##*") "}
		case " $commands" in *" $4:"*) stop "${fields%% *}" ;; esac
	done
	for command in $commands; do
		for found in $(cd /proc && grep -ls "=${command#*:}" [0-9]*/environ); do stop "${found%/*}"; done
	done
done
[ -z "$stopped" ] || kill -s KILL $stopped
for command in $commands; do kill -s KILL -- "-${command%:*}"; done`

// warden is one shell for the whole process, started with the first command. Its input is a pipe
// that only this process holds, so the system ends it even after SIGKILL.
type warden struct {
	mu       sync.Mutex
	commands map[string]struct{}
	process  *os.Process
	input    *os.File
	missing  sync.Once
}

var theWarden = warden{commands: map[string]struct{}{}}

func (w *warden) note(command string, running bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if delete(w.commands, command); running {
		w.commands[command] = struct{}{}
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
	for command := range w.commands {
		list = append(append(list, command...), ' ')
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
