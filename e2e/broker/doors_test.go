package broker

import (
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/coder/websocket"
	"github.com/eclipse/paho.golang/packets"

	. "github.com/hearthnet/bodyline/e2e/harness"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

var schemes = []string{"mqtt", "mqtts", "ws", "wss"}

// reopen restarts the host with a door of each scheme, and returns their addresses.
func reopen(h *BrokerHost, t *testing.T) []string {
	t.Helper()
	h.Stop()
	var flags []string
	for _, scheme := range schemes {
		flags = append(flags, "--mqtt", scheme+"://127.0.0.1:0")
	}
	return h.ServeDoors(t, flags...)
}

func trustingOnly(t *testing.T, certificate string) *tls.Config {
	t.Helper()
	config := &tls.Config{RootCAs: x509.NewCertPool()}
	if !config.RootCAs.AppendCertsFromPEM([]byte(certificate)) || strings.Contains(certificate, "PRIVATE") {
		t.Fatalf("the certificate is %q", certificate)
	}
	return config
}

// dialDoor returns the client, and the reason in its CONNACK.
func dialDoor(t *testing.T, scheme, addr string, trust *tls.Config, origin string, connect *packets.Connect) (*WireClient, byte) {
	t.Helper()
	var conn net.Conn
	var err error
	switch scheme {
	case "mqtt":
		conn, err = net.Dial("tcp", addr)
	case "mqtts":
		conn, err = tls.Dial("tcp", addr, trust)
	default:
		var socket *websocket.Conn
		socket, _, err = websocket.Dial(t.Context(), scheme+"://"+addr+"/mqtt", &websocket.DialOptions{
			Subprotocols: []string{"mqtt"}, HTTPHeader: http.Header{"Origin": {origin}}, HTTPClient: &http.Client{Transport: &http.Transport{TLSClientConfig: trust}},
		})
		Must(t, err)
		conn = websocket.NetConn(t.Context(), socket, websocket.MessageBinary)
	}
	Must(t, err)
	c := GreetWire(t, conn, connect)
	return c, NextPacket[*packets.Connack](c).ReasonCode
}

func TestOneCertificateIsGoodAtEveryDoorOfEveryHostAndDoorsAreRemembered(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	hosts := OpenBrokerHosts(t, 3)
	var doors [][]string
	for _, h := range hosts {
		doors = append(doors, reopen(h, t))
	}
	AwaitWhole(t, hosts)
	trust := trustingOnly(t, Succeed(t, "mqtt", "certificate", "--dir", hosts[0].Dir))
	named := trust.Clone()
	named.ServerName = "broker.home.arpa"
	large := strings.Repeat("0123456789", 30_000)
	for i, lost := range hosts {
		lost.Kill()
		for s, scheme := range schemes {
			topic, other := fmt.Sprint(scheme, i), (s+1)%len(schemes)
			subscriber, _ := dialDoor(t, scheme, doors[(i+1)%3][s], trust, "", &packets.Connect{})
			publisher, _ := dialDoor(t, schemes[other], doors[(i+2)%3][other], named, "", &packets.Connect{})
			subscriber.Subscribe(topic, 1)
			for _, payload := range []string{"small", large} {
				publisher.Publish(topic, payload, false)
				subscriber.Expect(topic, payload)
			}
		}
		if doors[i] = lost.ServeDoors(t); len(doors[i]) != len(schemes) {
			t.Fatalf("the host remembers %v", doors[i])
		}
		AwaitWhole(t, hosts)
	}
	hosts[0].Stop()
	hosts[0].ServeDoors(t, "--mqtt", "none")
	hosts[0].Stop()
	if left := hosts[0].ServeDoors(t); len(left) > 0 {
		t.Fatalf("the host still serves %v", left)
	}
}

func TestTheOwnerCanReplaceTheBrokersCertificate(t *testing.T) {
	t.Parallel()
	h := OpenBrokerHosts(t, 1)[0]
	addr := reopen(h, t)[1]
	trusts := func(certificate string) bool {
		conn, err := tls.Dial("tcp", addr, trustingOnly(t, certificate))
		if err == nil {
			conn.Close()
		}
		return err == nil
	}
	dialDoor(t, "mqtts", addr, &tls.Config{InsecureSkipVerify: true}, "", &packets.Connect{}) // before anybody has asked for one
	first := Succeed(t, "mqtt", "certificate", "--dir", h.Dir)

	server := httptest.NewTLSServer(nil)
	server.Close()
	key, err := x509.MarshalPKCS8PrivateKey(server.TLS.Certificates[0].PrivateKey)
	Must(t, err)
	own := string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw}))
	certificateFile := Write(t, "chain.pem", "\ufeff"+strings.ReplaceAll(strings.TrimSpace(own), "\n", "\r\n"))
	keyFile := Write(t, "key.pem", string(pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key})))
	Expect(t, 1, "private key", "", "mqtt", "certificate", certificateFile, "--dir", h.Dir)
	if !trusts(first) || trusts(own) {
		t.Fatal("a refused certificate has changed something")
	}
	Succeed(t, "mqtt", "certificate", certificateFile, keyFile, "--dir", h.Dir)
	if trusts(first) || !trusts(own) || !trusts(Succeed(t, "mqtt", "certificate", "--dir", h.Dir)) {
		t.Fatal("the owner's certificate is not in use")
	}
	if renewed := Succeed(t, "mqtt", "certificate", "--renew", "--dir", h.Dir); !trusts(renewed) || trusts(first) {
		t.Fatal("the new authority is not in use")
	}
}

func TestAPageFromTheInternetNeedsAPassword(t *testing.T) {
	t.Parallel()
	h := OpenBrokerHosts(t, 1)[0]
	addr := reopen(h, t)[2]
	Expect(t, 0, "Saved", "key\n", "mqtt", "user", "owner", "--dir", h.Dir)
	for origin, want := range map[string]byte{"http://192.168.1.5:1880": 0, "http://pi.local": 0, "https://example.com": NotAuthorized, "null": NotAuthorized} {
		_, anonymous := dialDoor(t, "ws", addr, nil, origin, &packets.Connect{})
		_, known := dialDoor(t, "ws", addr, nil, origin, &packets.Connect{Username: "owner", Password: []byte("key")})
		if anonymous != want || known != 0 {
			t.Errorf("from %s, the answers were %#x and %#x", origin, anonymous, known)
		}
	}
}

func TestARememberedDoorStaysWithItsBodyAndWaitsForItsPort(t *testing.T) {
	t.Parallel()
	h := OpenBrokerHosts(t, 1)[0]
	h.Stop()
	squatter, err := net.Listen("tcp", "127.0.0.1:0")
	Must(t, err)
	addr := squatter.Addr().String()
	Expect(t, 1, "in use", "", "run", "--dir", h.Dir, "--mqtt", addr)
	Expect(t, 2, "mqtts://", "", "run", "--dir", h.Dir, "--mqtt", "https://"+addr)
	doors := h.Dir + "/identity/mqtt.json"
	Must(t, os.WriteFile(doors, []byte(strings.Replace(Read(t, doors), "127.0.0.1:0", addr, 1)), 0o600))
	Succeed(t, "init", "--dir", h.Dir, "--another")
	h.ServeDoors(t)
	squatter.Close()
	for deadline := time.Now().Add(Patience); time.Now().Before(deadline); time.Sleep(20 * time.Millisecond) {
		if conn, err := net.Dial("tcp", addr); err == nil {
			// Another test's child may keep the squatter's socket open until its exec, so only an answer shows the host.
			_, _ = conn.Write([]byte("\x10\x0d\x00\x04MQTT\x04\x02\x00\x00\x00\x01a"))
			Must(t, conn.SetReadDeadline(deadline))
			n, _ := conn.Read(make([]byte, 1))
			if conn.Close(); n > 0 {
				break
			}
		}
	}
	ConnectWire(t, addr, &packets.Connect{}) // which the other Body would refuse
}

func TestTheBrokerShortensKeepAlivesAndTopics(t *testing.T) {
	t.Parallel()
	h := OpenBrokerHosts(t, 1)[0]
	c := DialWire(t, h.Addr, &packets.Connect{KeepAlive: 600, Properties: &packets.Properties{TopicAliasMaximum: new(uint16(2))}})
	if told := NextPacket[*packets.Connack](c).Properties.ServerKeepAlive; told == nil || *told != 60 {
		t.Fatalf("the keep-alive is %v", told)
	}
	c.Subscribe("room/+", 0)
	publisher, known, bare := ConnectWire(t, h.Addr, &packets.Connect{}), map[uint16]string{}, 0
	for _, room := range "aabacabbc" {
		topic := "room/" + string(room)
		publisher.Publish(topic, "", false)
		p := NextPacket[*packets.Publish](c)
		alias := *p.Properties.TopicAlias
		if p.Topic == "" {
			bare++
		} else {
			known[alias] = p.Topic
		}
		if known[alias] != topic || alias > 2 {
			t.Fatalf("%s came as alias %d of %v", topic, alias, known)
		}
	}
	if bare != 3 {
		t.Fatalf("%d topics were left out", bare)
	}
}

func TestARunningHostThatJoinsAgainServesMQTT(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	hosts := OpenBrokerHosts(t, 3)
	home, h := hosts[0], hosts[2]
	Succeed(t, "remove", h.Name, "--shrink", "--dir", home.Dir)
	Succeed(t, "join", Fetch[struct{ Code string }](t, "invite", "--dir", home.Dir).Code, "--name", h.Name, "--dir", h.Dir)
	AwaitWhole(t, hosts)
	lamp := ConnectWire(t, home.Addr, &packets.Connect{})
	lamp.Subscribe("light", 1)
	ConnectWire(t, h.Addr, &packets.Connect{}).Publish("light", "on", false)
	lamp.Expect("light", "on")
}
