// Package model checks the rules for empty, old and cloned disks by exhaustive search.
//
// Three holders run a small Raft. The disk of one, the original, is imaged at any moment, and
// the image is later started as its double. Any message may be lost, so every partition is
// covered, and any machine may lose power. The model shares no code with the product.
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
	// OneCreation lets only the boot that the log names create a seat.
	OneCreation Rule = 1 << iota
	// FileIdentity retires a seat whose files are not the originals.
	FileIdentity
	// MachineIdentity retires a seat whose files are on other hardware.
	MachineIdentity
	// SyncMarker retires a seat whose files hold fewer syncs than this machine saw completed.
	SyncMarker
	// RollCall keeps a starting replica out of Raft until enough members have greeted it.
	RollCall
	// Witness retires a seat whose chain does not cover the mark that a greeter remembers.
	Witness
	// BootChain compares marks boot by boot. Without it only the totals of syncs are compared.
	BootChain
	// SaveWitness puts the remembered marks in each of a member's own writes.
	SaveWitness
	// Refuse drops Raft traffic from a boot whose chain does not cover the remembered mark.
	Refuse
	// RetireForGood makes retirement outlast a restart.
	RetireForGood
	// AnnounceAfterSync counts a write in the mark only once it is durable.
	AnnounceAfterSync
	// Floor stops a started replica from backing a log behind one that a greeter reported.
	Floor
	// SaveBoot makes a member save the mark of a new boot before it greets that boot.
	SaveBoot
	// Inquiry makes a greeter ask the peer that it hears, who judges and remembers the boot too.
	Inquiry
	// PassFloor makes the greeter pass on where that peer's log ends.
	PassFloor
	// Recollect makes a restarted peer refuse what the other peer's mark refutes.
	Recollect

	// AllRules is every rule.
	AllRules = Recollect<<1 - 1
)

// Quorum says whose greetings end a roll call.
type Quorum int

// The quorums.
const (
	// Majority is the default: either peer will do.
	Majority Quorum = iota
	// Everyone is strict mode, and also the default when all members are reachable.
	Everyone
	// Informed is Majority, except that a peer who knows more than the two others is never the
	// absent one. No host could follow it: it cuts the admitted gap out of the search.
	Informed
	// Unsplit is Majority while the two peers hear each other, as with any fault short of a
	// complete split. Only here do inquiries count.
	Unsplit
)

// Config is one world to search.
type Config struct {
	Fault  Fault
	Rules  Rule
	Quorum Quorum
	// Terms, Entries and PowerCuts bound the search. Entries is at most 2.
	Terms, Entries, PowerCuts uint8
	// SyncFirst makes candidates and leaders sync before they send, unlike the product.
	SyncFirst bool
	// CalmCuts lets a peer lose power only once it has had time to save what it remembers.
	CalmCuts bool
	// Stalls makes a peer answer an inquiry from memory, as it does when its disk takes no writes.
	Stalls bool
}

func (c *Config) has(rule Rule) bool { return c.Rules&rule != 0 }

// The machines. The original and the double share a seat.
const (
	original = iota
	peerB
	peerC
	double
	machines
)

func seat(machine int) uint8 { return uint8(machine%double) + 1 }

func otherPeer(peer int) int { return peerB + peerC - peer }

func isPeer(machine int) bool { return machine == peerB || machine == peerC }

const (
	maxEntries = 2
	maxBoots   = 5
)

// entry stands for a value by who proposed it, and when.
type entry struct{ term, machine uint8 }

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
	term, vote uint8
	log        log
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

// Only the seat that goes back in time needs a chain, and only its peers a witness.
type disk struct {
	raft    raft
	chain   chain
	witness mark
	retired bool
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
	hearsay mark  // the other peer's witness when this one started
	greeted uint8 // a bit for each peer that has answered, itself or through the other
	floor   uint8
	backed  bool  // as candidate: a peer has granted its vote
	acked   uint8 // as leader: the most entries that a peer has confirmed
}

type state struct {
	machines         [machines]machine
	imaged, doubled  bool
	boots, powerCuts uint8
	// saved holds what the Body has acknowledged, and broken is set once it contradicts itself.
	saved  [maxEntries]entry
	broken bool
}

func initial(fault Fault) state {
	var s state
	for m := range double {
		s.machines[m].phase = follower
	}
	s.machines[original].disk.chain[0] = 1
	if fault == EmptyDisk { // any mark at all would expose it, so start before the peers have one
		return s
	}
	for _, m := range []int{peerB, peerC} {
		s.machines[m].witness = mark{count: 1, total: 1}
		s.machines[m].disk.witness = s.machines[m].witness
	}
	return s
}
