package systemd

import (
	"context"
	"errors"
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
// It returns when ctx ends, or with an error when logind is out of reach.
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

func sleepOnce(ctx context.Context, bus *dbus.Conn, signals <-chan *dbus.Signal, sleeper Sleeper) error {
	var descriptor dbus.UnixFD
	err := bus.Object(logind, "/org/freedesktop/login1").
		CallWithContext(ctx, manager+".Inhibit", 0, "sleep:shutdown", "Bodyline", "Handing work to other members", "delay").Store(&descriptor)
	if err != nil {
		return err
	}
	syscall.CloseOnExec(int(descriptor)) // A command that a program runs must not hold sleep back.
	lock := os.NewFile(uintptr(descriptor), "sleep lock")
	announced, err := await(signals, true)
	if err != nil {
		return errors.Join(err, lock.Close())
	}
	if announced == prepareForShutdown {
		sleeper.ShuttingDown(true)
		if err = errors.Join(lock.Close(), awaitEnd(signals)); err == nil {
			sleeper.ShuttingDown(false)
		}
		return err
	}
	leaving, cancel := context.WithTimeout(ctx, leaveLimit)
	defer cancel()
	sleeper.Sleep(leaving)
	err = errors.Join(lock.Close(), awaitEnd(signals))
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
