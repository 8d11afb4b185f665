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
	// leaveLimit is within the 5 s for which logind lets sleep be delayed by default.
	leaveLimit = 3 * time.Second
)

// Sleeper is what must hand over before the machine sleeps.
type Sleeper interface {
	Sleep(ctx context.Context)
	Resume()
}

// WatchSleep holds back each suspend until the sleeper has left, and resumes it on waking.
// It returns when ctx ends, or with an error when logind is out of reach.
func WatchSleep(ctx context.Context, sleeper Sleeper) error {
	bus, err := dbus.ConnectSystemBus(dbus.WithContext(ctx))
	if err != nil {
		return err
	}
	defer bus.Close()
	signals := make(chan *dbus.Signal, 16)
	bus.Signal(signals)
	if err := bus.AddMatchSignal(dbus.WithMatchSender(logind), dbus.WithMatchInterface(manager), dbus.WithMatchMember("PrepareForSleep")); err != nil {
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
		CallWithContext(ctx, manager+".Inhibit", 0, "sleep", "Bodyline", "Handing work to other members", "delay").Store(&descriptor)
	if err != nil {
		return err
	}
	syscall.CloseOnExec(int(descriptor)) // A command that a program runs must not hold sleep back.
	lock := os.NewFile(uintptr(descriptor), "sleep lock")
	if err := await(signals, true); err != nil {
		return errors.Join(err, lock.Close())
	}
	leaving, cancel := context.WithTimeout(ctx, leaveLimit)
	defer cancel()
	sleeper.Sleep(leaving)
	err = errors.Join(lock.Close(), await(signals, false))
	if ctx.Err() == nil {
		sleeper.Resume()
	}
	return err
}

// await waits until logind says that the machine is about to sleep, or that it has woken.
func await(signals <-chan *dbus.Signal, sleeping bool) error {
	for signal := range signals {
		if signal.Name == manager+".PrepareForSleep" && len(signal.Body) == 1 && signal.Body[0] == sleeping {
			return nil
		}
	}
	return errors.New("the system bus closed")
}
