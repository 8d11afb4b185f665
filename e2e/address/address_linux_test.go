package address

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
	"github.com/hearthnet/bodyline/api"
	. "github.com/hearthnet/bodyline/e2e/harness"
	"github.com/hearthnet/bodyline/internal/core/broker"
	"github.com/hearthnet/bodyline/internal/host/mdns"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

func TestTheLightWorksAfterAnyLossOfTheAddressesHost(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	h := NewThreeHosts(t, ServingMQTT)
	hall := h.NewHall()
	for _, fault := range addressFaults {
		owner, _ := h.AwaitOwner()
		hall.Walk(5)
		mended := make(chan func())
		go func() { // The fault comes in the midst of the next messages.
			_, mend := h.Lose(owner, fault)
			mended <- mend
		}()
		hall.Walk(20)
		mend := <-mended
		Eventually(t, "the address leave a host after a "+fault, func() bool { return !owner.Has(OneAddress) })
		hall.Walk(5)
		mend()
		// One that was left would swallow the reset of a later connection from the same port, if the address came back.
		Eventually(t, "no socket left at the address after a "+fault, func() bool { return owner.Has(OneAddress) || !strings.Contains(owner.Ask("ss", "-tn"), OneAddress) })
	}
	h.AwaitOwner()
	hall.Walk(1)

	h.Hosts[0].Do("set", "address", "none")
	Eventually(t, "the address given up", func() bool { return !slices.ContainsFunc(h.Hosts, func(m Machine) bool { return m.Has(OneAddress) }) })
	if status := h.Hosts[0].AwaitUp(); status.Address != nil {
		t.Errorf("the status still has %+v", status.Address)
	}
}

// The lamp has a clean session and a will, and is slow to come back. The former owner is back first.
func TestAFormerOwnerKeepsNoConnectionAtTheAddress(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	h := NewThreeHosts(t, ServingMQTT)
	h.Hosts[0].Do("set", "address", OneNetwork)
	former, _ := h.AwaitOwner()
	other := h.Hosts[(slices.Index(HostNames, former.Name)+1)%len(h.Hosts)]
	plug := h.Plug("lamp", "192.0.2.102")
	connect := func(address string, hello *packets.Connect, topic string) (c *WireClient) {
		conn, err := plug.Dial(address + ":1883")
		Must(t, err)
		t.Cleanup(func() { conn.Close() })
		c, hello.ProtocolName, hello.ProtocolVersion, hello.CleanStart = &WireClient{T: t, Conn: conn}, "MQTT", 5, true
		c.Send(hello)
		NextPacket[*packets.Connack](c)
		c.Subscribe(topic, 0)
		return c
	}
	hello := &packets.Connect{ClientID: "lamp", WillFlag: true, WillTopic: "status", WillMessage: []byte("offline")}
	lamp, phone := connect(OneAddress, hello, "lamp"), connect(OwnAddress(other.Name), &packets.Connect{ClientID: "phone"}, "status")
	sensor := connect(OwnAddress(other.Name), &packets.Connect{ClientID: "sensor"}, "nothing")

	lostAt, mend := h.Lose(former, "pause")
	lamp.ExpectClosed()
	sensor.Publish("lamp", "while it was away", false)
	mend()
	other.Await("the former owner back", func(s bodyline.Status) bool { return s.Settled && len(s.Address.Members) == len(h.Hosts) })
	sensor.Publish("lamp", "once it was back", false)

	lamp = connect(OneAddress, hello, "lamp")
	if time.Since(lostAt) < broker.ListenerGrace { // Otherwise its will is due.
		phone.ExpectNoMore()
	}
	lamp.Expect("lamp", "while it was away")
	lamp.Expect("lamp", "once it was back")
}

func addressTrouble(saying string) func(bodyline.Status) bool {
	return func(s bodyline.Status) bool {
		return slices.ContainsFunc(s.Troubles, func(t bodyline.Trouble) bool {
			return t.Kind == api.BadAddress && strings.Contains(t.Summary, saying)
		})
	}
}

func TestAStrangersAddressIsLeftAlone(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	h := NewThreeHosts(t, ServingMQTT)
	server, printer := h.Hosts[0], h.Plug("printer", OneAddress)
	printer.Ip(t, "link set eth0 address 02:00:00:00:00:77")
	for text, saying := range map[string]string{
		"192.0.2.50": "192.0.2.50/24", "2001:db8::50/64": "IPv6", "192.0.2.255/24": "last address", "127.0.0.5/8": "no address on a local network",
		"192.0.2.2/24": "pi's own address", "kitchen": "or local or none",
	} {
		if r := Attempt(t, "", "set", "address", text, "--dir", server.Dir); r.Status == 0 || !strings.Contains(r.Stderr, saying) {
			t.Errorf("%s: exit %d, %s", text, r.Status, r.Stderr)
		}
	}
	server.Do("set", "address", OneNetwork)
	leftAlone := func() {
		t.Helper()
		server.Await("the printer named", addressTrouble("another device (02:00:00:00:00:77) uses 192.0.2.50"))
		Eventually(t, "no host with the address", func() bool { return !slices.ContainsFunc(h.Hosts, func(m Machine) bool { return m.Has(OneAddress) }) })
	}
	leftAlone()
	for _, m := range h.Hosts {
		m.Host.Stop()
		if log := m.Host.Stderr.String(); strings.Contains(log, "taking the Body's address") {
			t.Fatalf("%s took it:\n%s", m.Name, log)
		}
		m.Run(ServingMQTT(m)...).AwaitUp(HostNames...)
	}

	printer.Move("192.0.2.77")
	h.AwaitOwner()
	server.Await("no trouble", func(s bodyline.Status) bool { return !addressTrouble("")(s) })

	// The printer comes back without asking, and shows itself when it looks for another machine.
	printer.Move(OneAddress)
	conn, err := printer.Dial("192.0.2.1:7447")
	if err == nil {
		conn.Close()
	}
	leftAlone()
}

// The hosts also have a kernel that answers ARP only for each interface's own addresses.
func TestTheAddressServesHostsThatListenAtTheirOwn(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	h := NewThreeHosts(t, func(m Machine) []string {
		own := OwnAddress(m.Name)
		Must(t, m.Inside(func() error { return os.WriteFile("/proc/sys/net/ipv4/conf/all/arp_ignore", []byte("1"), 0) }))
		if m.Name != "server" {
			m.Listen = own + ":7447"
		}
		return []string{"--mqtt", own + ":1883", "--webhooks", own + ":8080"}
	})
	hall, phone := h.NewHall(), h.Plug("phone", "192.0.2.103")
	browser := http.Client{Timeout: Patience, Transport: &http.Transport{
		DisableKeepAlives: true, TLSClientConfig: &tls.Config{InsecureSkipVerify: true},
		DialContext: func(_ context.Context, _, addr string) (net.Conn, error) { return phone.Dial(addr) },
	}}
	for range 2 {
		owner, _ := h.AwaitOwner()
		for url, want := range map[string]int{"https://" + OneAddress + ":7447/": http.StatusOK, "http://" + OneAddress + ":8080/v1/hook/bell": http.StatusUnauthorized} {
			response, err := browser.Get(url)
			Must(t, err)
			if response.Body.Close(); response.StatusCode != want {
				t.Errorf("%s on %s: %s", url, owner.Name, response.Status)
			}
		}
		time.Sleep(2500 * time.Millisecond) // A host looks at its own addresses every two seconds.
		invite, err := api.ParseInvite(owner.Invite())
		Must(t, err)
		if said := fmt.Sprint(invite, owner.AwaitUp().Members); strings.Contains(said, OneAddress) {
			t.Errorf("the address counts as a host's own: %s", said)
		}
		_, mend := h.Lose(owner, "stop")
		hall.Walk(1)
		mend()
	}

	nas := h.Hosts[2]
	nas.Host.Stop()
	nas.Run("--mqtt", ":1884", "--webhooks", ":8080")
	nas.Await("the ports named", addressTrouble("would change the port for MQTT: server has 1883; pi has 1883; nas has 1884"))
}

// runWith has a machine's host run with only these capabilities, which its commands would inherit.
func runWith(m Machine, capabilities string) {
	Launchers.Store(m.Dir, slices.Concat([]string(m.Namespace), []string{
		"setpriv", "--securebits", "+noroot", "--inh-caps", capabilities, "--ambient-caps", capabilities, os.Args[0],
	}))
}

func TestANameServesUntilAHostHasThePrivileges(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	h := NewThreeHosts(t, func(m Machine) []string {
		runWith(m, "-all")
		return ServingMQTT(m)
	})
	server, phone := h.Hosts[0], h.Plug("phone", "192.0.2.103")
	server.Do("set", "address", OneNetwork)
	awaitName := func(asked Machine, want func(a *bodyline.Address) string) (answers Machine) {
		t.Helper()
		status := asked.Await("the name answered", func(s bodyline.Status) (right bool) {
			Must(t, phone.Inside(func() error {
				if s.Address != nil && s.Address.Answers != "" {
					found, _ := mdns.Lookup(t.Context(), s.Address.Name)
					right = found.String() == want(s.Address)
				}
				return nil
			}))
			return right
		})
		return h.Hosts[slices.Index(HostNames, status.Address.Answers)]
	}
	itsOwn := func(a *bodyline.Address) string { return OwnAddress(a.Answers) }
	first := awaitName(server, itsOwn)
	server.Await("the lack named", addressTrouble("no host in reach can serve at 192.0.2.50"))
	Expect(t, 0, "pi cannot have it: it lacks the privileges, which `bodyline service install --address` gives", "", "status", "--dir", server.Dir)

	other := h.Hosts[(slices.Index(HostNames, first.Name)+1)%len(h.Hosts)]
	other.Await("three holders", func(s bodyline.Status) bool { return s.Survives == 1 })
	first.Kill()
	awaitName(other, itsOwn)

	runWith(first, "-all,+net_admin,+net_raw")
	first.Run(ServingMQTT(first)...)
	awaitName(other, func(*bodyline.Address) string { return OneAddress })
	Expect(t, 0, ".local, on "+first.Name, "", "status", "--dir", first.Dir)

	// A program's command gets neither capability.
	said := first.Dir + ".capabilities"
	first.Do("offer", "--add", "exec")
	first.Deploy(fmt.Sprintf("input \"go\" { type = int }\nexec \"look\" {\n  from = go\n  command = [\"sh\", \"-c\", \"grep Cap /proc/self/status >%s.part; mv %[1]s.part %[1]s\"]\n}\n", said))
	first.Send("go", "1")
	Eventually(t, "the command run", func() bool { _, err := os.Stat(said); return err == nil })
	for _, set := range []string{"CapInh", "CapPrm", "CapAmb"} {
		if !strings.Contains(Read(t, said), set+":\t0000000000000000") {
			t.Errorf("the command had:\n%s", Read(t, said))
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
				h := NewThreeHosts(t, func(m Machine) []string {
					if m.Name == "server" && !founderServes {
						return nil
					}
					return ServingMQTT(m)
				})
				hall, leaders := h.NewHall(), 0
				var times []time.Duration
				crowd, plugs := make([]*Gadget, *addressCrowd), h.Plug("plugs", "192.0.2.103")
				for i := range crowd {
					crowd[i] = h.NewGadget(fmt.Sprint("plug", i), plugs, nil)
				}
				for range *addressLosses / 2 {
					h.AwaitOwner()
					time.Sleep(4*time.Second + rand.N(time.Second)) // A new link is on probation for three seconds.
					owner, leads := h.AwaitOwner()
					hall.Walk(1)
					time.Sleep(1500*time.Millisecond + rand.N(time.Second))
					for _, g := range crowd {
						g.Connects.Store(0)
					}
					at, mend := h.Lose(owner, fault)
					if fault == "stop" { // It serves on for a moment.
						Eventually(t, "the address given up", func() bool { return !owner.Has(OneAddress) })
					}
					hall.Walk(1)
					for slices.ContainsFunc(crowd, func(g *Gadget) bool { return g.Connects.Load() == 0 }) && time.Since(at) < Patience {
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
					fault, leaders, times, hall.Lamp.Connects.Load(), hall.Lamp.Failures.Load()+hall.Sensor.Failures.Load())
			})
		}
	}
}

func TestTheServiceForTheAddressHasJustItsPrivileges(t *testing.T) {
	t.Parallel()
	d := NewDevice(t, "server")
	d.Do("init", "--listen", d.Listen)
	owner := os.Getuid()
	if owner == 0 { // as under sudo
		owner = 65534
		Must(t, os.Chown(d.Dir, owner, owner))
	}
	unit := Succeed(t, "service", "print", "--address", "--dir", d.Dir, "--", "--mqtt", ":1883")
	for _, line := range []string{fmt.Sprint("User=", owner), "AmbientCapabilities=CAP_NET_ADMIN CAP_NET_RAW", "WantedBy=multi-user.target", "After=network.target"} {
		if !strings.Contains(unit, "\n"+line+"\n") {
			t.Errorf("no %s in:\n%s", line, unit)
		}
	}
	if _, err := exec.LookPath("systemd-analyze"); err != nil {
		t.Skip("systemd-analyze is not installed")
	}
	if output, err := exec.Command("systemd-analyze", "verify", Write(t, "bodyline.service", unit)).CombinedOutput(); err != nil || strings.Contains(string(output), "bodyline.service") {
		t.Errorf("%v\n%s", err, output)
	}
}

func TestALaterBodyHasAnAddressOnlyWithTheOperatorsLeave(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	NeedTUN(t)
	m := NewLAN(t).Plug("server", "192.0.2.1")
	m.Do("init", "--name", m.Name)
	guest := Fetch[struct{ Body string }](t, "init", "--another", "--name", m.Name, "--dir", m.Dir).Body
	m.Run("--mqtt", guest+"=:1883")
	m.Do("set", "address", OneNetwork, "--body", guest)
	Eventually(t, "the refusal", func() bool {
		return strings.Contains(m.Do("status", "--body", guest), "its operator can run `bodyline offer --add address`")
	})
	m.Do("offer", "--add", "address", "--body", guest)
	Eventually(t, "the address taken", func() bool { return m.Has(OneAddress) })
}

func TestAnotherHostAnswersForAnOwnerWithoutMulticast(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	h := NewThreeHosts(t, func(m Machine) []string {
		if m.Name == HostNames[0] {
			return append(ServingMQTT(m), "--mdns=false")
		}
		runWith(m, "-all")
		return ServingMQTT(m)
	})
	server, phone := h.Hosts[0], h.Plug("phone", "192.0.2.103")
	server.Do("set", "address", OneNetwork)
	server.Await("the name answered", func(s bodyline.Status) (right bool) {
		Must(t, phone.Inside(func() error {
			if a := s.Address; a != nil && a.Owner == server.Name && a.Answers == HostNames[1] {
				found, _ := mdns.Lookup(t.Context(), a.Name)
				right = found.String() == OneAddress
			}
			return nil
		}))
		return right
	})
}
