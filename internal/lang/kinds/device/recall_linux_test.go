package device_test

import (
	"errors"
	"fmt"
	"io"
	"net"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
	"github.com/hearthnet/bodyline/internal/lang/kinds/device/rig"
)

// cut has a socket drop each packet that is longer than a TCP header, or else lets all through again.
func cut(t *testing.T, socket syscall.Conn, on bool) {
	kept := ^uint32(0)
	if on {
		kept = 0
	}
	filter := []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_LEN}, {Code: unix.BPF_JMP | unix.BPF_JGT, K: 60, Jf: 1}, {Code: unix.BPF_RET, K: kept}, {Code: unix.BPF_RET, K: ^uint32(0)},
	}
	raw, err := socket.SyscallConn()
	must(t, err)
	must(t, raw.Control(func(fd uintptr) {
		err = unix.SetsockoptSockFprog(int(fd), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]})
	}))
	must(t, err)
}

func TestAnActionThatACutHeldUpDoesNotArriveAfterItHeals(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	for name, block := range map[string]string{
		"http":      `http "it" { ; from = in ; url = "http://%s" ; timeout = "1m" ; }`,
		"mqtt_out":  `mqtt_out "it" { ; from = in ; broker = "mqtt://%s" ; topic = "a" ; }`,
		"a timeout": `http "it" { ; from = in ; url = "http://%s" ; timeout = "2s" ; }`,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
			must(t, err)
			defer listener.Close()
			r := rig.New(t, block, listener.Addr())
			r.ComponentName = name
			must(t, r.Processor.Process(r, 0, component.String(strings.Repeat("on", 50))))
			var checks atomic.Int32
			ready, ended := make(chan struct{}), make(chan error, 1)
			go func() {
				_, err := r.Effect.Act(t.Context(), r, component.Action{Value: r.Handed[0], Lease: func() error {
					if <-ready; checks.Add(1) > 1 && name != "a timeout" {
						return errors.New("lapsed")
					}
					return nil
				}})
				ended <- err
			}()
			server, err := listener.AcceptTCP()
			must(t, err)
			defer server.Close()
			if name == "mqtt_out" {
				_, err = server.Read(make([]byte, 1000))
				must(t, err)
				_, err = server.Write([]byte{0x20, 3, 0, 0, 0}) // CONNACK
				must(t, err)
			}
			cut(t, server, true)
			close(ready)
			select {
			case err := <-ended:
				rig.Equal(t, []string{rig.Fate(err)}, "unsure")
			case <-time.After(8 * time.Second):
			}
			must(t, server.SetReadDeadline(time.Now().Add(2*time.Second)))
			_, _ = server.Read(make([]byte, 1)) // a reset is short enough to pass
			cut(t, server, false)
			must(t, server.SetReadDeadline(time.Now().Add(rig.Patience)))
			late, _ := io.ReadAll(server)
			rig.Equal(t, []string{fmt.Sprint(strings.Contains(string(late), "onon"))}, "false")
		})
	}
}

func TestALargePublicationGivesUpOnADeadConnection(t *testing.T) {
	testkit.Long(t)
	if testkit.Short() {
		t.Skip("it takes 11 s")
	}
	t.Parallel()
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	must(t, err)
	defer listener.Close()
	r, ended := rig.New(t, `mqtt_out "it" { ; from = in ; broker = "mqtt://%s" ; topic = "a" ; }`, listener.Addr()), make(chan error, 1)
	go func() { ended <- r.Act(strings.Repeat("x", 2<<20)) }()
	server, err := listener.AcceptTCP()
	must(t, err)
	defer server.Close()
	_, err = server.Read(make([]byte, 1000))
	must(t, err)
	cut(t, server, true)
	_, err = server.Write([]byte{0x20, 3, 0, 0, 0}) // CONNACK
	must(t, err)
	select {
	case err := <-ended:
		rig.Equal(t, []string{rig.Fate(err)}, "unsure")
	case <-time.After(40 * time.Second):
		t.Fatal("it still waits, though no byte has been acknowledged")
	}
}
