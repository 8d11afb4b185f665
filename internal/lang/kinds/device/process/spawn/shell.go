package spawn

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"syscall"
)

// shellTether serves where there can be no warden. A shell waits on a pipe that only the host holds, and kills the
// command's process group if that ends without a second line.
type shellTether struct {
	command *os.Process
	pipe    *os.File
}

const tetherScript = `trap '' HUP INT TERM; read -r group && { read -r released || kill -s KILL -- "-$group"; }`

func startWithShell(c Command, stdio []*os.File) (tether, error) {
	if c.Confinement != nil {
		return nil, errors.ErrUnsupported
	}
	input, pipe, err := os.Pipe()
	if err != nil {
		return nil, err
	}
	defer input.Close()
	sh := "/bin/sh"
	if _, err := os.Stat(androidShell); err == nil {
		sh = androidShell
	}
	shell := exec.Command(sh, "-c", tetherScript)
	shell.Stdin, shell.Env, shell.Dir, shell.SysProcAttr = input, []string{}, "/", &syscall.SysProcAttr{Setsid: true}
	if err := shell.Start(); err != nil {
		return nil, errors.Join(err, pipe.Close())
	}
	go func() { _ = shell.Wait() }()
	command, err := os.StartProcess(c.Path, c.Args, &os.ProcAttr{Env: c.Env, Files: stdio, Sys: &syscall.SysProcAttr{Setsid: true}})
	if err != nil {
		return nil, errors.Join(err, pipe.Close())
	}
	_, _ = fmt.Fprintln(pipe, command.Pid) // The command has started, even if the shell has been killed.
	return shellTether{command, pipe}, nil
}

const androidShell = "/system/bin/sh"

func (t shellTether) pid() int { return t.command.Pid }

func (t shellTether) wait() Status {
	state, err := t.command.Wait()
	if err != nil {
		return lost
	}
	return Status{WaitStatus: state.Sys().(syscall.WaitStatus)}
}

func (t shellTether) kill() {
	killSession(t.pid())
	t.release()
}

func (t shellTether) release() { _, _ = fmt.Fprintln(t.pipe) }

func (t shellTether) close() { _ = t.pipe.Close() }
