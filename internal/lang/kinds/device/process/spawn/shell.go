package spawn

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"syscall"
)

// shellTether serves where there can be no warden. A shell waits on a pipe that only the host holds, and kills the
// command's process group if that ends without an empty line, with the groups that it has started, as far as ps and awk find them.
// As in killSession, parents are stopped first and killed last. Any other line has the seconds until the kill.
type shellTether struct {
	command *os.Process
	pipe    *os.File
}

const tetherScript = `trap '' HUP INT TERM
end() {
	groups=" " more=" -$first"
	while [ -n "$more" ]; do
		kill -s STOP -- $more
		groups=$more$groups
		more=$(ps -A -o pid= -o ppid= -o pgid= | awk -v known="$groups" '
			$3 > 1 { parent[$1] = $2; group[$1] = " -" $3 " " }
			END { for (p in parent) if ((parent[p] in group) && index(known, group[parent[p]]) && !index(known, group[p])) printf "%s", group[p] }')
	done
	kill -s KILL -- $groups
}
read -r first || exit
while read -r left; ended=$?; [ -z "$timer" ] || kill -s KILL $timer; [ $ended = 0 ]; do
	[ -n "$left" ] || exit
	{ sleep $left; end; } &
	timer=$!
done
end`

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
	t := shellTether{command, pipe}
	if c.Lease != nil {
		t.renew(c.Lease)
	}
	return t, nil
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

func (t shellTether) renew(lease Lease) {
	_, _ = fmt.Fprintf(t.pipe, "%.3f\n", max(lease(), 0).Seconds())
}

func (t shellTether) release() { _, _ = fmt.Fprintln(t.pipe) }

func (t shellTether) close() { _ = t.pipe.Close() }
