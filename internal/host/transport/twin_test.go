package transport_test

import (
	"io"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

// slowUplink passes one connection on to a node at about 100 kB/s. It goes on after the sender has hung up.
func slowUplink(t *testing.T, to *node) *node {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	out, err := net.Dial("tcp", to.addr)
	must(t, err)
	queue := make(chan []byte, 1<<14)
	go func() {
		defer close(queue)
		in, err := listener.Accept()
		if listener.Close(); err != nil {
			return
		}
		defer in.Close()
		go func() { _, _ = io.Copy(in, out) }()
		for n := 0; err == nil; {
			piece := make([]byte, 1000)
			n, err = in.Read(piece)
			queue <- piece[:n]
		}
	}()
	go func() {
		defer out.Close()
		for piece := range queue {
			time.Sleep(time.Duration(len(piece)) * 10 * time.Microsecond)
			_, _ = out.Write(piece)
		}
	}()
	return &node{key: to.key, addr: listener.Addr().String()}
}

func TestAHostThatRestartsBehindItsLastBytesIsNoClone(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	a, old := start(t), start(t)
	onA := a.run(t, kitchen, false, old)
	toA := old.run(t, kitchen, true, slowUplink(t, a)).expect("up").channel
	onA.expect("up")
	for range 400 {
		send(toA, strings.Repeat("x", 1000))
	}
	time.Sleep(100 * time.Millisecond)
	old.Close()
	restarted := startAs(t, old.private, nil)
	restarted.run(t, kitchen, true, a).expect("up")
	if twins := append(a.Twins(), restarted.Twins()...); len(twins) > 0 {
		t.Errorf("it was taken for a clone: %v", twins)
	}
}
