package coop

import (
	"fmt"
	"os"
	"slices"
	"testing"

	. "github.com/hearthnet/bodyline/e2e/harness"
	"github.com/hearthnet/bodyline/internal/lab"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

// town is a co-op's machine on the internet, 20 ms from houses whose routers let nothing in. Each machine has a network namespace.
type town struct {
	*office
	internet LAN
	houses   int
}

func newTown(t *testing.T) *town {
	testkit.Long(t)
	t.Parallel()
	internet := NewLAN(t)
	coop := rebootable(internet.Plug("coop", "203.0.113.1"))
	coop.Impose("link", "20ms")
	return &town{office: openOffice(coop.Device, ":7448"), internet: internet}
}

type house struct {
	House
	machines int
}

func (w *town) house(name string) *house {
	w.houses++
	return &house{House: w.internet.House(name, fmt.Sprint("203.0.113.", 10+w.houses), "192.168.1")}
}

func oneHouse(t *testing.T) (*office, *house) {
	w := newTown(t)
	return w.office, w.house("maple")
}

// mains plugs in a machine without a battery. The first has the address that ends in 2.
func (h *house) mains(name string) Machine {
	h.machines++
	m := rebootable(h.Plug(fmt.Sprint("port", h.machines), 1+h.machines))
	m.Name = name
	return m
}

// rebootable gives a machine a memory that reboot can empty.
func rebootable(m Machine) Machine {
	Launchers.Store(m.Dir, slices.Concat([]string(m.Namespace), []string{"env", "BODYLINE_CONDITIONS=" + lab.ConditionsFile(m.Dir), os.Args[0]}))
	m.Conditions = map[string]any{}
	m.OnBoard("")
	return m
}
