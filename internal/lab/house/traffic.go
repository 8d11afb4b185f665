package house

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/eclipse/paho.mqtt.golang/packets"

	"github.com/hearthnet/bodyline/internal/host/nonblock"
	"github.com/hearthnet/bodyline/internal/lab"
)

// line is one MQTT connection. Writing to it never waits, so that a slow broker cannot slow the schedule.
type line struct {
	net.Conn
	qos    byte
	lastID uint16

	mutex  sync.Mutex
	unsent *bytes.Buffer
	stir   chan struct{}
}

// connect opens a line that lasts as long as ctx, and gives what comes under the filters to the house's answers.
func (h *House) connect(ctx context.Context, addr, client string, qos byte, filters ...string) (*line, error) {
	conn, err := new(net.Dialer).DialContext(ctx, "tcp", addr)
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, func() { conn.Close() })
	l, in := &line{Conn: conn, qos: qos, unsent: new(bytes.Buffer), stir: make(chan struct{}, 1)}, bufio.NewReader(conn)
	go l.write(ctx)
	greetings := []packets.ControlPacket{&packets.ConnectPacket{
		FixedHeader: packets.FixedHeader{MessageType: packets.Connect}, ProtocolName: "MQTT", ProtocolVersion: 4, ClientIdentifier: client, CleanSession: true,
	}}
	for _, filter := range filters {
		greetings = append(greetings, &packets.SubscribePacket{
			FixedHeader: packets.FixedHeader{MessageType: packets.Subscribe, Qos: 1}, MessageID: 1, Topics: []string{filter}, Qoss: []byte{qos},
		})
	}
	_ = conn.SetReadDeadline(time.Now().Add(patience))
	for _, greeting := range greetings {
		l.put(greeting)
		reply, err := packets.ReadPacket(in)
		if connack, ok := reply.(*packets.ConnackPacket); ok {
			err = errors.Join(err, packets.ConnErrors[connack.ReturnCode])
		}
		if err != nil {
			return nil, fmt.Errorf("connecting %s: %w", client, err)
		}
	}
	go func() {
		if err := l.read(in, &h.answers); ctx.Err() == nil {
			h.answers.locked(func() { h.answers.fail("%s lost its connection: %v", client, err) })
		}
	}()
	return l, conn.SetReadDeadline(time.Time{})
}

func (l *line) put(packet packets.ControlPacket) {
	l.mutex.Lock()
	_ = packet.Write(l.unsent) // A buffer takes all.
	l.mutex.Unlock()
	select {
	case l.stir <- struct{}{}:
	default:
	}
}

func (l *line) write(ctx context.Context) {
	for batch := new(bytes.Buffer); ; {
		select {
		case <-ctx.Done():
			return
		case <-l.stir:
		}
		l.mutex.Lock()
		batch, l.unsent = l.unsent, batch
		l.mutex.Unlock()
		if _, err := batch.WriteTo(l.Conn); err != nil {
			return // The reader fails too, and says why.
		}
	}
}

func (l *line) read(in *bufio.Reader, a *answers) error {
	for {
		packet, err := packets.ReadPacket(in)
		if err != nil {
			return err
		}
		switch p := packet.(type) {
		case *packets.PubackPacket:
			a.locked(func() { a.owed-- })
		case *packets.PublishPacket:
			if a.take(p.TopicName, string(p.Payload), lab.Now()); p.Qos > 0 {
				l.put(&packets.PubackPacket{FixedHeader: packets.FixedHeader{MessageType: packets.Puback}, MessageID: p.MessageID})
			}
		}
	}
}

// wire connects the bridge to the second broker and the panel to the first. The plugs take turns.
func (h *House) wire(ctx context.Context, brokers [2]string) error {
	bridge, err := h.connect(ctx, brokers[1], "bridge", 0, "zigbee/+/set")
	if err == nil {
		_, err = h.connect(ctx, brokers[0], "panel", 1, "home/#")
	}
	for i, d := range h.devices {
		if d.line = bridge; d.kind == plug && err == nil {
			d.line, err = h.connect(ctx, brokers[i%2], d.name, 1)
		}
	}
	return err
}

// generate sends messages at random times and at a mean rate, until counted is nil. Each second has a burst,
// in which they come two to four times as fast for 50 to 150 ms.
func (h *House) generate(rate float64, counted *atomic.Pointer[tally]) {
	const meanSpeed, longestNap = 1.2, 20 * time.Millisecond
	var alarm nonblock.Alarm
	defer alarm.Close()
	var payload []byte
	var second, burst, calm time.Duration
	var speed float64
	start := lab.Now()
	for due, tally := start, counted.Load(); tally != nil; tally = counted.Load() {
		if early := due - lab.Now(); early > 0 {
			alarm.Sleep(min(max(early, lab.DefaultTick), longestNap))
			continue
		}
		h.answers.locked(func() {
			h.answers.cause = cause{due, lab.Now(), tally}
			tally.generator.Add((h.answers.cause.sent - due).Microseconds())
			var d *device
			d, payload = h.next(payload[:0])
			h.answers.owed += int64(d.line.qos)
			d.line.lastID = d.line.lastID%0xffff + 1
			d.line.put(&packets.PublishPacket{
				FixedHeader: packets.FixedHeader{MessageType: packets.Publish, Qos: d.line.qos}, MessageID: d.line.lastID, TopicName: d.topic, Payload: payload,
			})
		})
		// Moments are drawn at the top speed and then thinned, which keeps the mean right at any rate.
		for kept := false; !kept; {
			due += time.Duration(h.random.ExpFloat64() * meanSpeed / 4 / rate * float64(time.Second))
			for ; second <= due-start; second += time.Second {
				burst = second + h.wait(0, 850)
				calm, speed = burst+h.wait(50, 150), 2+2*h.random.Float64()
			}
			draw := 4 * h.random.Float64()
			kept = draw < 1 || draw < speed && burst <= due-start && due-start < calm
		}
	}
}
