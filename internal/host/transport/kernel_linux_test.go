package transport

import (
	"io"
	"net"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// lossyPair returns the ends of a real connection. The kernel drops each packet to the receiver
// for which the number that load fetches is above limit.
func lossyPair(t *testing.T, load unix.SockFilter, limit uint32) (sender, receiver *socket) {
	sure := func(err error) {
		if err != nil {
			t.Fatal(err)
		}
	}
	open := func(conn net.Conn, err error) *socket {
		sure(err)
		t.Cleanup(func() { conn.Close() })
		s, err := newSocket(conn)
		sure(err)
		return s
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	sure(err)
	defer listener.Close()
	sender, receiver = open(net.Dial("tcp", listener.Addr().String())), open(listener.Accept())
	filter := []unix.SockFilter{
		load,
		{Code: unix.BPF_JMP | unix.BPF_JGT | unix.BPF_K, K: limit, Jf: 1},
		{Code: unix.BPF_RET | unix.BPF_K},
		{Code: unix.BPF_RET | unix.BPF_K, K: 1 << 30},
	}
	receiver.tcp.Control(func(fd int) {
		err = unix.SetsockoptSockFprog(fd, unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]})
	})
	sure(err)
	return sender, receiver
}

// randomNumber is the kernel's SKF_AD_RANDOM.
var randomNumber = unix.SockFilter{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS, K: 0xfffff000 + 56}

func await(t *testing.T, what string, holds func() bool) {
	t.Helper()
	for began := time.Now(); !holds(); time.Sleep(5 * time.Millisecond) {
		if time.Since(began) > 30*time.Second {
			t.Fatalf("never happened: %s", what)
		}
	}
}

func TestASessionThatLosesPacketsIsSlowedForAWhile(t *testing.T) {
	sender, receiver := lossyPair(t, randomNumber, 7<<29) // one in eight
	sender.tcp.limitUnsent()
	sender.corked = true
	go func() { _, _ = io.Copy(io.Discard, receiver) }()
	go func() {
		for bulk, err := make([]byte, writeBytes), error(nil); err == nil; _, err = sender.flush(Wire.Write) {
			_, _ = sender.Write(bulk)
		}
	}()
	limitedAt := func(at time.Duration) bool {
		sender.pace(at)
		var limit int
		sender.tcp.Control(func(fd int) { limit, _ = unix.GetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_MAX_PACING_RATE) })
		return limit != -1
	}
	await(t, "a limit", func() bool { return limitedAt(now()) })
	if limitedAt(now() + restraint) {
		t.Error("the limit stays")
	}
}
