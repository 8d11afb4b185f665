package main

import (
	"fmt"
	"os/exec"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/hearthnet/bodyline"
)

// Only these tests let a host listen beyond loopback, and so use multicast. Every device and the
// switch between them has a network namespace of its own, with no link to the real machine's.

// namespace is the command line that enters one.
type namespace []string

// newNamespace lasts as long as a process that waits for the test to end.
func newNamespace(t *testing.T) (_ namespace, pid string) {
	t.Helper()
	for _, tool := range []string{"ip", "nsenter"} {
		if _, err := exec.LookPath(tool); err != nil {
			t.Skipf("network namespaces need %s, from iproute2 and util-linux", tool)
		}
	}
	keeper := exec.Command("cat")
	keeper.SysProcAttr = &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWNET}
	stdin, err := keeper.StdinPipe()
	must(t, err)
	if err := keeper.Start(); err != nil {
		t.Skipf("no right to make a network namespace; run as root, or under `unshare -r`: %v", err)
	}
	t.Cleanup(func() {
		stdin.Close()
		must(t, keeper.Wait())
	})
	pid = fmt.Sprint(keeper.Process.Pid)
	return namespace{"nsenter", "--net", "--target", pid}, pid
}

func (n namespace) ip(t *testing.T, commands ...string) {
	t.Helper()
	cmd := exec.Command(n[0], slices.Concat(n[1:], []string{"ip", "-batch", "-"})...)
	cmd.Stdin = strings.NewReader(strings.Join(commands, "\n") + "\n")
	if output, err := cmd.CombinedOutput(); err != nil {
		t.Fatalf("ip %q: %v\n%s", commands, err, output)
	}
}

// lan is a switch.
type lan struct {
	t *testing.T
	namespace
}

func newLAN(t *testing.T) lan {
	n, _ := newNamespace(t)
	n.ip(t, "link add switch type bridge", "link set switch up")
	return lan{t, n}
}

// machine is a device on a lan.
type machine struct {
	*device
	namespace
}

func (l lan) plug(name, address string) machine {
	n, pid := newNamespace(l.t)
	l.ip(l.t, "link add name "+name+" type veth peer name eth0 netns "+pid, "link set dev "+name+" master switch up")
	n.ip(l.t, "link set lo up", "link set eth0 up")
	m := machine{newDevice(l.t, name, n...), n}
	m.listen = ":7447"
	m.move(address)
	return m
}

func (m machine) move(address string) {
	m.ip(m.t, "address flush dev eth0", "address add "+address+"/24 dev eth0")
}

// usesMulticast reports whether anything on the machine has the mDNS port open.
func (m machine) usesMulticast() bool {
	return strings.Contains(read(m.t, fmt.Sprintf("/proc/%d/net/udp", m.host.cmd.Process.Pid)), ":14E9 ")
}

// awaitAt waits until the Body has settled with these members up, and recorded at these addresses.
func (m machine) awaitAt(addresses map[string]string) {
	m.t.Helper()
	m.await(fmt.Sprint(addresses), func(s bodyline.Status) bool {
		return s.Settled && s.Host == m.name && !slices.ContainsFunc(s.Members, func(member bodyline.MemberStatus) bool {
			address, wanted := addresses[member.Name]
			return wanted && (!member.Up || !slices.Equal(member.Addrs, []string{address + ":7447"}))
		})
	})
}

func TestMembersMeetAgainAfterEveryAddressChanges(t *testing.T) {
	t.Parallel()
	home := newLAN(t)
	server, laptop, pi := home.plug("server", "192.0.2.1"), home.plug("laptop", "192.0.2.2"), home.plug("pi", "192.0.2.3")
	server.found("storage")
	laptop.join(server.device, "storage,display")
	pi.join(server.device, "storage,sensor")
	hidden := home.plug("hidden", "192.0.2.4")
	hidden.join(server.device, "", "--advertise", "none")
	server.do("deploy", sums)
	pi.awaitUp("server", "laptop", "hidden")
	sendNumbers(t, pi.dir, 1, 3)

	// A new router hands out another network.
	server.move("198.51.100.1")
	laptop.move("198.51.100.2")
	pi.move("198.51.100.3")
	hidden.move("198.51.100.4")
	hidden.awaitAt(map[string]string{"server": "198.51.100.1", "laptop": "198.51.100.2", "pi": "198.51.100.3"})
	sendNumbers(t, pi.dir, 4, 6)

	// After a power cut, the laptop has the address that the server had.
	hidden.kill()
	for m, address := range map[*machine]string{&server: "198.51.100.11", &laptop: "198.51.100.1", &pi: "198.51.100.13"} {
		m.kill()
		m.move(address)
	}
	for _, m := range []machine{server, laptop, pi} {
		m.run()
	}
	laptop.awaitAt(map[string]string{"server": "198.51.100.11", "laptop": "198.51.100.1", "pi": "198.51.100.13"})
	sendNumbers(t, laptop.dir, 7, 9)
	receiveSums(t, server.dir, 1, 9)
}

// The member that stays keeps no log, so the Body's records cannot be what brings the others together.
func TestMembersMeetAgainAfterASpellWithoutAddresses(t *testing.T) {
	t.Parallel()
	home := newLAN(t)
	server, pi := home.plug("server", "192.0.2.1"), home.plug("pi", "192.0.2.2")
	server.found("storage")
	pi.join(server.device, "sensor").awaitUp("server")
	server.move("169.254.7.1")
	pi.move("169.254.7.2")
	server.await("the loss of both addresses", func(s bodyline.Status) bool {
		return !slices.ContainsFunc(s.Members, func(m bodyline.MemberStatus) bool { return !slices.Contains(m.Addrs, "127.0.0.1:7447") })
	})
	for i, m := range []machine{server, pi} {
		m.kill()
		m.move(fmt.Sprint("192.0.2.", i+1))
	}
	server.run("--mdns=false")
	pi.run("--mdns=false")
	pi.awaitAt(map[string]string{"server": "192.0.2.1", "pi": "192.0.2.2"})
}

func TestMembersMeetAgainThroughOneThatStayed(t *testing.T) {
	t.Parallel()
	home := newLAN(t)
	server, laptop, pi := home.plug("server", "192.0.2.1"), home.plug("laptop", "192.0.2.2"), home.plug("pi", "192.0.2.3")
	phone, tv := home.plug("phone", "192.0.2.4"), home.plug("tv", "192.0.2.5")
	phone.listen = "none"
	server.found("storage", "--mdns=false")
	laptop.join(server.device, "storage", "--mdns=false")
	pi.join(server.device, "storage,sensor", "--mdns=false")
	tv.join(server.device, "", "--mdns=false")
	phone.join(server.device, "display")
	server.do("deploy", sums)
	for _, m := range []machine{server, laptop, pi, phone} {
		m.awaitUp("server", "laptop", "pi", "phone", "tv")
	}

	server.move("192.0.2.11")
	laptop.move("192.0.2.12")
	pi.move("192.0.2.13")
	phone.awaitAt(map[string]string{"server": "192.0.2.11", "laptop": "192.0.2.12", "pi": "192.0.2.13"})
	sendNumbers(t, phone.dir, 1, 3)
	receiveSums(t, phone.dir, 1, 3)
	for _, m := range []machine{server, phone} {
		if m.usesMulticast() {
			t.Errorf("%s uses multicast", m.name)
		}
	}
}

// The Body has no majority without the phone, so nothing can be done for it from the Body's side.
func TestAStrandedMemberThatOnlyDialsOutIsFoundOnceItListens(t *testing.T) {
	t.Parallel()
	home := newLAN(t)
	server, laptop, phone := home.plug("server", "192.0.2.1"), home.plug("laptop", "192.0.2.2"), home.plug("phone", "192.0.2.3")
	phone.listen = "none"
	server.found("storage")
	laptop.join(server.device, "storage")
	phone.join(server.device, "storage,sensor,display")
	server.do("deploy", sums)
	phone.awaitUp("server", "laptop")
	sendNumbers(t, phone.dir, 1, 3)
	phone.kill()

	pi := home.plug("pi", "192.0.2.4")
	pi.join(server.device, "storage")
	pi.do("remove", "laptop")
	pi.await("the laptop gone", func(s bodyline.Status) bool { return len(s.Members) == 3 })
	laptop.kill()
	server.kill()

	phone.run("--listen", ":7447")
	phone.awaitAt(map[string]string{"phone": "192.0.2.3", "pi": "192.0.2.4"})
	phone.kill()
	phone.run("--listen", "none").awaitUp("pi")
	sendNumbers(t, phone.dir, 4, 6)
	receiveSums(t, phone.dir, 1, 6)
}

func TestHostsOnOneMachineUseNoMulticast(t *testing.T) {
	t.Parallel()
	m := newLAN(t).plug("server", "192.0.2.1")
	m.found("storage")
	for name, listen := range map[string]string{"everywhere": ":0", "loopback": "127.0.0.1:0", "outward": "none"} {
		neighbour := newDevice(t, name, m.namespace...)
		neighbour.listen = listen
		neighbour.join(m.device, "display")
	}
	demo := newDevice(t, "demo", m.namespace...)
	start(t, "up", "--hosts", "2", "--json", "--dir", demo.dir).line()
	m.awaitUp("everywhere", "loopback", "outward")
	time.Sleep(2500 * time.Millisecond) // A host looks around every two seconds.
	if m.usesMulticast() {
		t.Error("the mDNS port is open")
	}
}
