package main

import (
	"context"
	"crypto/tls"
	"flag"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/eclipse/paho.golang/packets"

	"github.com/hearthnet/bodyline"
	"github.com/hearthnet/bodyline/internal/client/protocol"
	"github.com/hearthnet/bodyline/internal/core/broker"
	"github.com/hearthnet/bodyline/internal/host/mdns"
)

func TestTheLightWorksAfterAnyLossOfTheAddressesHost(t *testing.T) {
	t.Parallel()
	h := newThreeHosts(t, servingMQTT)
	hall := h.newHall()
	for _, fault := range addressFaults {
		owner, _ := h.awaitOwner()
		hall.walk(5)
		mended := make(chan func())
		go func() { // The fault comes in the midst of the next messages.
			_, mend := h.lose(owner, fault)
			mended <- mend
		}()
		hall.walk(20)
		mend := <-mended
		eventually(t, "the address leave a host after a "+fault, func() bool { return !owner.has(oneAddress) })
		hall.walk(5)
		mend()
		// One that was left would swallow the reset of a later connection from the same port, if the address came back.
		eventually(t, "no socket left at the address after a "+fault, func() bool { return owner.has(oneAddress) || !strings.Contains(owner.ask("ss", "-tn"), oneAddress) })
	}
	h.awaitOwner()
	hall.walk(1)

	h.hosts[0].do("set", "address", "none")
	eventually(t, "the address given up", func() bool { return !slices.ContainsFunc(h.hosts, func(m machine) bool { return m.has(oneAddress) }) })
	if status := h.hosts[0].awaitUp(); status.Address != nil {
		t.Errorf("the status still has %+v", status.Address)
	}
}

// The lamp has a clean session and a will, and is slow to come back. The former owner is back first.
func TestAFormerOwnerKeepsNoConnectionAtTheAddress(t *testing.T) {
	t.Parallel()
	h := newThreeHosts(t, servingMQTT)
	h.hosts[0].do("set", "address", oneNetwork)
	former, _ := h.awaitOwner()
	other := h.hosts[(slices.Index(hostNames, former.name)+1)%len(h.hosts)]
	plug := h.plug("lamp", "192.0.2.102")
	connect := func(address string, hello *packets.Connect, topic string) (c *wireClient) {
		conn, err := plug.dial(address + ":1883")
		must(t, err)
		t.Cleanup(func() { conn.Close() })
		c, hello.ProtocolName, hello.ProtocolVersion, hello.CleanStart = &wireClient{t, conn}, "MQTT", 5, true
		c.send(hello)
		nextPacket[*packets.Connack](c)
		c.subscribe(topic, 0)
		return c
	}
	hello := &packets.Connect{ClientID: "lamp", WillFlag: true, WillTopic: "status", WillMessage: []byte("offline")}
	lamp, phone := connect(oneAddress, hello, "lamp"), connect(ownAddress(other.name), &packets.Connect{ClientID: "phone"}, "status")
	sensor := connect(ownAddress(other.name), &packets.Connect{ClientID: "sensor"}, "nothing")

	lostAt, mend := h.lose(former, "pause")
	lamp.expectClosed()
	sensor.publish("lamp", "while it was away", false)
	mend()
	other.await("the former owner back", func(s bodyline.Status) bool { return s.Settled && len(s.Address.Members) == len(h.hosts) })
	sensor.publish("lamp", "once it was back", false)

	lamp = connect(oneAddress, hello, "lamp")
	if time.Since(lostAt) < broker.ListenerGrace { // Otherwise its will is due.
		phone.expectNoMore()
	}
	lamp.expect("lamp", "while it was away")
	lamp.expect("lamp", "once it was back")
}

func addressTrouble(saying string) func(bodyline.Status) bool {
	return func(s bodyline.Status) bool {
		return slices.ContainsFunc(s.Troubles, func(t bodyline.Trouble) bool {
			return t.Kind == protocol.BadAddress && strings.Contains(t.Summary, saying)
		})
	}
}

func TestAStrangersAddressIsLeftAlone(t *testing.T) {
	t.Parallel()
	h := newThreeHosts(t, servingMQTT)
	server, printer := h.hosts[0], h.plug("printer", oneAddress)
	printer.ip(t, "link set eth0 address 02:00:00:00:00:77")
	for text, saying := range map[string]string{
		"192.0.2.50": "192.0.2.50/24", "2001:db8::50/64": "IPv6", "192.0.2.255/24": "last address", "127.0.0.5/8": "no address on a local network",
		"192.0.2.2/24": "pi's own address", "kitchen": "or local or none",
	} {
		if r := attempt(t, "", "set", "address", text, "--dir", server.dir); r.status == 0 || !strings.Contains(r.stderr, saying) {
			t.Errorf("%s: exit %d, %s", text, r.status, r.stderr)
		}
	}
	server.do("set", "address", oneNetwork)
	leftAlone := func() {
		t.Helper()
		server.await("the printer named", addressTrouble("another device (02:00:00:00:00:77) uses 192.0.2.50"))
		eventually(t, "no host with the address", func() bool { return !slices.ContainsFunc(h.hosts, func(m machine) bool { return m.has(oneAddress) }) })
	}
	leftAlone()
	for _, m := range h.hosts {
		m.host.stop()
		if log := m.host.stderr.String(); strings.Contains(log, "taking the Body's address") {
			t.Fatalf("%s took it:\n%s", m.name, log)
		}
		m.run(servingMQTT(m)...).awaitUp(hostNames...)
	}

	printer.move("192.0.2.77")
	h.awaitOwner()
	server.await("no trouble", func(s bodyline.Status) bool { return !addressTrouble("")(s) })

	// The printer comes back without asking, and shows itself when it looks for another machine.
	printer.move(oneAddress)
	conn, err := printer.dial("192.0.2.1:7447")
	if err == nil {
		conn.Close()
	}
	leftAlone()
}

// The hosts also have a kernel that answers ARP only for each interface's own addresses.
func TestTheAddressServesHostsThatListenAtTheirOwn(t *testing.T) {
	t.Parallel()
	h := newThreeHosts(t, func(m machine) []string {
		own := ownAddress(m.name)
		must(t, m.inside(func() error { return os.WriteFile("/proc/sys/net/ipv4/conf/all/arp_ignore", []byte("1"), 0) }))
		if m.name != "server" {
			m.listen = own + ":7447"
		}
		return []string{"--mqtt", own + ":1883", "--webhooks", own + ":8080"}
	})
	hall, phone := h.newHall(), h.plug("phone", "192.0.2.103")
	browser := http.Client{Timeout: patience, Transport: &http.Transport{
		DisableKeepAlives: true, TLSClientConfig: &tls.Config{InsecureSkipVerify: true},
		DialContext: func(_ context.Context, _, addr string) (net.Conn, error) { return phone.dial(addr) },
	}}
	for range 2 {
		owner, _ := h.awaitOwner()
		for url, want := range map[string]int{"https://" + oneAddress + ":7447/": http.StatusOK, "http://" + oneAddress + ":8080/v1/hook/bell": http.StatusUnauthorized} {
			response, err := browser.Get(url)
			must(t, err)
			if response.Body.Close(); response.StatusCode != want {
				t.Errorf("%s on %s: %s", url, owner.name, response.Status)
			}
		}
		time.Sleep(2500 * time.Millisecond) // A host looks at its own addresses every two seconds.
		invite, err := protocol.ParseInvite(owner.invite())
		must(t, err)
		if said := fmt.Sprint(invite, owner.awaitUp().Members); strings.Contains(said, oneAddress) {
			t.Errorf("the address counts as a host's own: %s", said)
		}
		_, mend := h.lose(owner, "stop")
		hall.walk(1)
		mend()
	}

	nas := h.hosts[2]
	nas.host.stop()
	nas.run("--mqtt", ":1884", "--webhooks", ":8080")
	nas.await("the ports named", addressTrouble("would change the port for MQTT: server has 1883; pi has 1883; nas has 1884"))
}

// runWith has a machine's host run with only these capabilities, which its commands would inherit.
func (m machine) runWith(capabilities string) {
	launchers.Store(m.dir, slices.Concat([]string(m.namespace), []string{
		"setpriv", "--securebits", "+noroot", "--inh-caps", capabilities, "--ambient-caps", capabilities, os.Args[0],
	}))
}

func TestANameServesUntilAHostHasThePrivileges(t *testing.T) {
	t.Parallel()
	h := newThreeHosts(t, func(m machine) []string {
		m.runWith("-all")
		return servingMQTT(m)
	})
	server, phone := h.hosts[0], h.plug("phone", "192.0.2.103")
	server.do("set", "address", oneNetwork)
	awaitName := func(asked machine, want func(a *bodyline.Address) string) (answers machine) {
		t.Helper()
		status := asked.await("the name answered", func(s bodyline.Status) (right bool) {
			must(t, phone.inside(func() error {
				if s.Address != nil && s.Address.Answers != "" {
					found, _ := mdns.Lookup(t.Context(), s.Address.Name)
					right = found.String() == want(s.Address)
				}
				return nil
			}))
			return right
		})
		return h.hosts[slices.Index(hostNames, status.Address.Answers)]
	}
	itsOwn := func(a *bodyline.Address) string { return ownAddress(a.Answers) }
	first := awaitName(server, itsOwn)
	server.await("the lack named", addressTrouble("no host in reach can serve at 192.0.2.50"))
	expect(t, 0, "pi cannot have it: it lacks the privileges, which `bodyline service install --address` gives", "", "status", "--dir", server.dir)

	other := h.hosts[(slices.Index(hostNames, first.name)+1)%len(h.hosts)]
	other.await("three holders", func(s bodyline.Status) bool { return s.Survives == 1 })
	first.kill()
	awaitName(other, itsOwn)

	first.runWith("-all,+net_admin,+net_raw")
	first.run(servingMQTT(first)...)
	awaitName(other, func(*bodyline.Address) string { return oneAddress })
	expect(t, 0, ".local, on "+first.name, "", "status", "--dir", first.dir)

	// A program's command gets neither capability.
	said := first.dir + ".capabilities"
	first.do("offer", "--add", "exec")
	first.deploy(fmt.Sprintf("input \"go\" { type = int }\nexec \"look\" {\n  from = go\n  command = [\"sh\", \"-c\", \"grep Cap /proc/self/status >%s.part; mv %[1]s.part %[1]s\"]\n}\n", said))
	first.send("go", "1")
	eventually(t, "the command run", func() bool { _, err := os.Stat(said); return err == nil })
	for _, set := range []string{"CapInh", "CapPrm", "CapAmb"} {
		if !strings.Contains(read(t, said), set+":\t0000000000000000") {
			t.Errorf("the command had:\n%s", read(t, said))
		}
	}
}

var (
	addressLosses = flag.Int("address-losses", 0, "time so many losses of each kind of the host that has the address")
	addressCrowd  = flag.Int("address-crowd", 0, "also wait for so many more devices that only listen")
)

// The hosts are idle when the fault comes, which makes a silent loss slowest to notice.
func TestTimeOfAMoveOfTheAddress(t *testing.T) {
	if *addressLosses == 0 {
		t.Skip("this is a benchmark; give -address-losses 20")
	}
	for _, fault := range addressFaults {
		for _, founderServes := range []bool{true, false} { // A leader takes the address itself if it can.
			t.Run(fmt.Sprint(fault, "/", founderServes), func(t *testing.T) {
				t.Parallel()
				h := newThreeHosts(t, func(m machine) []string {
					if m.name == "server" && !founderServes {
						return nil
					}
					return servingMQTT(m)
				})
				hall, leaders := h.newHall(), 0
				var times []time.Duration
				crowd, plugs := make([]*gadget, *addressCrowd), h.plug("plugs", "192.0.2.103")
				for i := range crowd {
					crowd[i] = h.newGadget(fmt.Sprint("plug", i), plugs, nil)
				}
				for range *addressLosses / 2 {
					h.awaitOwner()
					time.Sleep(4*time.Second + rand.N(time.Second)) // A new link is on probation for three seconds.
					owner, leads := h.awaitOwner()
					hall.walk(1)
					time.Sleep(1500*time.Millisecond + rand.N(time.Second))
					for _, g := range crowd {
						g.connects.Store(0)
					}
					at, mend := h.lose(owner, fault)
					if fault == "stop" { // It serves on for a moment.
						eventually(t, "the address given up", func() bool { return !owner.has(oneAddress) })
					}
					hall.walk(1)
					for slices.ContainsFunc(crowd, func(g *gadget) bool { return g.connects.Load() == 0 }) && time.Since(at) < patience {
						time.Sleep(time.Millisecond)
					}
					if times = append(times, time.Since(at).Round(time.Millisecond)); leads {
						leaders++
					}
					time.Sleep(time.Second) // From a shorter loss, the others would learn to be patient with this host.
					mend()
				}
				slices.Sort(times)
				t.Logf("%s: %d of the leader; %v; the lamp connected %d times, and %d attempts of the devices failed",
					fault, leaders, times, hall.lamp.connects.Load(), hall.lamp.failures.Load()+hall.sensor.failures.Load())
			})
		}
	}
}

func TestTheServiceForTheAddressHasJustItsPrivileges(t *testing.T) {
	t.Parallel()
	d := newDevice(t, "server")
	d.do("init", "--listen", d.listen)
	owner := os.Getuid()
	if owner == 0 { // as under sudo
		owner = 65534
		must(t, os.Chown(d.dir, owner, owner))
	}
	unit := succeed(t, "service", "print", "--address", "--dir", d.dir, "--", "--mqtt", ":1883")
	for _, line := range []string{fmt.Sprint("User=", owner), "AmbientCapabilities=CAP_NET_ADMIN CAP_NET_RAW", "WantedBy=multi-user.target"} {
		if !strings.Contains(unit, "\n"+line+"\n") {
			t.Errorf("no %s in:\n%s", line, unit)
		}
	}
	if _, err := exec.LookPath("systemd-analyze"); err != nil {
		t.Skip("systemd-analyze is not installed")
	}
	if output, err := exec.Command("systemd-analyze", "verify", write(t, "bodyline.service", unit)).CombinedOutput(); err != nil || strings.Contains(string(output), "bodyline.service") {
		t.Errorf("%v\n%s", err, output)
	}
}

func TestALaterBodyHasAnAddressOnlyWithTheOperatorsLeave(t *testing.T) {
	t.Parallel()
	needTUN(t)
	m := newLAN(t).plug("server", "192.0.2.1")
	m.do("init", "--name", m.name)
	guest := fetch[struct{ Body string }](t, "init", "--another", "--name", m.name, "--dir", m.dir).Body
	m.run("--mqtt", guest+"=:1883")
	m.do("set", "address", oneNetwork, "--body", guest)
	eventually(t, "the refusal", func() bool {
		return strings.Contains(m.do("status", "--body", guest), "its operator can run `bodyline offer --add address`")
	})
	m.do("offer", "--add", "address", "--body", guest)
	eventually(t, "the address taken", func() bool { return m.has(oneAddress) })
}

func TestAnotherHostAnswersForAnOwnerWithoutMulticast(t *testing.T) {
	t.Parallel()
	h := newThreeHosts(t, func(m machine) []string {
		if m.name == hostNames[0] {
			return append(servingMQTT(m), "--mdns=false")
		}
		m.runWith("-all")
		return servingMQTT(m)
	})
	server, phone := h.hosts[0], h.plug("phone", "192.0.2.103")
	server.do("set", "address", oneNetwork)
	server.await("the name answered", func(s bodyline.Status) (right bool) {
		must(t, phone.inside(func() error {
			if a := s.Address; a != nil && a.Owner == server.name && a.Answers == hostNames[1] {
				found, _ := mdns.Lookup(t.Context(), a.Name)
				right = found.String() == oneAddress
			}
			return nil
		}))
		return right
	})
}
