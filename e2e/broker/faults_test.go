package broker

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/eclipse/paho.golang/autopaho"
	"github.com/eclipse/paho.golang/packets"
	"github.com/eclipse/paho.golang/paho"
	"github.com/eclipse/paho.golang/paho/session"
	"golang.org/x/sync/errgroup"

	"github.com/hearthnet/bodyline"
	. "github.com/hearthnet/bodyline/e2e/harness"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

func TestADeviceThatVanishesWithItsHostGetsItsWillOnce(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	hosts := OpenBrokerHosts(t, 3)
	lost := AwaitWhole(t, hosts)
	other := hosts[(slices.Index(hosts, lost)+1)%3]
	device := func(h *BrokerHost, name string) *WireClient {
		return ConnectWire(t, h.Addr, &packets.Connect{ClientID: name, WillTopic: "state/" + name, WillMessage: []byte("offline"), WillQOS: 1})
	}
	watcher := ConnectWire(t, other.Addr, &packets.Connect{})
	watcher.Subscribe("state/+", 1)
	vanished, moved := device(lost, "vanished"), device(lost, "moved")

	lost.Signal(syscall.SIGSTOP)
	defer lost.Signal(syscall.SIGCONT)
	_, err := syscall.Wait4(lost.Host.Cmd.Process.Pid, nil, syscall.WUNTRACED, nil) // Until one thread has taken the signal, the others serve on.
	Must(t, err)
	back := device(other, "moved")
	back.Publish("state/moved", "online", false)
	watcher.Expect("state/moved", "online")
	moved.Send(&packets.Publish{Topic: "state/moved", Payload: []byte("stale"), QoS: 1, PacketID: 1})
	watcher.Expect("state/vanished", "offline")

	// The host that was paused acknowledges nothing, and publishes neither the stale message nor a will.
	lost.Signal(syscall.SIGCONT)
	moved.ExpectClosed()
	vanished.ExpectClosed()
	device(lost, "new").Publish("state/new", "online", false)
	watcher.Expect("state/new", "online")
	back.ExpectNoMore()
}

func TestClientsWaitForAMajorityAndNoneIsRefused(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	hosts := OpenBrokerHosts(t, 3)
	leader := AwaitWhole(t, hosts)
	others := slices.DeleteFunc(slices.Clone(hosts), func(h *BrokerHost) bool { return h == leader })
	publisher, subscriber := ConnectWire(t, leader.Addr, &packets.Connect{}), ConnectWire(t, leader.Addr, &packets.Connect{})
	subscriber.Subscribe("door", 0)
	for _, h := range others {
		h.Kill()
	}
	publisher.Send(&packets.Publish{Topic: "door", Payload: []byte("open"), QoS: 1, PacketID: 1})
	newcomer := DialWire(t, leader.Addr, &packets.Connect{})
	for _, c := range []*WireClient{publisher, subscriber, newcomer} {
		c.ExpectSilence(500 * time.Millisecond)
	}
	others[0].Serve(t)
	if acked, admitted := NextPacket[*packets.Puback](publisher), NextPacket[*packets.Connack](newcomer); acked.ReasonCode != 0 || admitted.ReasonCode != 0 {
		t.Fatalf("got %v and %v", acked, admitted)
	}
	subscriber.Expect("door", "open")
	subscriber.ExpectNoMore()
}

// Clients take the answer to a ping as proof that the broker has all that they sent before it.
func TestAPingIsAnsweredOnlyAfterWhatCameBeforeIt(t *testing.T) {
	t.Parallel()
	c := ConnectWire(t, OpenBrokerHosts(t, 1)[0].Addr, &packets.Connect{})
	c.Subscribe("echo", 0)
	for range 20 {
		_, err := c.Conn.Write([]byte("\x30\x09\x00\x04echo\x00hi" + "\xc0\x00"))
		Must(t, err)
		c.Expect("echo", "hi")
		NextPacket[*packets.Pingresp](c)
		c.Send(&packets.Pingreq{})
		NextPacket[*packets.Pingresp](c)
	}
}

func TestARecoveryRepeatsNothingUnaskedAndSwallowsNoNewMessage(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	h := OpenBrokerHosts(t, 1)[0]
	lock := ConnectWire(t, h.Addr, Lasting("lock"))
	lock.Subscribe("door", 1)
	lock.Send(&packets.Disconnect{})
	lock.ExpectClosed()
	command := func(addr, text string) {
		phone := ConnectWire(t, addr, Lasting("phone"))
		phone.Send(&packets.Publish{Topic: "door", Payload: []byte(text), QoS: 2, PacketID: 7})
		NextPacket[*packets.Pubrec](phone)
	}
	command(h.Addr, "unlock")
	heir := h.Recovered(t)
	command(heir.Addr, "lock")

	lock = DialWire(t, heir.Addr, Lasting("lock"))
	if NextPacket[*packets.Connack](lock).SessionPresent {
		t.Fatal("the client was told that the broker has all of its session")
	}
	lock.ExpectNoMore()
	Expect(t, 0, "may have delivered", "", "recv", "errors", "--count", "1", "--dir", heir.Dir)
	Succeed(t, "release", "--yes", "--dir", heir.Dir)
	lock.Expect("door", "unlock")
	lock.Expect("door", "lock")
}

// mqttRecord is what Paho's clients have sent and got. Each publisher has its own topic, on which it counts from 1.
type mqttRecord struct {
	mu    sync.Mutex
	acked map[string]int
	// got has, for each subscriber and topic, the numbers in order of arrival.
	got map[[2]string][]int
}

// connectPaho starts a client that keeps its session, and tries each host in turn from the one given.
func connectPaho(t *testing.T, hosts []*BrokerHost, first int, id string, received func(*paho.Publish)) *autopaho.ConnectionManager {
	t.Helper()
	config := autopaho.ClientConfig{
		KeepAlive: 1, SessionExpiryInterval: 3600, ConnectTimeout: time.Second, ReconnectBackoff: autopaho.NewConstantBackoff(20 * time.Millisecond),
		ClientConfig: paho.ClientConfig{ClientID: id, PacketTimeout: Patience, OnPublishReceived: []func(paho.PublishReceived) (bool, error){
			func(p paho.PublishReceived) (bool, error) { received(p.Packet); return true, nil },
		}},
	}
	for i := range hosts {
		config.ServerUrls = append(config.ServerUrls, &url.URL{Scheme: "mqtt", Host: hosts[(first+i)%len(hosts)].Name})
	}
	config.AttemptConnection = func(_ context.Context, _ autopaho.ClientConfig, server *url.URL) (net.Conn, error) {
		addr := hosts[slices.IndexFunc(hosts, func(h *BrokerHost) bool { return h.Name == server.Host })].Live.Load()
		if addr == nil {
			return nil, syscall.ECONNREFUSED
		}
		conn, err := net.Dial("tcp", *addr)
		return packets.NewThreadSafeConn(conn), err
	}
	client, err := autopaho.NewConnection(t.Context(), config)
	Must(t, err)
	Must(t, client.AwaitConnection(t.Context()))
	return client
}

// count publishes one number after another until stop is closed.
func (r *mqttRecord) count(ctx context.Context, client *autopaho.ConnectionManager, topic string, qos byte, stop <-chan struct{}) error {
	for n := 1; ; {
		select {
		case <-stop:
			return nil
		case <-time.After(time.Millisecond):
		}
		_, err := client.Publish(ctx, &paho.Publish{Topic: topic, QoS: qos, Payload: []byte(strconv.Itoa(n))})
		if errors.Is(err, autopaho.ConnectionDownError) || errors.Is(err, session.ErrNoConnection) { // Paho has not taken it.
			continue
		} else if err != nil {
			return fmt.Errorf("%s, number %d: %w", topic, n, err)
		}
		r.mu.Lock()
		r.acked[topic] = n
		r.mu.Unlock()
		n++
	}
}

// check returns the first broken promise. At QoS 1 a number may come again, but none may be skipped.
func (r *mqttRecord) check(subscribers int) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	for topic, acked := range r.acked {
		for i := range subscribers {
			highest := 0
			for _, n := range r.got[[2]string{fmt.Sprint("subscriber", i), topic}] {
				if n > highest+1 || n <= highest && strings.HasPrefix(topic, "qos2") {
					return fmt.Errorf("subscriber %d got %d after %d on %s", i, n, highest, topic)
				}
				highest = max(highest, n)
			}
			if highest != acked {
				return fmt.Errorf("subscriber %d got %d of %d acknowledged messages on %s", i, highest, acked, topic)
			}
		}
	}
	return nil
}

// awaitProgress waits until so many publishers have each had some more messages acknowledged.
func (r *mqttRecord) awaitProgress(t *testing.T, publishers int) {
	t.Helper()
	r.mu.Lock()
	before := maps.Clone(r.acked)
	r.mu.Unlock()
	retryUntilNil(t, func() error {
		r.mu.Lock()
		defer r.mu.Unlock()
		ahead := maps.Clone(r.acked)
		if maps.DeleteFunc(ahead, func(topic string, n int) bool { return n < before[topic]+20 }); len(ahead) < publishers {
			return fmt.Errorf("the publishers went only from %v to %v", before, r.acked)
		}
		return nil
	})
}

func retryUntilNil(t *testing.T, try func() error) {
	t.Helper()
	err := try()
	for deadline := time.Now().Add(Patience); err != nil && time.Now().Before(deadline); err = try() {
		time.Sleep(20 * time.Millisecond)
	}
	Must(t, err)
}

func TestMQTTTrafficKeepsItsPromisesThroughKillsAndPauses(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	hosts := OpenBrokerHosts(t, 3)
	Succeed(t, "deploy", ownBroker, "--dir", hosts[0].Dir)
	r, stop := &mqttRecord{acked: map[string]int{}, got: map[[2]string][]int{}}, make(chan struct{})
	for i := range hosts {
		id := fmt.Sprint("subscriber", i)
		_, err := connectPaho(t, hosts, i, id, func(p *paho.Publish) {
			n, _ := strconv.Atoi(string(p.Payload))
			r.mu.Lock()
			defer r.mu.Unlock()
			r.got[[2]string{id, p.Topic}] = append(r.got[[2]string{id, p.Topic}], n)
		}).Subscribe(t.Context(), &paho.Subscribe{Subscriptions: []paho.SubscribeOptions{{Topic: "+/#", QoS: 2}}})
		Must(t, err)
	}
	const publishers = 6
	var publishing errgroup.Group
	for i := range publishers {
		qos := byte(1 + i%2)
		topic := fmt.Sprintf("qos%d/%d", qos, i)
		client := connectPaho(t, hosts, i, topic, nil)
		publishing.Go(func() error { return r.count(t.Context(), client, topic, qos, stop) })
	}
	r.awaitProgress(t, publishers)
	for _, h := range hosts {
		h.Signal(syscall.SIGSTOP)
		r.awaitProgress(t, publishers)
		h.Signal(syscall.SIGCONT)
		AwaitWhole(t, hosts)
	}
	for _, lost := range [][]*BrokerHost{hosts[:1], hosts[1:2], hosts[2:], hosts} {
		for _, h := range lost {
			h.Kill()
		}
		if len(lost) == 1 {
			r.awaitProgress(t, publishers)
		}
		for _, h := range lost {
			h.Serve(t)
		}
		AwaitWhole(t, hosts)
		r.awaitProgress(t, publishers)
	}
	close(stop)
	Must(t, publishing.Wait())
	r.mu.Lock()
	for topic, acked := range maps.Clone(r.acked) { // The program's counts must be as exact as the numbers.
		if strings.HasPrefix(topic, "qos2") {
			r.acked[topic+"/count"] = acked
		}
	}
	r.mu.Unlock()
	retryUntilNil(t, func() error { return r.check(len(hosts)) })
	if losses := Fetch[bodyline.Losses](t, "losses", "--dir", hosts[0].Dir); len(losses.Losses)+len(losses.Doubts) > 0 {
		t.Fatalf("the program has %+v", losses)
	}
}
