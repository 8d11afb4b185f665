// Package host is one Bodyline process: a folder, a port, a store, a loop and a few workers, on
// which it runs a body.Member for each Body that it has joined.
//
// A Body is the lasting handle on one membership. Its supervisor starts a MemberRun, which is one
// Member with its edges, and starts another whenever that ends. A MemberRun belongs to one worker,
// and everything that touches its Member is posted there.
package host

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"net"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/core/version"
	"github.com/hearthnet/bodyline/internal/host/hardware"
	"github.com/hearthnet/bodyline/internal/host/hostdir"
	"github.com/hearthnet/bodyline/internal/host/loop"
	"github.com/hearthnet/bodyline/internal/host/schedule"
	"github.com/hearthnet/bodyline/internal/host/spread"
	"github.com/hearthnet/bodyline/internal/host/store"
	"github.com/hearthnet/bodyline/internal/host/transport"
	"github.com/hearthnet/bodyline/internal/lang/kinds/device/process/spawn"
)

// Options configures a Host.
type Options struct {
	Dir string
	// Listen is host:port, or None. Port 0 picks a free one, and keeps it while it stays free.
	// It is remembered. At first it defaults to every interface, on DefaultPort if that is free.
	Listen string
	// Advertise lists where peers can dial this host, as host or host:port, or is just None.
	// It is remembered, and nil leaves it so. If it is empty, the addresses follow from Listen.
	Advertise []string
	// Hold, if false, declines to keep any Body's log, as for a board whose flash must be spared.
	// It is remembered, and nil leaves it so.
	Hold *bool
	// Sleeps says whether the machine sleeps, whatever batteries it shows. It is remembered, and nil leaves it so.
	Sleeps *bool
	// MDNS lets the host find moved members, and be found, by multicast on its local networks.
	// A host that listens on loopback, or runs under lab conditions, never does.
	MDNS bool
	// Registry holds every kind of component that this host can run.
	Registry *component.Registry
	// Workers is how many Bodies can run at once. The default follows the number of cores.
	Workers int
	// Capacity bounds the components that each Body places here. Zero means no bound.
	Capacity int
	// Release is that of the binary, as its signature or its build says.
	Release string
	// Ceiling, if set, keeps the Bodies from rising past that version, so that the host can go back to an older binary.
	Ceiling version.Number
	// Logger receives events for the operator. The default discards them.
	Logger *slog.Logger
	// MarkerDir is store.Options.MarkerDir.
	MarkerDir string
	// Conditions turns on lab conditions, as the variable BODYLINE_CONDITIONS does.
	Conditions *Conditions
}

// Host is an open folder and the Bodies that it has joined. It is safe for concurrent use.
type Host struct {
	options   Options
	logger    *slog.Logger
	lock      *os.File
	identity  *identity
	loop      *loop.Loop
	transport *transport.Transport
	port      *spread.Listener
	storage   *storage
	saver     *saver
	workers   []*worker
	pulse     pulse
	sightings chan whereabouts
	// census counts the Bodies that have much to do.
	census schedule.Bodies
	budget budget
	waves  struct {
		sync.Mutex
		schedule.Waves
	}
	builder builder
	// lab is nil unless lab conditions are on.
	lab *lab

	surroundings atomic.Pointer[surroundings]
	// remeasure takes a channel, which is closed once surroundings has a new reading of the disk.
	remeasure chan chan struct{}

	leaving      atomic.Bool
	sleeping     atomic.Bool
	shuttingDown atomic.Bool
	lifted       atomic.Bool
	highest      atomic.Int64
	// portable is set on a laptop or a phone, or by the owner's word.
	portable bool

	ctx    context.Context
	cancel context.CancelFunc
	tasks  sync.WaitGroup
	abort  func() error

	// joining has a lock for each first byte of a Body's id.
	joining   [256]sync.Mutex
	enrolling sync.Mutex

	mu      sync.Mutex
	bodies  map[ident.Body]*Body
	started bool
	// founding holds the shares that Recover is filling.
	founding map[uint64]bool
}

// Open locks the folder, making it and a key if need be, and binds the port.
// Nothing runs until Start.
func Open(options Options) (_ *Host, err error) {
	if options.Dir == "" || options.Registry == nil {
		return nil, errors.New("a host needs a folder and a registry of component kinds")
	}
	if options.Dir, err = filepath.Abs(options.Dir); err != nil {
		return nil, err
	}
	if err := hostdir.CheckAddresses(options.Listen, options.Advertise); err != nil {
		return nil, err
	}
	h := &Host{options: options, logger: options.Logger, bodies: map[ident.Body]*Body{}, founding: map[uint64]bool{}, remeasure: make(chan chan struct{})}
	h.budget.open()
	if h.logger == nil {
		h.logger = slog.New(slog.DiscardHandler)
	}
	if h.lab, err = newLab(h); err != nil {
		return nil, err
	}
	if h.lab != nil {
		h.options.Ceiling = cmp.Or(h.options.Ceiling, h.lab.current.Load().Ceiling)
	}
	if h.lock, err = lockFolder(options.Dir); err != nil {
		return nil, err
	}
	listener, memberships, err := h.load()
	if errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) {
		store.MakeRoom(filepath.Join(options.Dir, dataFolder), store.Options{Scraps: scraps, Version: h.highestVersion})
		listener, memberships, err = h.load()
	}
	if err != nil {
		h.lock.Close()
		return nil, err
	}
	h.portable = *cmp.Or(h.identity.settings.Sleeps, new(hardware.Portable(h.lab.machineDir())))
	h.assemble(listener)
	for _, m := range memberships {
		h.adopt(m)
	}
	return h, nil
}

// load reads the identity and binds the port that it and the options name.
func (h *Host) load() (listener *transport.Port, memberships []membership, err error) {
	if h.identity, err = openIdentity(h.options.Dir); err != nil {
		return nil, nil, err
	}
	if memberships, err = h.identity.finishSuccession(); err != nil {
		return nil, nil, err
	}
	for _, m := range memberships {
		h.noteVersion(m.View.Version)
	}
	if err := h.checkWayBack(memberships); err != nil {
		return nil, nil, err
	}
	if err := h.identity.furnish(memberships); err != nil {
		return nil, nil, err
	}
	settings := h.identity.settings.with(h.options)
	if listener, err = settings.bind(); err != nil {
		return nil, nil, err
	}
	if was := h.identity.settings; was.Bound.IsValid() && was.Listen == settings.Listen && was.Listen != None && was.Bound.Port() != settings.Bound.Port() {
		h.logger.Warn("this host's port was taken; members that it cannot dial or reach by mDNS will not find it",
			"was", was.Bound.Port(), "now", settings.Bound.Port())
	}
	if err := h.identity.remember(settings); err != nil {
		listener.Close()
		return nil, nil, err
	}
	return listener, memberships, nil
}

func (h *Host) assemble(listener *transport.Port) {
	h.ctx, h.cancel = context.WithCancel(context.Background())
	h.abort = sync.OnceValue(h.stop)
	h.loop, h.port = loop.New(), spread.New(listener.Listener)
	listener.Listener = h.port
	network := transport.Config{Loop: h.loop, Certificate: h.identity.certificate, Key: h.identity.key, Listener: listener, Logger: h.logger, Prover: (*prover)(h), MayDial: h.mayDial}
	network.WebCertificate = Certificates(h.options.Dir).find
	disk := store.Options{Logger: h.logger, Loop: h.loop, MarkerDir: h.options.MarkerDir, Version: h.highestVersion, Scraps: scraps, Sectors: &store.Sectors{GiveUp: h.givesUpStore}}
	if h.lab != nil {
		h.lab.attach(&network, &disk)
	}
	h.transport = transport.New(network)
	h.storage = newStorage(filepath.Join(h.options.Dir, dataFolder), disk, h.dropUnclaimed)
	h.builder = newBuilder(runtime.GOMAXPROCS(0))
	h.saver = newSaver(h.identity, h.logger)
	count := h.options.Workers
	if count <= 0 {
		count = min(max(runtime.GOMAXPROCS(0), 2), 8)
	}
	for range count {
		h.workers = append(h.workers, newWorker(h))
	}
	h.surroundings.Store(h.survey())
}

// Start runs every Body, now and as they are added, and begins accepting connections.
func (h *Host) Start() {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.started || h.ctx.Err() != nil {
		return
	}
	h.started = true
	spawn.Sweep(scratchMark(h.options.Dir))
	h.transport.Start()
	h.watchWorkers()
	h.tasks.Go(h.watchSurroundings)
	if h.Discovers() {
		h.tasks.Go(h.discover)
	}
	h.tasks.Go(func() { h.saver.run(h.ctx) })
	for _, b := range h.bodies {
		h.tasks.Go(b.supervise)
	}
	h.tasks.Go(h.seekUnclaimed)
	h.tasks.Go(h.callOnFounders)
	h.tasks.Go(h.proveSealedCopies)
}

const (
	// handOverLimit bounds how long Close waits for other members to take over.
	handOverLimit = 2 * time.Second
	// stopLimit bounds each wait for something that may be stuck for good.
	stopLimit = 10 * time.Second
)

// Close hands leadership and work to other members, then stops the host and unlocks its folder.
func (h *Host) Close() error {
	ctx, cancel := context.WithTimeout(h.ctx, handOverLimit)
	defer cancel()
	h.Leave(ctx)
	h.sayFarewells()
	return h.Abort()
}

// Abort stops the host without handing anything over.
func (h *Host) Abort() error { return h.abort() }

func (h *Host) stop() error {
	h.mu.Lock()
	h.cancel()
	h.mu.Unlock()
	h.transport.Close()

	// Closing the store frees whatever is waiting on a stalled disk, so it cannot come last.
	stopped := make(chan struct{})
	go func() {
		h.tasks.Wait()
		close(stopped)
	}()
	within(stopped, time.Second)
	err := h.storage.close(stopLimit)
	if !within(stopped, stopLimit) {
		err = errors.Join(err, errors.New("a component is stuck, and was left running"))
	}
	for _, w := range h.workers {
		w.quit()
	}
	h.loop.Close()
	return errors.Join(err, h.saver.flush(), h.lock.Close())
}

// within reports whether done is closed before the limit.
func within(done <-chan struct{}, limit time.Duration) bool {
	select {
	case <-done:
		return true
	case <-time.After(limit):
		return false
	}
}

// Dir returns the host's folder.
func (h *Host) Dir() string { return h.options.Dir }

// Key returns the host's identity.
func (h *Host) Key() ident.Key { return h.identity.key }

// Certificate returns the certificate of the host's key.
func (h *Host) Certificate() tls.Certificate { return h.identity.certificate }

// Addrs returns where peers can dial the host. It is empty if the host only dials out.
func (h *Host) Addrs() []string { return slices.Clone(h.surroundings.Load().addrs) }

// Local returns where the host can be dialled from its own machine.
func (h *Host) Local() string { return h.identity.settings.local() }

// Listener yields a *tls.Conn, past its handshake, for each client of the HTTP API.
func (h *Host) Listener() net.Listener { return h.transport.Clients() }

// Port is the socket on which peers and clients reach the host.
func (h *Host) Port() *spread.Listener { return h.port }

// Links describes the connection to each peer.
func (h *Host) Links() []transport.Link { return h.transport.Links() }

// Body returns the Body with this id, or nil if the host has not joined it.
func (h *Host) Body(id ident.Body) *Body {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.bodies[id]
}

// Bodies returns the Bodies that the host has joined, in order of id.
func (h *Host) Bodies() []*Body {
	bodies := h.unsortedBodies()
	slices.SortFunc(bodies, func(a, b *Body) int { return bytes.Compare(a.id[:], b.id[:]) })
	return bodies
}

func (h *Host) unsortedBodies() []*Body {
	h.mu.Lock()
	defer h.mu.Unlock()
	return slices.Collect(maps.Values(h.bodies))
}

// Health sums up the state of a host, apart from that of its Bodies.
type Health struct {
	// Storage says why the store is not working or is nearly full. It is empty if all is well.
	Storage        string
	Peers, PeersUp int
	// Stuck counts the Bodies whose loop has stopped turning.
	Stuck int
}

// Health reports on the host without waiting for any loop.
func (h *Host) Health() Health {
	health := Health{Storage: h.storage.trouble()}
	// Removed members have links too, so that they can be told.
	peers := map[ident.Key]bool{}
	for _, b := range h.unsortedBodies() {
		if b.worker.stuck.Load() {
			health.Stuck++
		}
		if view := b.View(); view.MemberByKey(h.Key()) != nil {
			for i := range view.Members {
				peers[view.Members[i].Key] = true
			}
		}
	}
	for _, link := range h.Links() {
		if peers[link.Key] {
			health.Peers++
			if link.Up {
				health.PeersUp++
			}
		}
	}
	return health
}

// StoreStats describes the store's use of its disk. It is zero while no store is open.
func (h *Host) StoreStats() store.Stats {
	if m := h.storage.peek(); m != nil && m.store != nil {
		return m.store.Stats()
	}
	return store.Stats{}
}

func errNotJoined(id ident.Body) error {
	return fmt.Errorf("this host has not joined Body %s", id.Short())
}
