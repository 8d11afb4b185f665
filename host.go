package bodyline

import (
	"context"
	"log/slog"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/host"
	"github.com/hearthnet/bodyline/internal/host/allow"
	"github.com/hearthnet/bodyline/internal/host/api"
	"github.com/hearthnet/bodyline/internal/host/node"
)

// HostOptions configure an embedded host. Only Dir is required.
type HostOptions struct {
	// Dir is the host's folder. It is made if need be.
	Dir string
	// Listen is host:port, or "none" for a host that only dials out. It is remembered. At first
	// it defaults to port 7447 on every interface; port 0 picks a free one.
	Listen string
	// Advertise lists where other members can dial this host. It is remembered, and by default
	// follows from Listen.
	Advertise []string
	// Hold, if false, declines to keep the log of any Body, to spare the disk. It is remembered.
	Hold *bool
	// MDNS lets the host find moved members, and be found, by multicast on its local networks.
	MDNS bool
	// Kinds are kinds of component beyond the built-in ones.
	Kinds []component.Kind
	// Capacity bounds the components that each Body places here. Zero means no bound.
	Capacity int
	// Logger receives events for the operator. The default discards them.
	Logger *slog.Logger
}

// Host is what `bodyline run` runs, inside this process. It is safe for concurrent use.
type Host struct{ node *node.Node }

// StartHost runs every Body that the folder has joined, and serves the HTTP API.
func StartHost(options HostOptions) (*Host, error) {
	node.KeepMonitorAwake()
	registry, err := node.Registry(options.Kinds...)
	if err != nil {
		return nil, err
	}
	n, err := node.Start(host.Options{
		Dir: options.Dir, Listen: options.Listen, Advertise: options.Advertise, Hold: options.Hold, MDNS: options.MDNS,
		Registry: registry, Capacity: options.Capacity, Logger: options.Logger,
	})
	if err != nil {
		return nil, err
	}
	return &Host{n}, nil
}

// Found starts a new Body with this host as its only member.
func (h *Host) Found(name string, offers ...string) (*Membership, error) {
	return api.Found(h.node.Host, Enrolment{Name: name, Offers: offers})
}

// Join makes this host a member of the Body that an invite code is for.
func (h *Host) Join(ctx context.Context, code, name string, offers ...string) (*Membership, error) {
	return api.Join(ctx, h.node.Host, Enrolment{Code: code, Name: name, Offers: offers})
}

// Bodies lists the host's memberships.
func (h *Host) Bodies() []*Membership { return api.Memberships(h.node.Host) }

// Connect makes a Client with the host's own key. The body may be empty if the host has only one.
func (h *Host) Connect(body string) (*Client, error) {
	return Connect(Options{Dir: h.node.Dir(), Body: body})
}

// Addr is where the host can be dialled from its own machine.
func (h *Host) Addr() string { return h.node.Local() }

// Resources is what a host keeps for one Body: its secrets, its folders and its Allowance.
type Resources = host.Resources

// Allowance is what one Body may use on one host.
type Allowance = allow.Allowance

// Provide runs f on what the host keeps for a Body, which may be empty if the host has only one.
// The Body then follows any change.
func (h *Host) Provide(body string, f func(Resources) error) error {
	return api.OnResources(h.node.Host, body, f)
}

// SetSecret stores a secret for the sources and effects of the host's only Body.
func (h *Host) SetSecret(name, value string) error {
	return h.Provide("", func(p Resources) error { return p.SetSecret(name, value) })
}

// SetFolders says which folders the host's only Body may use.
func (h *Host) SetFolders(paths ...string) error {
	return h.Provide("", func(p Resources) error { return p.SetFolders(paths) })
}

// Leave hands leadership and work to other members, as before the device sleeps. It returns once
// they have taken over, or when ctx ends. The host then counts as a sleeper, and gets only the work that needs it.
func (h *Host) Leave(ctx context.Context) { h.node.Sleep(ctx) }

// Resume offers to work again after Leave.
func (h *Host) Resume() { h.node.Resume() }

// ShutDown is Close for a machine that is about to shut down or reboot. A holder that stops this way
// does not wait for a sleeping one when it starts again, if the third has kept running.
func (h *Host) ShutDown() error {
	h.node.ShuttingDown(true)
	return h.node.Close()
}

// Close hands over, stops the host and releases its folder.
func (h *Host) Close() error { return h.node.Close() }
