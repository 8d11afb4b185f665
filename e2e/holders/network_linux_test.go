package holders

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/hearthnet/bodyline"
	. "github.com/hearthnet/bodyline/e2e/harness"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

func TestMembersMeetAgainAfterEveryAddressChanges(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	home := NewLAN(t)
	server, laptop, pi := home.Plug("server", "192.0.2.1"), home.Plug("laptop", "192.0.2.2"), home.Plug("pi", "192.0.2.3")
	server.Found("storage")
	laptop.Join(server.Device, "storage,display")
	pi.Join(server.Device, "storage,sensor")
	hidden := home.Plug("hidden", "192.0.2.4")
	hidden.Join(server.Device, "", "--advertise", "none")
	server.Do("deploy", Sums)
	pi.AwaitUp("server", "laptop", "hidden")
	SendNumbers(t, pi.Dir, 1, 3)

	// A new router hands out another network.
	server.Move("198.51.100.1")
	laptop.Move("198.51.100.2")
	pi.Move("198.51.100.3")
	hidden.Move("198.51.100.4")
	hidden.AwaitAt(map[string]string{"server": "198.51.100.1", "laptop": "198.51.100.2", "pi": "198.51.100.3"})
	SendNumbers(t, pi.Dir, 4, 6)

	// After a power cut, the laptop has the address that the server had.
	hidden.Kill()
	for m, address := range map[*Machine]string{&server: "198.51.100.11", &laptop: "198.51.100.1", &pi: "198.51.100.13"} {
		m.Kill()
		m.Move(address)
	}
	for _, m := range []Machine{server, laptop, pi} {
		m.Run()
	}
	laptop.AwaitAt(map[string]string{"server": "198.51.100.11", "laptop": "198.51.100.1", "pi": "198.51.100.13"})
	SendNumbers(t, laptop.Dir, 7, 9)
	ReceiveSums(t, server.Dir, 1, 9)
}

// The member that stays keeps no log, so the Body's records cannot be what brings the others together.
func TestMembersMeetAgainAfterASpellWithoutAddresses(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	home := NewLAN(t)
	server, pi := home.Plug("server", "192.0.2.1"), home.Plug("pi", "192.0.2.2")
	server.Found("storage")
	pi.Join(server.Device, "sensor").AwaitUp("server")
	server.Move("169.254.7.1")
	pi.Move("169.254.7.2")
	server.Await("the loss of both addresses", func(s bodyline.Status) bool {
		return !slices.ContainsFunc(s.Members, func(m bodyline.MemberStatus) bool { return !slices.Contains(m.Addrs, "127.0.0.1:7447") })
	})
	for i, m := range []Machine{server, pi} {
		m.Kill()
		m.Move(fmt.Sprint("192.0.2.", i+1))
	}
	server.Run("--mdns=false")
	pi.Run("--mdns=false")
	pi.AwaitAt(map[string]string{"server": "192.0.2.1", "pi": "192.0.2.2"})
}

func TestMembersMeetAgainThroughOneThatStayed(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	home := NewLAN(t)
	server, laptop, pi := home.Plug("server", "192.0.2.1"), home.Plug("laptop", "192.0.2.2"), home.Plug("pi", "192.0.2.3")
	phone, tv := home.Plug("phone", "192.0.2.4"), home.Plug("tv", "192.0.2.5")
	phone.Listen = "none"
	server.Found("storage", "--mdns=false")
	laptop.Join(server.Device, "storage", "--mdns=false")
	pi.Join(server.Device, "storage,sensor", "--mdns=false")
	tv.Join(server.Device, "", "--mdns=false")
	phone.Join(server.Device, "display")
	server.Do("deploy", Sums)
	for _, m := range []Machine{server, laptop, pi, phone} {
		m.AwaitUp("server", "laptop", "pi", "phone", "tv")
	}

	server.Move("192.0.2.11")
	laptop.Move("192.0.2.12")
	pi.Move("192.0.2.13")
	phone.AwaitAt(map[string]string{"server": "192.0.2.11", "laptop": "192.0.2.12", "pi": "192.0.2.13"})
	SendNumbers(t, phone.Dir, 1, 3)
	ReceiveSums(t, phone.Dir, 1, 3)
	for _, m := range []Machine{server, phone} {
		if m.UsesMulticast() {
			t.Errorf("%s uses multicast", m.Name)
		}
	}
}

// The Body has no majority without the phone, so nothing can be done for it from the Body's side.
func TestAStrandedMemberThatOnlyDialsOutIsFoundOnceItListens(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	home := NewLAN(t)
	server, laptop, phone := home.Plug("server", "192.0.2.1"), home.Plug("laptop", "192.0.2.2"), home.Plug("phone", "192.0.2.3")
	phone.Listen = "none"
	server.Found("storage")
	laptop.Join(server.Device, "storage")
	phone.Join(server.Device, "storage,sensor,display")
	server.Do("deploy", Sums)
	phone.AwaitUp("server", "laptop")
	SendNumbers(t, phone.Dir, 1, 3)
	phone.Kill()

	pi := home.Plug("pi", "192.0.2.4")
	pi.Join(server.Device, "storage")
	pi.Do("remove", "laptop")
	pi.Await("the laptop gone", func(s bodyline.Status) bool { return len(s.Members) == 3 })
	laptop.Kill()
	server.Kill()

	phone.Run("--listen", ":7447")
	phone.AwaitAt(map[string]string{"phone": "192.0.2.3", "pi": "192.0.2.4"})
	phone.Kill()
	phone.Run("--listen", "none").AwaitUp("pi")
	SendNumbers(t, phone.Dir, 4, 6)
	ReceiveSums(t, phone.Dir, 1, 6)
}

func TestHostsOnOneMachineUseNoMulticast(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	m := NewLAN(t).Plug("server", "192.0.2.1")
	m.Found("storage")
	for name, listen := range map[string]string{"everywhere": ":0", "loopback": "127.0.0.1:0", "outward": "none"} {
		neighbour := NewDevice(t, name, m.Namespace...)
		neighbour.Listen = listen
		neighbour.Join(m.Device, "display")
	}
	demo := NewDevice(t, "demo", m.Namespace...)
	Start(t, "up", "--hosts", "2", "--json", "--dir", demo.Dir).Line()
	m.AwaitUp("everywhere", "loopback", "outward")
	time.Sleep(2500 * time.Millisecond) // A host looks around every two seconds.
	if m.UsesMulticast() {
		t.Error("the mDNS port is open")
	}
}
