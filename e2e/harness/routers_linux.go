package harness

import (
	"fmt"
	"os/exec"
)

// House is a LAN behind a router that masquerades, and lets in only answers.
type House struct {
	LAN
	Network string
}

func (internet LAN) House(name, public, network string) House {
	t := internet.T
	if _, err := exec.LookPath("nft"); err != nil {
		t.Skip("routers need nft, from nftables")
	}
	router := internet.Plug(name, public)
	router.Ip(t, "link add switch type bridge", "address add "+network+".1/24 dev switch", "link set switch up")
	router.Output(t, "1", "tee", "/proc/sys/net/ipv4/ip_forward")
	router.Output(t, `table ip router {
		chain out { type nat hook postrouting priority srcnat; oifname eth0 masquerade fully-random; }
		chain through { type filter hook forward priority filter; iifname eth0 ct state != { established, related } drop; }
	}`, "nft", "-f", "-")
	// Private addresses then lead nowhere, in silence, as they do on the internet.
	router.Ip(t, "neighbour add 203.0.113.254 lladdr 02:00:00:00:00:01 dev eth0", "route add default via 203.0.113.254")
	return House{LAN{t, router.Namespace}, network}
}

func (h House) Plug(name string, number int) Machine {
	m := h.LAN.Plug(name, fmt.Sprint(h.Network, ".", number))
	m.Ip(h.T, "route add default via "+h.Network+".1")
	return m
}
