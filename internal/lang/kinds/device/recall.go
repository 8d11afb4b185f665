package device

import (
	"net"
	"sync"
	"time"
)

const (
	recallCheck = 100 * time.Millisecond
	// A path is taken to be cut once the kernel has sent the same bytes again so many times.
	cutAfter = 2
)

// Recall keeps the kernel from delivering an action long after its host has been replaced, as it would once a cut
// path has healed. Until answered is called, closing the connection discards what is unsent, and it is closed if
// the path is cut and the lease is over, or if it stays cut for longestCut.
func Recall(conn net.Conn, lease func() error, longestCut time.Duration) (answered func()) {
	if layer, ok := conn.(interface{ NetConn() net.Conn }); ok { // TLS or WebSocket
		return Recall(layer.NetConn(), lease, longestCut)
	}
	tcp, ok := conn.(*net.TCPConn)
	if !ok {
		return func() {}
	}
	var mu sync.Mutex
	var check *time.Timer
	mu.Lock()
	defer mu.Unlock()
	over, worked := tcp.SetLinger(0) != nil, time.Now()
	check = time.AfterFunc(recallCheck, func() {
		mu.Lock()
		defer mu.Unlock()
		switch count, err := resent(tcp); {
		case over || err != nil:
		case count < cutAfter:
			worked = time.Now()
			check.Reset(recallCheck)
		case lease() != nil || time.Since(worked) > longestCut:
			_ = tcp.Close()
		default:
			check.Reset(recallCheck)
		}
	})
	return func() {
		mu.Lock()
		defer mu.Unlock()
		over, _ = true, check.Stop()
		_ = tcp.SetLinger(-1) // it may be closed by now
	}
}
