package main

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
)

var schemes = []string{"mqtt", "mqtts", "ws", "wss"}

// serveDoors starts the host, and returns where it serves MQTT.
func (h *brokerHost) serveDoors(t *testing.T, flags ...string) []string {
	t.Helper()
	h.process = start(t, append([]string{"run", "--dir", h.dir, "--json", "--tethered"}, flags...)...)
	return decode[struct{ MQTT []string }](t, h.line())[0].MQTT
}

// reopen restarts the host with a door of each scheme, and returns their addresses.
func (h *brokerHost) reopen(t *testing.T) []string {
	t.Helper()
	h.stop()
	var flags []string
	for _, scheme := range schemes {
		flags = append(flags, "--mqtt", scheme+"://127.0.0.1:0")
	}
	return h.serveDoors(t, flags...)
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
func dialDoor(t *testing.T, scheme, addr string, trust *tls.Config, origin string, connect *packets.Connect) (*wireClient, byte) {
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
		must(t, err)
		conn = websocket.NetConn(t.Context(), socket, websocket.MessageBinary)
	}
	must(t, err)
	c := greetWire(t, conn, connect)
	return c, nextPacket[*packets.Connack](c).ReasonCode
}

func TestOneCertificateIsGoodAtEveryDoorOfEveryHostAndDoorsAreRemembered(t *testing.T) {
	t.Parallel()
	hosts := openBrokerHosts(t, 3)
	var doors [][]string
	for _, h := range hosts {
		doors = append(doors, h.reopen(t))
	}
	awaitWhole(t, hosts)
	trust := trustingOnly(t, succeed(t, "mqtt", "certificate", "--dir", hosts[0].dir))
	named := trust.Clone()
	named.ServerName = "broker.home.arpa"
	large := strings.Repeat("0123456789", 30_000)
	for i, lost := range hosts {
		lost.kill()
		for s, scheme := range schemes {
			topic, other := fmt.Sprint(scheme, i), (s+1)%len(schemes)
			subscriber, _ := dialDoor(t, scheme, doors[(i+1)%3][s], trust, "", &packets.Connect{})
			publisher, _ := dialDoor(t, schemes[other], doors[(i+2)%3][other], named, "", &packets.Connect{})
			subscriber.subscribe(topic, 1)
			for _, payload := range []string{"small", large} {
				publisher.publish(topic, payload, false)
				subscriber.expect(topic, payload)
			}
		}
		if doors[i] = lost.serveDoors(t); len(doors[i]) != len(schemes) {
			t.Fatalf("the host remembers %v", doors[i])
		}
		awaitWhole(t, hosts)
	}
	hosts[0].stop()
	hosts[0].serveDoors(t, "--mqtt", "none")
	hosts[0].stop()
	if left := hosts[0].serveDoors(t); len(left) > 0 {
		t.Fatalf("the host still serves %v", left)
	}
}

func TestTheOwnerCanReplaceTheBrokersCertificate(t *testing.T) {
	t.Parallel()
	h := openBrokerHosts(t, 1)[0]
	addr := h.reopen(t)[1]
	trusts := func(certificate string) bool {
		conn, err := tls.Dial("tcp", addr, trustingOnly(t, certificate))
		if err == nil {
			conn.Close()
		}
		return err == nil
	}
	dialDoor(t, "mqtts", addr, &tls.Config{InsecureSkipVerify: true}, "", &packets.Connect{}) // before anybody has asked for one
	first := succeed(t, "mqtt", "certificate", "--dir", h.dir)

	server := httptest.NewTLSServer(nil)
	server.Close()
	key, err := x509.MarshalPKCS8PrivateKey(server.TLS.Certificates[0].PrivateKey)
	must(t, err)
	own := string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw}))
	certificateFile := write(t, "chain.pem", "\ufeff"+strings.ReplaceAll(strings.TrimSpace(own), "\n", "\r\n"))
	keyFile := write(t, "key.pem", string(pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key})))
	expect(t, 1, "private key", "", "mqtt", "certificate", certificateFile, "--dir", h.dir)
	if !trusts(first) || trusts(own) {
		t.Fatal("a refused certificate has changed something")
	}
	succeed(t, "mqtt", "certificate", certificateFile, keyFile, "--dir", h.dir)
	if trusts(first) || !trusts(own) || !trusts(succeed(t, "mqtt", "certificate", "--dir", h.dir)) {
		t.Fatal("the owner's certificate is not in use")
	}
	if renewed := succeed(t, "mqtt", "certificate", "--renew", "--dir", h.dir); !trusts(renewed) || trusts(first) {
		t.Fatal("the new authority is not in use")
	}
}

func TestAPageFromTheInternetNeedsAPassword(t *testing.T) {
	t.Parallel()
	h := openBrokerHosts(t, 1)[0]
	addr := h.reopen(t)[2]
	expect(t, 0, "Saved", "key\n", "mqtt", "user", "owner", "--dir", h.dir)
	for origin, want := range map[string]byte{"http://192.168.1.5:1880": 0, "http://pi.local": 0, "https://example.com": notAuthorized, "null": notAuthorized} {
		_, anonymous := dialDoor(t, "ws", addr, nil, origin, &packets.Connect{})
		_, known := dialDoor(t, "ws", addr, nil, origin, &packets.Connect{Username: "owner", Password: []byte("key")})
		if anonymous != want || known != 0 {
			t.Errorf("from %s, the answers were %#x and %#x", origin, anonymous, known)
		}
	}
}

func TestARememberedDoorStaysWithItsBodyAndWaitsForItsPort(t *testing.T) {
	t.Parallel()
	h := openBrokerHosts(t, 1)[0]
	h.stop()
	squatter, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	addr := squatter.Addr().String()
	expect(t, 1, "in use", "", "run", "--dir", h.dir, "--mqtt", addr)
	expect(t, 2, "mqtts://", "", "run", "--dir", h.dir, "--mqtt", "https://"+addr)
	doors := h.dir + "/identity/mqtt.json"
	must(t, os.WriteFile(doors, []byte(strings.Replace(read(t, doors), "127.0.0.1:0", addr, 1)), 0o600))
	succeed(t, "init", "--dir", h.dir, "--another")
	h.serveDoors(t)
	squatter.Close()
	for deadline := time.Now().Add(patience); time.Now().Before(deadline); time.Sleep(20 * time.Millisecond) {
		if conn, err := net.Dial("tcp", addr); err == nil {
			// Another test's child may keep the squatter's socket open until its exec, so only an answer shows the host.
			_, _ = conn.Write([]byte("\x10\x0d\x00\x04MQTT\x04\x02\x00\x00\x00\x01a"))
			must(t, conn.SetReadDeadline(deadline))
			n, _ := conn.Read(make([]byte, 1))
			if conn.Close(); n > 0 {
				break
			}
		}
	}
	connectWire(t, addr, &packets.Connect{}) // which the other Body would refuse
}

func TestTheBrokerShortensKeepAlivesAndTopics(t *testing.T) {
	t.Parallel()
	h := openBrokerHosts(t, 1)[0]
	c := dialWire(t, h.addr, &packets.Connect{KeepAlive: 600, Properties: &packets.Properties{TopicAliasMaximum: new(uint16(2))}})
	if told := nextPacket[*packets.Connack](c).Properties.ServerKeepAlive; told == nil || *told != 60 {
		t.Fatalf("the keep-alive is %v", told)
	}
	c.subscribe("room/+", 0)
	publisher, known, bare := connectWire(t, h.addr, &packets.Connect{}), map[uint16]string{}, 0
	for _, room := range "aabacabbc" {
		topic := "room/" + string(room)
		publisher.publish(topic, "", false)
		p := nextPacket[*packets.Publish](c)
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
	t.Parallel()
	hosts := openBrokerHosts(t, 3)
	home, h := hosts[0], hosts[2]
	succeed(t, "remove", h.name, "--shrink", "--dir", home.dir)
	succeed(t, "join", fetch[struct{ Code string }](t, "invite", "--dir", home.dir).Code, "--name", h.name, "--dir", h.dir)
	awaitWhole(t, hosts)
	lamp := connectWire(t, home.addr, &packets.Connect{})
	lamp.subscribe("light", 1)
	connectWire(t, h.addr, &packets.Connect{}).publish("light", "on", false)
	lamp.expect("light", "on")
}
