// Package testbroker gives a test a real MQTT broker of its own.
package testbroker

import (
	"bytes"
	"fmt"
	"io"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	paho "github.com/eclipse/paho.mqtt.golang"
	"github.com/eclipse/paho.mqtt.golang/packets"

	"github.com/hearthnet/bodyline/internal/lab"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

const patience = 20 * time.Second

// Broker is a Mosquitto process on a loopback port. It ends with the test.
type Broker struct {
	URL     string
	t       testing.TB
	program string
	config  string
	process *exec.Cmd
	client  paho.Client
}

// Start starts a broker, or skips the test if Mosquitto is not installed. The settings are lines
// of its configuration. By default it queues without limit. It is the first mosquitto in $PATH.
func Start(t testing.TB, settings ...string) *Broker {
	t.Helper()
	program, err := exec.LookPath("mosquitto")
	if err != nil {
		program, err = exec.LookPath("/usr/sbin/mosquitto")
	}
	if err != nil {
		t.Skip("this test needs the Mosquitto broker: apt-get install mosquitto")
	}
	addr, reservation, err := lab.ReserveAddr()
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = reservation.Close() })
	port := netip.MustParseAddrPort(addr).Port()
	b := &Broker{URL: "mqtt://" + addr, t: t, program: program, config: filepath.Join(t.TempDir(), "mosquitto.conf")}
	config := fmt.Appendf(nil, "listener %d 127.0.0.1\nallow_anonymous true\nset_tcp_nodelay true\nmax_queued_messages 0\nuser root\n%s\n",
		port, strings.Join(settings, "\n"))
	if err := os.WriteFile(b.config, config, 0o600); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(b.Stop)
	b.Restart()
	return b
}

// Stop kills the broker, which forgets its sessions, retained messages and the test's subscriptions.
func (b *Broker) Stop() {
	if b.process != nil {
		_ = b.process.Process.Kill()
		_ = b.process.Wait()
		b.process = nil
	}
}

// Freeze stops the broker's process, so that its connections stay open and silent.
func (b *Broker) Freeze() {
	if err := b.process.Process.Signal(syscall.SIGSTOP); err != nil {
		b.t.Fatal(err)
	}
}

// Save has a broker with persistence write its sessions, as it does at intervals.
func (b *Broker) Save() { b.signal(syscall.SIGUSR1, "Saving in-memory database") }

// Reload has the broker read its ACL again.
func (b *Broker) Reload() { b.signal(syscall.SIGHUP, "Reloading config") }

func (b *Broker) signal(signal syscall.Signal, words string) {
	before := b.logged(words)
	if err := b.process.Process.Signal(signal); err != nil {
		b.t.Fatal(err)
	}
	for b.logged(words) == before {
		time.Sleep(10 * time.Millisecond)
	}
	b.Publish("saved", "", false) // it answers once it has finished
}

// Restart starts the broker afresh on the same port.
func (b *Broker) Restart() {
	b.t.Helper()
	b.Stop()
	process := exec.Command(b.program, "-c", b.config)
	log, err := os.Create(b.config + ".log")
	if err != nil {
		b.t.Fatal(err)
	}
	defer log.Close()
	process.Stderr = log
	if err := process.Start(); err != nil {
		b.t.Fatal(err)
	}
	b.process = process
	for deadline := time.Now().Add(patience); ; time.Sleep(10 * time.Millisecond) {
		b.client = paho.NewClient(paho.NewClientOptions().AddBroker(b.URL).SetAutoReconnect(false))
		token := b.client.Connect()
		if token.Wait(); token.Error() == nil {
			return
		}
		if time.Now().After(deadline) {
			b.t.Fatalf("Mosquitto did not start: %v", token.Error())
		}
	}
}

// Evictions counts the clients that were cut off because another came with the same identifier.
func (b *Broker) Evictions() int {
	return b.logged("already connected") + b.logged("session taken over")
}

// Connections counts those that Bodyline has made.
func (b *Broker) Connections() int { return b.logged(" as bodyline") }

func (b *Broker) logged(words string) int {
	log, err := os.ReadFile(b.config + ".log")
	if err != nil {
		b.t.Fatal(err)
	}
	return bytes.Count(log, []byte(words))
}

// Publish publishes with QoS 1, and returns once the broker has the message.
func (b *Broker) Publish(topic, payload string, retain bool) {
	b.t.Helper()
	b.await(b.client.Publish(topic, 1, retain, payload))
}

// PublishAtQoS0 publishes as most devices do.
func (b *Broker) PublishAtQoS0(topic, payload string, retain bool) {
	b.t.Helper()
	b.await(b.client.Publish(topic, 0, retain, payload))
}

// Burst publishes the numbers from first to last with QoS 1, as fast as the broker takes them.
func (b *Broker) Burst(topic string, first, last int) {
	b.t.Helper()
	var token paho.Token
	for n := first; n <= last; n++ {
		token = b.client.Publish(topic, 1, false, fmt.Sprint(n))
	}
	b.await(token)
}

// BurstOf is a Burst whose payloads are padded with spaces to a size. If topic has %d in it, each number is retained on a topic of its own.
// It writes whole batches itself, since a test may stall a client meanwhile, and Paho's client could outlast that one's patience.
func (b *Broker) BurstOf(size int, topic string, first, last int) {
	b.t.Helper()
	conn, err := net.Dial("tcp", strings.TrimPrefix(b.URL, "mqtt://"))
	testkit.Must(b.t, err)
	defer conn.Close()
	b.exchange(conn, &packets.ConnectPacket{
		FixedHeader: packets.FixedHeader{MessageType: packets.Connect}, ProtocolName: "MQTT", ProtocolVersion: 4, CleanSession: true,
	})
	var batch []packets.ControlPacket
	for n := first; n <= last; n++ {
		own, payload := strings.ReplaceAll(topic, "%d", fmt.Sprint(n)), bytes.Repeat([]byte(" "), size)
		copy(payload, fmt.Sprint(n))
		batch = append(batch, &packets.PublishPacket{
			FixedHeader: packets.FixedHeader{MessageType: packets.Publish, Qos: 1, Retain: own != topic},
			TopicName:   own, MessageID: uint16(len(batch) + 1), Payload: payload,
		})
		if len(batch) == 500 || n == last { // The broker would drop its answers too.
			b.exchange(conn, batch...)
			batch = nil
		}
	}
}

// exchange sends packets, and reads the four bytes that answer each.
func (b *Broker) exchange(conn net.Conn, batch ...packets.ControlPacket) {
	b.t.Helper()
	var frames bytes.Buffer
	for _, packet := range batch {
		testkit.Must(b.t, packet.Write(&frames))
	}
	testkit.Must(b.t, conn.SetDeadline(time.Now().Add(patience)))
	_, err := frames.WriteTo(conn)
	testkit.Must(b.t, err)
	_, err = io.ReadFull(conn, make([]byte, 4*len(batch)))
	testkit.Must(b.t, err)
}

// Old returns a URL at which the broker refuses every version but 3.1.1, as an old one does.
func (b *Broker) Old() string {
	return b.Behind(func(hello []byte) ([]byte, bool) {
		return []byte{0x20, 2, 0, 1}, bytes.Contains(hello, []byte("MQTT\x04"))
	})
}

// Doorman judges a client by its first packet. One that is not admitted gets the refusal, and is hung up on.
type Doorman func(hello []byte) (refusal []byte, admitted bool)

// Behind returns another address of the broker, at which a Doorman stands.
func (b *Broker) Behind(doorman Doorman) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		b.t.Fatal(err)
	}
	b.t.Cleanup(func() { _ = listener.Close() })
	go func() {
		for {
			client, err := listener.Accept()
			if err != nil {
				return
			}
			go b.relay(client, doorman)
		}
	}()
	return "mqtt://" + listener.Addr().String()
}

func (b *Broker) relay(client net.Conn, doorman Doorman) {
	defer client.Close()
	hello := make([]byte, 1024)
	size, _ := client.Read(hello)
	if refusal, admitted := doorman(hello[:size]); !admitted {
		_, _ = client.Write(refusal)
		return
	}
	server, err := net.Dial("tcp", strings.TrimPrefix(b.URL, "mqtt://"))
	if err != nil {
		return
	}
	go func() {
		defer server.Close()
		_, _ = io.Copy(server, io.MultiReader(bytes.NewReader(hello[:size]), client))
	}()
	_, _ = io.Copy(client, server)
}

// Subscribe returns the messages that match filter, each as its topic, a space and its payload.
func (b *Broker) Subscribe(filter string) <-chan string {
	b.t.Helper()
	messages := make(chan string, 100_000)
	b.await(b.client.Subscribe(filter, 1, func(_ paho.Client, m paho.Message) { messages <- m.Topic() + " " + string(m.Payload()) }))
	return messages
}

func (b *Broker) await(token paho.Token) {
	b.t.Helper()
	if !token.WaitTimeout(patience) || token.Error() != nil {
		b.t.Fatalf("Mosquitto did not answer: %v", token.Error())
	}
}
