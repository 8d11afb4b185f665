package systemd

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"syscall"
	"time"

	"github.com/godbus/dbus/v5"
)

const (
	logind  = "org.freedesktop.login1"
	manager = logind + ".Manager"

	prepareForSleep    = manager + ".PrepareForSleep"
	prepareForShutdown = manager + ".PrepareForShutdown"

	// leaveLimit is within the 5 s for which logind lets sleep be delayed by default.
	leaveLimit = 3 * time.Second
)

// Sleeper is what must hand over before the machine sleeps.
type Sleeper interface {
	Sleep(ctx context.Context)
	Resume()
	// ShuttingDown comes before the signal that stops the host, and again if the shutdown is called off.
	ShuttingDown(is bool)
}

// WatchSleep holds back each suspend until the sleeper has left, and resumes it on waking. It holds back a shutdown until the sleeper knows of it.
// It returns when ctx ends, or with an error when the system bus is out of reach.
func WatchSleep(ctx context.Context, sleeper Sleeper) error {
	bus, err := dbus.ConnectSystemBus(dbus.WithContext(ctx))
	if err != nil {
		return err
	}
	defer bus.Close()
	signals := make(chan *dbus.Signal, 16)
	bus.Signal(signals)
	if err := bus.AddMatchSignal(dbus.WithMatchSender(logind), dbus.WithMatchInterface(manager)); err != nil {
		return err
	}
	for err == nil {
		err = sleepOnce(ctx, bus, signals, sleeper)
	}
	if ctx.Err() != nil {
		return nil
	}
	return err
}

// locks hold sleep and shutdown back.
type locks []*os.File

// takeLocks asks for each apart. For both in one, logind wants the right to handle the lid, which a service lacks.
func takeLocks(ctx context.Context, bus *dbus.Conn) (held locks, _ error) {
	for _, what := range []string{"sleep", "shutdown"} {
		var descriptor dbus.UnixFD
		err := bus.Object(logind, "/org/freedesktop/login1").
			CallWithContext(ctx, manager+".Inhibit", 0, what, "Bodyline", "Handing work to other members", "delay").Store(&descriptor)
		if err != nil {
			return nil, errors.Join(err, held.release())
		}
		syscall.CloseOnExec(int(descriptor)) // A command that a program runs must not hold sleep back.
		held = append(held, os.NewFile(uintptr(descriptor), what+" lock"))
	}
	return held, nil
}

func (held locks) release() (err error) {
	for _, lock := range held {
		err = errors.Join(err, lock.Close())
	}
	return err
}

func sleepOnce(ctx context.Context, bus *dbus.Conn, signals <-chan *dbus.Signal, sleeper Sleeper) error {
	held, err := takeLocks(ctx, bus)
	if err != nil && ctx.Err() == nil { // logind refuses while a sleep is under way, and still announces it.
		slog.Warn("the next sleep will not wait for the host to hand over", "error", err)
	}
	announced, err := await(signals, true)
	if err != nil {
		return errors.Join(err, held.release())
	}
	if announced == prepareForShutdown {
		sleeper.ShuttingDown(true)
		if err = errors.Join(held.release(), awaitEnd(signals)); err == nil {
			sleeper.ShuttingDown(false)
		}
		return err
	}
	leaving, cancel := context.WithTimeout(ctx, leaveLimit)
	defer cancel()
	sleeper.Sleep(leaving)
	err = errors.Join(held.release(), awaitEnd(signals))
	if ctx.Err() == nil {
		sleeper.Resume()
	}
	return err
}

// await waits until logind says that a sleep or a shutdown begins, or that one is over, and returns which.
func await(signals <-chan *dbus.Signal, begins bool) (name string, err error) {
	for signal := range signals {
		if (signal.Name == prepareForSleep || signal.Name == prepareForShutdown) && len(signal.Body) == 1 && signal.Body[0] == begins {
			return signal.Name, nil
		}
	}
	return "", errors.New("the system bus closed")
}

func awaitEnd(signals <-chan *dbus.Signal) error {
	_, err := await(signals, false)
	return err
}
