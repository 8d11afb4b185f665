package floating

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"strconv"
	"strings"
	"syscall"

	"github.com/hearthnet/bodyline/internal/core/address"
	"github.com/hearthnet/bodyline/internal/core/view"
	"github.com/hearthnet/bodyline/internal/host"
)

// Capability is what the operator of a shared host must allow a later Body, before it may have an address there.
const Capability = "address"

// site is where on this machine the address would be.
type site struct {
	ip netip.Addr
	// own is the machine's own address on device.
	own    netip.Addr
	device int
	// hardware has the MAC address of each interface on the network, that of device first.
	hardware [][6]byte
	doors    []door
}

func (s *site) equal(other *site) bool {
	return s.ip == other.ip && s.own == other.own && s.device == other.device && slices.Equal(s.hardware, other.hardware) && slices.Equal(s.doors, other.doors)
}

// survey finds out what this host can do for a setting.
func (f *owner) survey(setting view.Address) (fitness address.Fitness, s *site) {
	prefix := setting.Prefix()
	fitness.For, s = setting, &site{ip: prefix.Addr(), doors: f.doorsOn(prefix)}
	fitness.Ports = address.Ports{MQTT: s.ports(mqtt), Webhooks: s.ports(webhooks), Page: s.ports(page)}
	switch allowance := f.body.Allowance(); {
	case !allowance.IsFirst() && !allowance.Offers(Capability):
		fitness.Unable = "the Body is not its first; its operator can run `bodyline offer --add " + Capability + "`"
	case fitness.Ports.MQTT == "":
		fitness.Unable = "its --mqtt does not listen on that network"
	}
	if fitness.Nameless = fitness.Unable; fitness.Unable != "" {
		return fitness, s
	}
	if !f.body.Host().Announces() {
		fitness.Nameless = "it uses no multicast DNS"
	}
	if !prefix.IsValid() {
		return fitness, s
	}
	err := cmp.Or(s.locate(prefix, f.perchName()), f.failure)
	if err == nil && !f.privileged {
		err = f.tryPrivileges(s)
		f.privileged = err == nil
	}
	if errors.Is(err, syscall.EPERM) {
		fitness.Unable = "it lacks the privileges, which `bodyline service install --address` gives"
	} else if err != nil {
		fitness.Unable = err.Error()
	}
	var texts []string
	for _, mac := range s.hardware {
		texts = append(texts, hardwareText(mac))
	}
	fitness.Hardware, fitness.Own = strings.Join(texts, " "), errors.Is(err, errOwn)
	if s.device != 0 {
		fitness.Router = cmp.Or(routerOn(s.device), f.fitness.Router) // The kernel forgets one that it has not used lately.
	}
	return fitness, s
}

// doorsOn leaves out the sockets that their operator has kept off a network. Without one, it leaves out only loopback.
func (f *owner) doorsOn(network netip.Prefix) []door {
	return slices.DeleteFunc(f.set.doorsOf(f.body), func(d door) bool {
		ip := d.At().Addr()
		return ip.IsLoopback() || network.IsValid() && !ip.IsUnspecified() && !network.Contains(ip)
	})
}

func (s *site) ports(service service) string {
	var ports []string
	for _, d := range s.doors {
		if d.service == service {
			ports = append(ports, strconv.Itoa(int(d.At().Port())))
		}
	}
	slices.Sort(ports)
	return strings.Join(slices.Compact(ports), ", ")
}

var errOwn = errors.New("its machine has that address already")

// locate finds the interfaces on the address's network.
func (s *site) locate(network netip.Prefix, ownPerch string) error {
	const wanted = net.FlagUp | net.FlagRunning | net.FlagBroadcast
	devices, err := net.Interfaces()
	if err != nil {
		return fmt.Errorf("it cannot list its interfaces: %w", err)
	}
	for _, device := range devices {
		addrs, _ := device.Addrs()
		var on netip.Addr
		for _, addr := range addrs {
			own, _ := netip.ParsePrefix(addr.String())
			if own.Addr() == s.ip && !strings.HasPrefix(device.Name, ownPerch) {
				return fmt.Errorf("%w, on %s", errOwn, device.Name)
			}
			if own.Contains(s.ip) && network.Contains(own.Addr()) {
				on = cmp.Or(on, own.Addr())
			}
		}
		if on.IsValid() && device.Flags&wanted == wanted && len(device.HardwareAddr) == 6 {
			if s.hardware = append(s.hardware, [6]byte(device.HardwareAddr)); s.device == 0 {
				s.device, s.own = device.Index, on
			}
		}
	}
	if s.device == 0 {
		return fmt.Errorf("it is not on the network %s", network.Masked())
	}
	return nil
}

// tryPrivileges does, to no effect, each thing that needs one.
func (f *owner) tryPrivileges(s *site) error {
	socket, err := openARP(s.device, s.ip)
	if err != nil {
		return err
	}
	socket.Close()
	p, err := openPerch(f.perchName())
	if err != nil {
		return err
	}
	return p.Close()
}

func (f *owner) perchName() string { return fmt.Sprintf("%s%.4s-", host.BorrowedPrefix, f.body.ID()) }

// RouterAt returns the MAC address of this machine's router on an address's network, or nothing.
func RouterAt(setting view.Address) string {
	var s site
	if s.ip = setting.Prefix().Addr(); s.locate(setting.Prefix(), "") != nil {
		return ""
	}
	return routerOn(s.device)
}
