package upgrade

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"os/signal"
	"runtime"
	"syscall"
	"time"

	"github.com/hearthnet/bodyline/api"
	"github.com/hearthnet/bodyline/internal/client/signed"
	"github.com/hearthnet/bodyline/internal/core/version"
	"github.com/hearthnet/bodyline/internal/host"
)

// One release starts another by these, so they can never change.
const (
	// installedVariable has the path of the installed binary, in any other that it has led to.
	installedVariable = "BODYLINE_INSTALLED"
	// trialVariable is set in a host on trial. A byte on its tetherFD asks it to stop, and the end of that kills it.
	trialVariable = "BODYLINE_ON_TRIAL"
	tetherFD      = 3
	// restartStatus is the exit status with which it asks its guard to begin anew.
	restartStatus = 75
)

const (
	// maxStarts ends the trial of a binary that takes its whole machine down.
	maxStarts = 3
	// stopLimit is how long a host on trial has to stop. It is less than systemd allows.
	stopLimit = 25 * time.Second
	// orphanLimit is how long it may keep the folder after its guard was killed. Whoever did that cannot wait for it.
	orphanLimit = 5 * time.Second
)

// Process is the one that runs a host.
type Process struct {
	folder    Folder
	logger    *slog.Logger
	stop      func()
	installed string
	release   string
	// ceiling is set if the process was started on trial.
	ceiling version.Number
	// failure is why the trial has just ended, which a full disk may have kept from the State.
	failure string
}

// Launch decides which binary runs the host in dir. It returns a Process if that is this one, and otherwise how the
// other ended, if it returns at all. stop must stop the host as SIGTERM does. The same goroutine must call Restart.
func Launch(ctx context.Context, dir string, logger *slog.Logger, stop func()) (*Process, error) {
	// A thread that has started a command has given up the privileges that the next binary needs.
	runtime.LockOSThread()
	p := &Process{folder: In(dir), logger: logger, stop: stop, release: api.BuildVersion(), installed: takeVariable(installedVariable)}
	s, err := p.folder.Read()
	if err != nil {
		logger.Warn("this binary runs the host, since it cannot tell whether it has a newer one", "error", err)
	}
	if takeVariable(trialVariable) != "" {
		if s.Trial == nil {
			return nil, errors.Join(errors.New("the trial is over"), err)
		}
		p.release, p.ceiling = s.Offered.Release, s.Trial.Ceiling
		go heedGuard(stop)
		return p, nil
	}
	if p.installed == "" {
		p.installed, _ = os.Executable() // Without it, the host refuses to restart.
		if s.Kept != nil && signed.Newer(s.Kept.Release, p.release) {
			logger.Error("the installed binary runs the host, since the one that was kept cannot", "release", s.Kept.Release, "error", p.become(s.Kept))
		}
	} else if s.Kept != nil {
		p.release = s.Kept.Release
	}
	if s.Trial == nil {
		return p, nil
	}
	for began := time.Now(); host.Running(dir); time.Sleep(rejoinPoll) { // That is no fault of the binary on trial.
		if time.Since(began) > orphanLimit {
			return nil, host.ErrLocked
		}
	}
	if p.failure, err = p.guard(ctx, s); p.failure == "" {
		return nil, err
	}
	logger.Error("going back to the binary from before", "tried", s.Offered.Release, "reason", p.failure)
	err = p.folder.edit(func(s *State) error {
		if s.Trial != nil && (s.Kept == nil || s.Kept.Digest != s.Offered.Digest) {
			_ = os.Remove(p.folder.path(s.Offered)) // That needs no room, and so ends the trial even if the rest is not saved.
		}
		s.Trial, s.Failure = nil, p.failure
		return nil
	})
	if err != nil {
		logger.Warn("the host cannot note why it went back", "error", err)
	}
	return p, nil
}

func takeVariable(name string) string {
	defer os.Unsetenv(name)
	return os.Getenv(name)
}

// become returns only if it fails.
func (p *Process) become(b *signed.Binary) error {
	path := p.folder.path(b)
	if err := b.Matches(path); err != nil {
		return err
	}
	return syscall.Exec(path, os.Args, append(os.Environ(), installedVariable+"="+p.installed))
}

// Release is host.Options.Release.
func (p *Process) Release() string { return p.release }

// Ceiling is host.Options.Ceiling.
func (p *Process) Ceiling() version.Number { return p.ceiling }

// Restart begins anew from the installed binary, in the same process. It returns only if it fails.
func (p *Process) Restart() error {
	if p.ceiling != 0 {
		os.Exit(restartStatus)
	}
	return fmt.Errorf("cannot start %s again: %w", p.installed, syscall.Exec(p.installed, os.Args, os.Environ()))
}

func heedGuard(stop func()) {
	syscall.CloseOnExec(tetherFD)
	for tether := os.NewFile(tetherFD, "tether"); ; stop() {
		if _, err := tether.Read(make([]byte, 1)); err != nil {
			os.Exit(1) // The guard was killed, and whoever did that meant the host.
		}
	}
}

// guard runs the binary on trial as a child. It returns why that failed its trial, or else how the host ended.
func (p *Process) guard(ctx context.Context, s State) (failure string, err error) {
	path := p.folder.path(s.Offered)
	if !signed.Newer(s.Offered.Release, p.release) {
		return "a binary as new was installed meanwhile", nil
	}
	if s.Trial.Starts >= maxStarts {
		return fmt.Sprintf("it was started %d times, and never rejoined its Bodies", maxStarts), nil
	}
	if err := errors.Join(s.Offered.Matches(path), p.folder.editTrial(func(t *Trial) { t.Starts++ })); err != nil {
		return err.Error(), nil
	}
	theirs, tether, err := os.Pipe()
	if err != nil {
		return err.Error(), nil
	}
	defer tether.Close()
	signals := make(chan os.Signal, 2)
	signal.Notify(signals, syscall.SIGUSR1, syscall.SIGUSR2)
	defer signal.Stop(signals)
	child := &exec.Cmd{
		Path: path, Args: os.Args, Env: append(os.Environ(), installedVariable+"="+p.installed, trialVariable+"=1"),
		Stdin: os.Stdin, Stdout: os.Stdout, Stderr: os.Stderr, ExtraFiles: []*os.File{theirs},
	}
	if err := errors.Join(child.Start(), theirs.Close()); err != nil {
		return "it does not start: " + err.Error(), nil
	}
	ended := make(chan error, 1)
	go func() { ended <- child.Wait() }()

	// A child that has ended takes no signal and no byte, and the next turn finds that out.
	stopping, asked, limit := false, ctx.Done(), time.After(s.Trial.Patience)
	for {
		select {
		case <-asked:
			_, _ = tether.Write([]byte{0})
			stopping, asked, limit = true, nil, time.After(stopLimit)
		case received := <-signals:
			if _ = child.Process.Signal(received); received == syscall.SIGUSR2 {
				stopping, limit = true, time.After(stopLimit)
			}
		case <-limit:
			if now, err := p.folder.Read(); stopping || err != nil || now.Trial != nil && now.Trial.Starts > 0 {
				failure = fmt.Sprintf("it had not rejoined its Bodies after %v", s.Trial.Patience)
				_ = child.Process.Kill()
			}
		case exit := <-ended:
			now, err := p.folder.Read()
			over := err == nil && (now.Trial == nil || now.Offered.Digest != s.Offered.Digest)
			switch {
			case stopping && child.ProcessState.ExitCode() == restartStatus:
				return "", nil
			case stopping:
				return "", exit
			case failure != "":
				return failure, nil
			case over && child.ProcessState.ExitCode() == restartStatus:
				return "", p.Restart()
			case over || exit == nil && err == nil && now.Trial.Starts == 0:
				return "", exit
			}
			return "it ended, with " + child.ProcessState.String(), nil
		}
	}
}

func (f Folder) editTrial(change func(*Trial)) error {
	return f.edit(func(s *State) error {
		if s.Trial == nil {
			return errors.New("the trial is over")
		}
		change(s.Trial)
		return nil
	})
}
