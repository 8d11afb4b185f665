package host

import (
	"cmp"
	"errors"
	"net/netip"
	"os"
	"os/signal"
	"runtime"
	"runtime/pprof"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/host/store"
	"github.com/hearthnet/bodyline/internal/host/transport"
	"github.com/hearthnet/bodyline/internal/host/transport/impair"
)

// lab imposes Conditions on a host.
type lab struct {
	host *Host
	// path is the file of conditions, if they come from one.
	path    string
	network *impair.Network
	faults  store.Faults

	mu      sync.Mutex
	current atomic.Pointer[Conditions]
	// profile is the file of the CPU profile being taken, or nil.
	profile *os.File
}

// newLab returns nil unless conditions are asked for.
func newLab(h *Host) (_ *lab, err error) {
	l := &lab{host: h, network: impair.NewNetwork()}
	conditions := h.options.Conditions
	if conditions != nil {
		err = conditions.check()
	} else if l.path = os.Getenv(ConditionsVariable); l.path != "" {
		conditions, err = readConditions(l.path)
	}
	if conditions == nil || err != nil {
		return nil, err
	}
	l.current.Store(conditions)
	return l, nil
}

// machineDir is where the machine's hardware is described. The lab may be nil.
func (l *lab) machineDir() string {
	if l == nil || l.current.Load().MachineDir == "" {
		return "/sys"
	}
	return l.current.Load().MachineDir
}

// attach puts the lab between the host and its network and disk.
func (l *lab) attach(network *transport.Config, disk *store.Options) {
	c := l.current.Load()
	network.Wrap = l.network.Wrap
	disk.SyncDelay, disk.HoldUnsynced = time.Duration(c.SyncDelay), c.DiskVolatile
	disk.Faults, disk.MarkerDir = &l.faults, cmp.Or(c.MarkerDir, disk.MarkerDir)
	disk.MachineDir, disk.Unpacked = c.MachineDir, c.Unpacked
	l.apply(c)
	l.showStacks()
	if l.path != "" {
		signals := make(chan os.Signal, 1)
		signal.Notify(signals, syscall.SIGUSR1)
		l.host.tasks.Go(func() { l.follow(signals) })
	}
}

// follow leaves the signal handled when it returns, since a late one would kill the process.
func (l *lab) follow(signals <-chan os.Signal) {
	for {
		select {
		case <-l.host.ctx.Done():
			l.mu.Lock()
			defer l.mu.Unlock()
			l.profileInto("")
			return
		case <-signals:
		}
		if c, err := readConditions(l.path); err != nil {
			l.host.logger.Error("lab conditions are unchanged", "error", err)
		} else {
			l.apply(c)
		}
	}
}

// SetConditions replaces the lab conditions of a host that was opened with some.
func (h *Host) SetConditions(c Conditions) error {
	if h.lab == nil {
		return errors.New("this host was opened without lab conditions")
	}
	if err := c.check(); err != nil {
		return err
	}
	h.lab.apply(&c)
	return nil
}

func (l *lab) apply(c *Conditions) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.current.Store(c)
	l.faults.SetStalled(c.DiskStalled)
	l.faults.SetFull(c.DiskFull)
	l.faults.FailBlobSync(c.LostBlob)
	l.profileInto(c.CPUProfile)

	var rules sync.Map
	l.network.Set(func(peer ident.Key) impair.Rule {
		rule, known := rules.Load(peer)
		if !known {
			rule = l.rule(c, peer)
			rules.Store(peer, rule)
		}
		return rule.(impair.Rule)
	})
	for _, b := range l.host.unsortedBodies() {
		l.freeze(b, l.stops(b.id))
	}
	l.host.logger.Warn("lab conditions are in force")
}

// profileInto makes path the file of the running CPU profile. With no path, none runs.
func (l *lab) profileInto(path string) {
	var err error
	if l.profile != nil && l.profile.Name() != path {
		pprof.StopCPUProfile()
		err, l.profile = errors.Join(l.profile.Close(), writeHeapProfile(l.profile.Name()+".heap")), nil
	}
	if l.profile == nil && path != "" {
		if l.profile, err = os.Create(path); err == nil {
			SampleHeap()
			err = pprof.StartCPUProfile(l.profile)
		}
	}
	if err != nil {
		l.host.logger.Error("cannot take a CPU profile", "error", err)
	}
}

// SampleHeap starts to note allocations for a heap profile, which a host otherwise does not.
func SampleHeap() {
	if runtime.MemProfileRate == 0 {
		runtime.MemProfileRate = 512 << 10
	}
}

func writeHeapProfile(path string) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	return errors.Join(pprof.WriteHeapProfile(file), file.Close())
}

func (l *lab) stops(id ident.Body) bool { return slices.Contains(l.current.Load().Stopped, id) }

// bars reports whether an address cannot be dialled. The lab may be nil.
func (l *lab) bars(addr netip.AddrPort) bool {
	if l == nil {
		return false
	}
	only := l.current.Load().Dials
	return only != nil && !slices.Contains(only, addr.String())
}

func (l *lab) rule(c *Conditions, peer ident.Key) impair.Rule {
	if len(c.Cut)+len(c.Deaf)+len(c.SmallPackets)+len(c.NoDatagrams)+len(c.Far) == 0 {
		return impair.Rule{Link: c.Link}
	}
	names := []string{"*", peer.String()}
	for _, b := range l.host.unsortedBodies() {
		if m := b.View().MemberByKey(peer); m != nil {
			names = append(names, m.Name)
		}
	}
	listed := func(list []string) bool {
		return slices.ContainsFunc(list, func(name string) bool { return slices.Contains(names, name) })
	}
	rule := impair.Rule{Cut: listed(c.Cut), Deaf: listed(c.Deaf), SmallPackets: listed(c.SmallPackets), NoDatagrams: listed(c.NoDatagrams)}
	if len(c.Far) == 0 || listed(c.Far) {
		rule.Link = c.Link
	}
	return rule
}

// freeze stops or wakes one Body as if it had a host to itself. The heartbeats that it shares
// carry on, so it is muted after the silence that its peers would have put up with.
func (l *lab) freeze(b *Body, frozen bool) {
	if b.frozen.Swap(frozen) == frozen {
		return
	}
	mute := func() {
		b.muted.Store(b.frozen.Load())
		if memberRun := b.memberRun.Load(); memberRun != nil {
			memberRun.relist()
			memberRun.worker.schedule(memberRun)
		}
	}
	if !frozen {
		mute()
		return
	}
	var tolerance time.Duration
	for _, link := range l.host.Links() {
		if b.View().MemberByKey(link.Key) != nil {
			tolerance = max(tolerance, link.Tolerance)
		}
	}
	time.AfterFunc(tolerance, func() {
		l.mu.Lock()
		defer l.mu.Unlock()
		mute()
	})
}
