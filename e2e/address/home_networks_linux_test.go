package address

import (
	"fmt"
	"os/exec"
	"slices"
	"testing"

	"github.com/hearthnet/bodyline"
	. "github.com/hearthnet/bodyline/e2e/harness"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

// The machine's connection tracking drops a packet whose numbers are ahead of a connection's, which are random.
func TestContainersBehindAnotherMachinesNATHearOfAMove(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	if _, err := exec.LookPath("nft"); err != nil {
		t.Skip("nft, from nftables, is not installed")
	}
	h := NewThreeHosts(t, ServingMQTT)
	h.Hosts[0].Do("set", "address", OneNetwork)
	owner, _ := h.AwaitOwner()
	docker := h.Plug("docker", "192.0.2.100")
	container := newContainer(t, docker, "docker0", 0)
	docker.Ask("sh", "-c", "echo 1 >/proc/sys/net/ipv4/ip_forward")
	docker.Ask("nft", "add table ip nat; add chain ip nat post { type nat hook postrouting priority 100; }; add rule ip nat post oifname eth0 masquerade")
	var bridges []*WireClient
	for i := range 20 {
		bridges = append(bridges, listenAtTheAddress(t, container, fmt.Sprint("bridge", i)))
	}
	h.Lose(owner, "unplug")
	for _, bridge := range bridges {
		bridge.ExpectClosed()
	}
}

// The owner keeps its carrier, and its signs of life take the second network, whose lower numbers come first.
func TestTheAddressLeavesAHostThatNoDeviceCanReach(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	second := NewLAN(t)
	h := NewThreeHosts(t, func(m Machine) []string {
		second.Ip(t, "link add name "+m.Name+" type veth peer name eth1 netns "+m.Namespace[len(m.Namespace)-1], "link set dev "+m.Name+" master switch up")
		m.Ip(t, fmt.Sprintf("address add 100.64.0.%d/24 dev eth1", 1+slices.Index(HostNames, m.Name)), "link set eth1 up")
		return ServingMQTT(m)
	})
	hall := h.NewHall()
	owner, _ := h.AwaitOwner()
	h.Ip(t, "link set dev "+owner.Name+" nomaster")
	hall.Walk(3)
	owner.Await("the reason", func(s bodyline.Status) bool {
		return s.Address != nil && slices.ContainsFunc(s.Address.Members, func(m bodyline.AddressMember) bool { return m.Name == owner.Name && !m.Able })
	})

	h.Ip(t, "link set dev "+owner.Name+" master switch")
	if next, _ := h.AwaitOwner(); next.Name == owner.Name {
		t.Error("the address moved back, which makes every device connect again")
	}
}
