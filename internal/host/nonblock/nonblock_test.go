package nonblock

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"testing"
	"time"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func pair(t *testing.T) (a, b *Conn) {
	listener := must(net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)}))
	defer listener.Close()
	a = must(Wrap(must(net.DialTCP("tcp", nil, listener.Addr().(*net.TCPAddr)))))
	b = must(Wrap(must(listener.AcceptTCP())))
	t.Cleanup(func() { a.Close(); b.Close() })
	return a, b
}

func TestWriteFinishesWhatTryWriteCannot(t *testing.T) {
	a, b := pair(t)
	data := make([]byte, 64<<20)
	must(rand.NewChaCha8([32]byte{}).Read(data))
	n := must(a.TryWrite(data))
	if n == len(data) {
		t.Fatal("the kernel took everything, so this shows nothing")
	}
	go func() {
		defer a.Close()
		must(a.Write(data[n:]))
	}()
	if got := must(io.ReadAll(b)); !bytes.Equal(got, data) {
		t.Fatalf("received %d bytes that differ from the %d sent", len(got), len(data))
	}
}

func TestDeadlinesAndCloseEndARead(t *testing.T) {
	a, _ := pair(t)
	_ = a.SetReadDeadline(time.Now().Add(time.Millisecond))
	if _, err := a.Read(make([]byte, 1)); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("past the deadline: %v", err)
	}
	_ = a.SetReadDeadline(time.Time{})
	time.AfterFunc(time.Millisecond, func() { a.Close() })
	if _, err := a.Read(make([]byte, 1)); !errors.Is(err, net.ErrClosed) {
		t.Errorf("after Close: %v", err)
	}
}

func TestAlarmIsNeitherEarlyNorLost(t *testing.T) {
	var alarm Alarm
	defer alarm.Close()
	for d := range time.Duration(300) {
		began := Uptime()
		if alarm.Sleep(d * d); Uptime()-began < d*d {
			t.Fatalf("woke early from a sleep of %v", d*d)
		}
	}
}
