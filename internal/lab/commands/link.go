package commands

import (
	"bufio"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hearthnet/bodyline/internal/host/nonblock"
	"github.com/hearthnet/bodyline/internal/lab"
)

// state is that of a link.
type state int32

const (
	working state = iota
	// dead passes nothing either way, not even TCP's acknowledgements and resets.
	dead
	// unread leaves what the host sends in the client's kernel, which soon has no more room.
	unread
)

const (
	// lookEvery is how exactly an arrival is dated.
	lookEvery = 20 * time.Millisecond
	// kernelBytes is asked for as a socket's buffer. One picture nearly fills it.
	kernelBytes = 16 << 10
	// heldPackets is more than a client sends while its link is dead.
	heldPackets = 1024
)

// link lies between a client and the hosts. Its sockets towards those stand for the client's machine.
type link struct {
	name   string
	judge  *judge
	choose func() (host, addr string)
	port   net.Listener

	state atomic.Int32
	// accepted counts the client's connections.
	accepted atomic.Int64
	mu       sync.Mutex
	sockets  []*net.TCPConn
}

func (l *link) is(s state) bool { return state(l.state.Load()) == s }

func (l *link) set(s state) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.state.Store(int32(s))
	l.sockets = slices.DeleteFunc(l.sockets, func(socket *net.TCPConn) bool { return deafen(socket, s == dead) != nil })
}

// suffer has the link fail now and then, until ctx ends.
func (l *link) suffer(ctx context.Context, random *rand.Rand) {
	defer l.set(working)
	upTo := func(most time.Duration) time.Duration { return time.Duration(random.Int64N(int64(most))) }
	for lab.Sleep(ctx, time.Second+upTo(8*time.Second)) == nil {
		l.set([]state{dead, dead, unread}[random.IntN(3)])
		_ = lab.Sleep(ctx, upTo([]time.Duration{2 * expiry, 6 * expiry}[random.IntN(2)]))
		l.set(working)
	}
}

func (l *link) serve(ctx context.Context, running *sync.WaitGroup) {
	context.AfterFunc(ctx, func() { l.port.Close() })
	for {
		client, err := l.port.Accept()
		if err != nil {
			return
		}
		running.Go(func() { l.carry(ctx, client) })
	}
}

// dial returns nil if the link or the host is down.
func (l *link) dial(addr string) *net.TCPConn {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.is(dead) {
		return nil
	}
	conn, err := net.DialTimeout("tcp", addr, time.Second)
	if err != nil {
		return nil
	}
	socket := conn.(*net.TCPConn)
	_ = socket.SetReadBuffer(kernelBytes)
	l.sockets = append(l.sockets, socket)
	return socket
}

// passage is one connection over a link.
type passage struct {
	*link
	ctx    context.Context
	host   string
	socket *net.TCPConn
	// asked has the label under each packet identifier that the client has published with.
	asked sync.Map
	// left is set once the client has closed its end.
	left atomic.Bool
	// read counts the host's bytes. looks say how many had come at each time.
	read  int
	looks []look
}

type look struct {
	bytes int
	at    time.Duration
}

func (l *link) carry(ctx context.Context, client net.Conn) {
	defer client.Close()
	host, addr := l.choose()
	p := &passage{link: l, ctx: ctx, host: host, looks: []look{{0, lab.Now()}}, socket: l.dial(addr)}
	if p.socket == nil {
		return
	}
	defer p.socket.Close()
	defer context.AfterFunc(ctx, func() { client.Close(); p.socket.Close() })()
	var up sync.WaitGroup
	up.Go(func() { p.passUp(client, l.accepted.Add(1)) })
	p.passDown(client)
	client.Close()
	up.Wait()
}

// passUp holds the client's packets while the link is dead. Every other connection loses them if the client has given it up by then.
func (p *passage) passUp(client net.Conn, number int64) {
	sent := make(chan *packet, heldPackets)
	go p.gather(client, sent)
	for pk := range sent {
		if p.awaitLink() && number%2 == 0 {
			if gone, _ := nonblock.HungUp(client); gone {
				break
			}
		}
		if pk.label != "" {
			p.asked.Store(pk.id, pk.label)
		}
		if _, err := p.socket.Write(pk.bytes); err != nil {
			break
		}
		if pk.label != "" && !pk.isRepeat() {
			p.judge.note(func() { p.judge.began[pk.label] = lab.Now() })
		}
	}
	p.awaitLink()
	p.left.Store(true)
	for range sent { // until the connection is closed
	}
}

// gather notes when the client first sends each message.
func (p *passage) gather(client net.Conn, sent chan<- *packet) {
	defer close(sent)
	for in := bufio.NewReader(client); ; {
		pk, err := readPacket(in)
		if err != nil {
			return
		}
		p.judge.note(func() { p.judge.began[pk.label] = cmp.Or(p.judge.began[pk.label], lab.Now()) })
		sent <- pk
	}
}

// awaitLink reports whether it was dead.
func (p *passage) awaitLink() bool {
	wasDead := p.is(dead)
	lab.Await(p.ctx, time.Hour, func() bool { return !p.is(dead) })
	return wasDead
}

func (p *passage) passDown(client net.Conn) {
	for in, end := bufio.NewReader(p), 0; ; {
		pk, err := readPacket(in)
		if err != nil {
			return
		}
		for end += len(pk.bytes); len(p.looks) > 1 && p.looks[1].bytes < end; {
			p.looks = p.looks[1:]
		}
		p.judge.note(func() {
			if lock := p.judge.lock(p.name); lock != nil && (pk.kind() == publish || pk.kind() == pubrel) {
				if label := lock.completedBy(pk); label != "" {
					lock.arrivals = append(lock.arrivals, arrival{label, p.host, p.looks[0].at})
				}
			} else if lock != nil && pk.kind() == suback {
				lock.subscribed = true
			} else if label, found := p.asked.Load(pk.id); found && pk.isAcceptance() {
				p.judge.acknowledged[label.(string)] = true
			}
		})
		_, _ = client.Write(pk.bytes) // What the machine has counts, even if the client has gone.
	}
}

// Read keeps looking at the socket while it waits. Once the client has left, it ends with what the machine has.
func (p *passage) Read(into []byte) (int, error) {
	for p.ctx.Err() == nil {
		now, left := lab.Now(), p.left.Load()
		if left {
			_ = deafen(p.socket, true) // Nothing may be acknowledged after the last look.
		}
		waiting := unreadBytes(p.socket)
		if last := len(p.looks) - 1; p.looks[last].bytes == p.read+waiting {
			p.looks = p.looks[:last]
		}
		p.looks = append(p.looks, look{p.read + waiting, now})
		switch {
		case left && waiting == 0:
			_ = p.socket.SetLinger(0)
			return 0, io.EOF
		case p.is(unread) && !left:
			time.Sleep(lookEvery)
			continue
		}
		_ = p.socket.SetReadDeadline(time.Now().Add(lookEvery))
		if n, err := p.socket.Read(into); !errors.Is(err, os.ErrDeadlineExceeded) {
			p.read += n
			return n, err
		}
	}
	return 0, p.ctx.Err()
}

// packet is one of MQTT's. Only a PUBLISH has a label.
type packet struct {
	bytes, body []byte
	id          uint16
	label       string
}

// These are types of packet.
const publish, puback, pubrec, pubrel, suback = 3, 4, 5, 6, 9

func (pk *packet) kind() byte     { return pk.bytes[0] >> 4 }
func (pk *packet) qos() byte      { return pk.bytes[0] >> 1 & 3 }
func (pk *packet) isRepeat() bool { return pk.bytes[0]&8 != 0 }

func (pk *packet) isAcceptance() bool {
	const firstFailure = 0x80
	return (pk.kind() == puback || pk.kind() == pubrec) && (len(pk.body) == 2 || pk.body[2] < firstFailure)
}

func readPacket(in *bufio.Reader) (*packet, error) {
	first, err := in.ReadByte()
	if err != nil {
		return nil, err
	}
	length, err := binary.ReadUvarint(in)
	if err != nil {
		return nil, err
	}
	head := binary.AppendUvarint([]byte{first}, length)
	pk := &packet{bytes: append(head, make([]byte, length)...)}
	pk.body = pk.bytes[len(head):]
	if _, err := io.ReadFull(in, pk.body); err != nil {
		return nil, err
	}
	switch pk.kind() {
	case publish:
		rest := pk.body[2+binary.BigEndian.Uint16(pk.body):]
		pk.id, pk.label = binary.BigEndian.Uint16(rest), string(labels.Find(rest))
	case puback, pubrec, pubrel:
		pk.id = binary.BigEndian.Uint16(pk.body)
	}
	return pk, nil
}
