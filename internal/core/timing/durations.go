// Package timing holds the protocol's durations, and the round in which a member acts on them.
//
// A duration may decide how soon something happens, and never what the Body accepts.
package timing

import "time"

// A member's rounds.
const (
	// IdlePoll is how often a member with nothing to do looks at its clocks.
	IdlePoll = 10 * time.Second
)

// Judging peers and disks.
const (
	// UnsteadyFor is how long a loss counts against a member.
	UnsteadyFor = 30 * time.Second
	// SteadyTime in touch shows that a member's links have stopped flapping.
	SteadyTime = 2 * time.Second
	// A replica whose oldest write is older than StallTime counts as absent.
	StallTime = 2 * time.Second
)

// Elections.
const (
	// KeeperWait is how long a new leader without the Body's time waits for a member that may have kept it.
	KeeperWait = time.Second
	// A holder gives each one that ranks before it a round trip and Stagger to stand.
	Stagger = 30 * time.Millisecond
	// A holder that would rather not lead gives the others this long first.
	Reluctance = 300 * time.Millisecond
	// FreshDoubt is how long a leader that was wedged would rather that any other holder led.
	FreshDoubt = 5 * time.Second
	// Each failed campaign doubles the wait, from FirstBackoff, to suit slow links and disks.
	FirstBackoff = 60 * time.Millisecond
	MaxBackoff   = time.Second
	// WedgeTime without a commit makes the leader resign, if links to holders have broken meanwhile.
	WedgeTime = time.Second
)

// Plans.
const (
	// Slack is what a member that is in touch is given to answer, beyond its round trip.
	Slack = 250 * time.Millisecond
	// MaxRoundTrip is the longest that any wait allows for: that of a go-between over two of the longest links.
	MaxRoundTrip = time.Second
	// A member that returns is planned for after ReturnDelay, doubled for each recent loss.
	ReturnDelay    = 20 * time.Millisecond
	MaxReturnDelay = 2 * time.Second
	// A loss within LossSpread of the last, or of an election, is planned for after LossGather.
	LossSpread = 500 * time.Millisecond
	LossGather = 120 * time.Millisecond
)

// Tunnels.
const (
	// A tunnel that is refused or ends young is tried again after TunnelRetry, doubled each time up to MaxTunnelRetry.
	TunnelRetry    = 50 * time.Millisecond
	MaxTunnelRetry = time.Second
	// TunnelPatience is how long the far end has to answer a new tunnel, or to leave one for a direct session.
	TunnelPatience = 1500 * time.Millisecond
)

// Effects.
const (
	// FirstLease is that of a claim made before any has been timed.
	FirstLease = time.Second
	// LeaseMargin is what a lease has beyond the time to save two claims, and MaxLease bounds it.
	LeaseMargin = 200 * time.Millisecond
	MaxLease    = 10 * time.Second
)

// FounderInterval passes between a host's calls on removed founders, whose Bodies take turns.
const FounderInterval = 5 * time.Second

// Changes of holders.
const (
	// PostponeTime bounds how long a replica's catching up waits for a backlog to go, so that it is not swapped for lagging.
	PostponeTime = SwapAfter * 3 / 5

	// A holder is swapped after SwapAfter of silence, if there is a standby. After ShrinkAfter
	// five become three, or a member without storage stands in, which costs a copy of the state.
	SwapAfter   = 10 * time.Second
	ShrinkAfter = 5 * time.Minute
	// A member that is missed for SleeperAfter is a sleeper, until it has had no such absence for WakefulAfter.
	SleeperAfter = 5 * time.Minute
	WakefulAfter = 3 * 24 * time.Hour
	// A replica is caught up if it has all that was saved CatchUpTime and two round trips ago.
	CatchUpTime = time.Second
	// Whether it gains on the log is judged after each ChaseSpell. If slowing the log did not help, that is tried again after ChaseRetry.
	ChaseSpell = 2500 * time.Millisecond
	ChaseRetry = 30 * time.Second
	// After LongChase the load also yields to a standby, and to a replica that gains only slowly.
	LongChase = 10 * time.Second
	// RedialTime is what any holder gets after an election, in case the new leader was the one away.
	RedialTime = time.Second
	// The holders are reviewed every ReconfigInterval while a standby is catching up, and every
	// KeepInterval while the log grows.
	ReconfigInterval = 100 * time.Millisecond
	KeepInterval     = time.Second
	// ScreenPatience is how long values beyond a display's count wait for the screen that has it.
	ScreenPatience = 30 * time.Second
	// While values flow, the leader looks for those past their keep every ExpiryInterval, and has the replicas compare their states every AuditInterval.
	ExpiryInterval = 10 * time.Second
	AuditInterval  = time.Minute
	// A term's first audit comes after FirstAudit: too late to slow the recovery, and soon enough for a lead that keeps changing.
	FirstAudit = 10 * time.Second
)

// Commits.
const (
	// HoldTime is the longest that an entry waits for steps that would share its commit, and
	// RideTime the longest that it waits for values that may or may not come.
	HoldTime = 50 * time.Millisecond
	RideTime = 5 * time.Millisecond
	// StampTime is the longest that the leader gives new values the same time.
	StampTime = 500 * time.Microsecond
	// LingerTime is the longest that an unhurried command waits for another record's commit.
	LingerTime = 2 * time.Second
	// UnwatchDelay is how long a stream stays written for a tap that may be coming back.
	UnwatchDelay = 30 * time.Second
)

// Refusals.
const (
	// StuckTime without a commit makes the leader refuse new values.
	StuckTime = 2 * time.Second
	// Without a leader, the gateway holds work for ElectionPatience if a majority is in touch.
	// Otherwise it gives up after MinorityPatience, or StartPatience while links are coming up.
	ElectionPatience = 4 * time.Second
	MinorityPatience = 250 * time.Millisecond
	StartPatience    = 1500 * time.Millisecond
)

// Large values.
const (
	// PieceQueue is about how long a queue pieces may build in the network.
	PieceQueue = 100 * time.Millisecond
	// PieceRetry is how soon a link that is not taking pieces is looked at again.
	PieceRetry = time.Millisecond
	// PiecePatience is how long pieces are awaited from one peer, or from the disk, before others are asked too.
	PiecePatience = time.Second
	// BlobPatience is how long a blob that nobody asks for stays reserved or in memory, in case somebody does again.
	BlobPatience = 30 * time.Second
)

// The Body's time.
const (
	// QuickTrip is the longest round trip whose answer is taken as the time.
	QuickTrip = 400 * time.Millisecond
	// FarTrip is the longest that distance alone is expected to make one over a single link.
	FarTrip = 550 * time.Millisecond
	// ClockInterval is how often the Body's time is checked and passed on, against drift.
	ClockInterval = 10 * time.Minute
	// Calendar clocks within ClockTolerance of each other agree.
	ClockTolerance = 2 * time.Second
	// A calendar that moves by over ClockNudge is announced, and a lag that grows by so much is worth a plan.
	ClockNudge = 100 * time.Millisecond
	// OutageMargin is the most that the calendars can gain on the Body's time without a plan recording it: a nudge that
	// is too small to announce, a lag that is too small to plan for, and the delay of the greeting that tells of them.
	OutageMargin = 2*ClockNudge + QuickTrip
	// A time that is ahead by up to MaxEase runs slow for a while. It does not step back, which could
	// bring a date round twice.
	MaxEase = time.Minute
	// LoneJumpDelay is how long the only calendar clock must insist before it is believed.
	LoneJumpDelay = 10 * time.Minute
)

// Troubles.
const (
	// TroubleInterval is how often, at most, the leader works out the Body's troubles again.
	TroubleInterval = 250 * time.Millisecond
	// TroublePatience is how long an effect must fail on one value, or a host be overloaded, to be listed.
	TroublePatience = 10 * time.Second
	// NewsPatience is how long a trouble must last, or stay away, before a program hears of that.
	NewsPatience = 30 * time.Second
	// NewsMemory is how soon after its end a trouble must return to count as a relapse, and the longest that its end is then held back.
	NewsMemory = time.Hour
)

// Followers that no commit waits for. journal/rounds.md has the measurements.
const (
	// BatchTime is the longest that entries are withheld from them.
	BatchTime = 100 * time.Millisecond
	// They get them sooner if a commit takes twice its usual time, and MinHedge. Where that
	// would be over MaxHedge, nothing is withheld.
	MinHedge = 2 * time.Millisecond
	MaxHedge = 14 * time.Millisecond
	// On a host with many busy Bodies, waves are further apart and commits less even. SharedBatchTime and SharedHedge then take
	// the places of BatchTime and MinHedge, however slow commits are. See journal/rested-fleet.md.
	SharedBatchTime = 500 * time.Millisecond
	SharedHedge     = 60 * time.Millisecond
	// RaceInterval is how often the quickest followers are chosen anew.
	RaceInterval = time.Second
)
