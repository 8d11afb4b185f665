package peer

import (
	"bytes"
	"fmt"
	"net"
	"time"
)

// Home conditions, as the lab gives them to Bodyline's hosts.
const (
	linkDelay = time.Millisecond
	syncDelay = 4 * time.Millisecond
)

// withSlowSyncs wraps a command so that each of its syncs returns late. The filter keeps other
// system calls at full speed, and the command keeps the process id that was started.
func withSlowSyncs(command []string) []string {
	return append([]string{
		"strace", "--daemonize", "--follow-forks", "--seccomp-bpf", "--output=/dev/null", "--signal=none",
		"--trace=fsync,fdatasync", fmt.Sprintf("--inject=fsync,fdatasync:delay_exit=%d", syncDelay.Microseconds()),
	}, command...)
}

// relay passes each connection on to target with a delay each way, until listener is closed.
func relay(listener net.Listener, target string) {
	for {
		near, err := listener.Accept()
		if err != nil {
			return
		}
		far, err := net.Dial("tcp", target)
		if err != nil {
			near.Close()
			continue
		}
		go copyLate(far, near)
		go copyLate(near, far)
	}
}

// copyLate delays bytes without limiting their rate.
func copyLate(to, from net.Conn) {
	type chunk struct {
		due  time.Time
		data []byte
	}
	chunks := make(chan chunk, 1024)
	go func() {
		defer close(chunks)
		for buffer := make([]byte, 256<<10); ; {
			n, err := from.Read(buffer)
			if err != nil {
				return
			}
			chunks <- chunk{time.Now().Add(linkDelay), bytes.Clone(buffer[:n])}
		}
	}()
	defer to.Close()
	for c := range chunks {
		time.Sleep(time.Until(c.due))
		if _, err := to.Write(c.data); err != nil {
			from.Close()
		}
	}
}
