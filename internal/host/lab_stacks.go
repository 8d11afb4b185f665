package host

import (
	"bytes"
	"errors"
	"os"
	"os/signal"
	"runtime/pprof"
	"syscall"
)

// showStacks writes the process's stacks beside the host's folder at each SIGWINCH, which older binaries ignore.
// It takes no lock of the host, so that it also answers when that is stuck.
func (l *lab) showStacks() {
	signals := make(chan os.Signal, 1)
	signal.Notify(signals, syscall.SIGWINCH)
	l.host.tasks.Go(func() {
		defer signal.Stop(signals)
		for path := l.host.options.Dir + ".stacks"; ; {
			select {
			case <-l.host.ctx.Done():
				return
			case <-signals:
			}
			var stacks bytes.Buffer
			// This form counts equal stacks, and does not stop the world while it reads them.
			err := errors.Join(pprof.Lookup("goroutine").WriteTo(&stacks, 1), os.WriteFile(path+".new", stacks.Bytes(), 0o600), os.Rename(path+".new", path))
			if err != nil {
				l.host.logger.Error("cannot write the stacks", "error", err)
			}
		}
	})
}
