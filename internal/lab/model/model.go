// Package model checks the rules for empty, old and cloned disks by exhaustive search.
//
// Three holders run a small Raft. The disk of one, the original, is imaged at any moment, and
// the image is later started as its double. Any message may be lost, so every partition is
// and every sleeping host is covered. Nothing need be written after the image, as in an idle Body.
// Any process may restart, and any machine or all may lose power. The model shares no code with the product.
//
// A second, coarser world has five holders, and checks the two rounds of a roll call (five.go).
// A third puts those rounds together with farewells and changes of holders (night.go).
package model

// Fault is what the double starts from.
type Fault int

// The faults. The original stops for good first, except with the clones.
const (
	NoFault         Fault = iota
	EmptyDisk             // nothing but the host's key
	FileCopy              // files copied back, which changes their identity
	ImageSameKernel       // a filesystem snapshot put back without a reboot
	ImageRebooted         // a disk image put back across a reboot: no local evidence
	Clone                 // a disk image started beside the original, on hardware that looks the same
	CloneElsewhere        // the same on hardware that differs
)

// Rule is a set of safety rules.
type Rule uint

// The rules.
const (
	// OneCreation lets only the boot that the log names create a replica.
	OneCreation Rule = 1 << iota
	// FileIdentity retires a replica id whose files are not the originals.
	FileIdentity
	// MachineIdentity retires a replica id whose files are on other hardware.
	MachineIdentity
	// SyncMarker retires a replica id whose files hold fewer syncs than this machine saw completed.
	SyncMarker
	// Check keeps a rebooted replica out of Raft until enough holders have answered its new boot.
	Check
	// Marks retires a replica id whose chain does not cover the mark that a greeter remembers.
	Marks
	// BootChain compares marks boot by boot. Without it only the totals of syncs are compared.
	BootChain
	// SaveMarks puts the remembered marks in each of a member's own writes.
	SaveMarks
	// Refuse drops Raft traffic from a boot whose chain does not cover the remembered mark.
	Refuse
	// RetireForGood makes retirement outlast a restart.
	RetireForGood
	// AnnounceAfterSync counts a write in the mark only once it is durable.
	AnnounceAfterSync
	// Guard counts a holder's answer only for candidates whose log is not behind that holder's.
	Guard
	// SaveBoot makes a holder save the mark of a new boot before it answers.
	SaveBoot
	// KeepDoubt makes a reboot's doubt outlast a restart of the process.
	KeepDoubt
	// KeepGuard makes the guard outlast the holder that it waits for.
	KeepGuard

	// AllRules is every rule.
	AllRules = KeepGuard<<1 - 1
)

// Policy says whose answers a rebooted holder needs.
type Policy int

// The policies.
const (
	// Recorded needs enough to meet every majority of the holders not recorded as away.
	Recorded Policy = iota
	// Strict, the product's default, needs enough to meet every majority.
	Strict
	// Trusting needs any one.
	Trusting
)

// Holder names one of the three, or none.
type Holder uint8

// The holders. A's is the disk that is imaged.
const (
	Nobody Holder = iota
	A
	B
	C
)

// Config is one world to search.
type Config struct {
	Fault  Fault
	Rules  Rule
	Policy Policy
	// Away is recorded as away from the start. With Records, a leader may record one instead.
	Away    Holder
	Records bool
	// Returns lets the original work with a peer although one of the two is recorded as away.
	Returns bool
	// Terms, Entries and PowerCuts bound the search. Entries is at most 2.
	Terms, Entries, PowerCuts uint8
	// SyncFirst makes candidates and leaders sync before they send, unlike the product.
	SyncFirst bool
	// CalmCuts lets a peer lose power only once it has had time to save what it remembers.
	CalmCuts bool
}

func (c *Config) has(rule Rule) bool { return c.Rules&rule != 0 }

// The machines. The original and the double share a replica.
const (
	original = iota
	peerB
	peerC
	double
	machines
)

func replicaID(machine int) Holder { return Holder(machine%double) + A }

func isPeer(machine int) bool { return machine == peerB || machine == peerC }

const (
	maxEntries = 2
	maxBoots   = 6
	anyRank    = 255
)

// entry stands for a value by who proposed it, and when. It may also record a holder as away.
type entry struct {
	term, machine uint8
	away          Holder
}

type log struct {
	length  uint8
	entries [maxEntries]entry
}

// rank orders logs as Raft's vote does.
func (l log) rank() uint8 {
	if l.length == 0 {
		return 0
	}
	return l.entries[l.length-1].term*(maxEntries+1) + l.length
}

// raft is what Raft must keep on disk.
type raft struct {
	term uint8
	vote Holder
	log  log
}

// mark names one completed sync of one boot. Total counts the syncs of all boots.
type mark struct{ boot, count, total uint8 }

// chain holds the syncs completed by each boot in a disk's past.
type chain [maxBoots]uint8

func (c chain) total() (sum uint8) {
	for _, count := range c {
		sum += count
	}
	return sum
}

// Only the replica that goes back in time needs a chain, and only its peers a witness.
type disk struct {
	raft    raft
	chain   chain
	witness mark
	retired bool
	// doubted is set from a reboot until the disk has been shown to lack nothing.
	doubted bool
}

type phase uint8

const (
	off phase = iota
	calling
	follower
	candidate
	leader
)

type machine struct {
	disk disk

	// A power cut clears the rest.
	phase   phase
	raft    raft
	boot    uint8
	witness mark
	// answers has, for B and C, one more than the rank of its log when it answered this boot.
	answers [2]uint8
	backed  bool  // as candidate: a peer has granted its vote
	acked   uint8 // as leader: the most entries that a peer has confirmed
}

type state struct {
	machines         [machines]machine
	imaged, doubled  bool
	boots, powerCuts uint8
	// leaving is the holder that a leader has proposed to record as away, and away the one whose
	// record is saved. Everyone knows of that at once, which can only admit more.
	leaving, away Holder
	// saved holds what the Body has acknowledged, and broken is set once it contradicts itself.
	saved  [maxEntries]entry
	broken bool
}

func initial(config *Config) state {
	s := state{leaving: config.Away, away: config.Away}
	for m := range double {
		s.machines[m].phase = follower
	}
	s.machines[original].disk.chain[0] = 1
	if config.Fault == EmptyDisk { // any mark at all would expose it, so start before the peers have one
		return s
	}
	for _, m := range []int{peerB, peerC} {
		s.machines[m].witness = mark{count: 1, total: 1}
		s.machines[m].disk.witness = s.machines[m].witness
	}
	return s
}
