package api

import (
	"encoding/json"
	"time"

	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/version"
)

// Status is what one host knows of one Body.
type Status struct {
	Body     string `json:"body"`
	Ancestor string `json:"ancestor,omitempty"`
	// Host is the member that answered.
	Host    string `json:"host"`
	Program string `json:"program,omitempty"`
	Epoch   uint64 `json:"epoch"`
	// Majority says whether this host can get work saved. If not, Reason says why.
	Majority bool   `json:"majority"`
	Reason   string `json:"reason,omitempty"`
	Leader   string `json:"leader"`
	// Holders are those of this epoch. During a change, a majority of Outgoing must agree too.
	Holders  []string       `json:"holders"`
	Outgoing []string       `json:"outgoing_holders,omitempty"`
	Standbys []string       `json:"standbys"`
	Members  []MemberStatus `json:"members"`
	// Screens has those that are paired.
	Screens []Screen `json:"screens,omitempty"`
	// Placement gives the host or screen of each placed component, and Refused the reason for the others.
	Placement map[string]string `json:"placement"`
	Refused   map[string]string `json:"refused"`
	// Paused gives the reason for each clock or loop that waits for the Body to have room.
	Paused map[string]string `json:"paused,omitempty"`
	// Troubles lists all that needs the owner's attention.
	Troubles []Trouble `json:"troubles"`
	// Undecided names the joins of a program from before version 6 that a deploy would refuse without if_stuck. They let others pass.
	Undecided []string `json:"undecided_joins,omitempty"`
	// Survives counts the further holders that can be lost. When it is 0, Advice says what to do.
	Survives int    `json:"survives"`
	Advice   string `json:"advice,omitempty"`
	// StopsUnknown is set if the leader did not say in time which components would stop with each member.
	StopsUnknown bool `json:"stops_unknown,omitempty"`
	// Wait is set while the Body waits after a reboot.
	Wait *Wait `json:"wait,omitempty"`
	// SleepRisk says how the Body depends on members that sleep, and what would mend that.
	SleepRisk string `json:"sleep_risk,omitempty"`
	// DiskRisk says what a dead disk would cost, if the owner has chosen one holder, or one holds alone beside a remote holder.
	DiskRisk string `json:"disk_risk,omitempty"`
	// SealedCopy is set if the Body has a blind holder.
	SealedCopy *SealedCopy `json:"sealed_copy,omitempty"`
	// Settled is set when the plan covers the deployed program and every member that is up, and
	// no change of holders is due.
	Settled bool `json:"settled"`
	// PlanLags is set in its place if every component runs, and the plan is out of date only about members that run nothing.
	// A leader with many busy Bodies leaves it so for up to a minute.
	PlanLags bool `json:"plan_lags,omitempty"`
	// Disk says why this host's copy of the log is not in use. If Vouchable, vouching restores it.
	Disk      string `json:"disk,omitempty"`
	Vouchable bool   `json:"vouchable,omitempty"`
	// Version is the Body's. Upgrade is set while a member can run a later one, which the Body has yet to take.
	Version version.Number `json:"version"`
	Upgrade *Rollout       `json:"upgrade,omitempty"`
	// Address is set if the Body has one.
	Address *Address `json:"address,omitempty"`
	// Copy is set while this host is receiving the Body's state.
	Copy *Progress `json:"copy,omitempty"`
	// Fetching is the size of the saved large or waiting values that this host should hold, and has yet to get.
	Fetching int64 `json:"fetching_bytes,omitempty"`
}

// ScreenPrefix stands before a screen's name where a host's could be.
const ScreenPrefix = "screen:"

// Screen is a browser that shows displays while its page is visible.
type Screen struct {
	Name   string   `json:"name"`
	Offers []string `json:"offers"`
	// Via is the member that serves it, and is empty unless it is Open.
	Open  bool     `json:"open"`
	Via   string   `json:"via,omitempty"`
	Shows []string `json:"shows,omitempty"`
}

// Rollout says what a Body waits for before it goes to a new version.
type Rollout struct {
	To version.Number `json:"to"`
	// WaitsFor names the members that are not known to run that version, and Advice says what to do about them.
	WaitsFor []string `json:"waits_for"`
	Advice   string   `json:"advice,omitempty"`
}

// Progress says how many bytes of about Total are done.
type Progress struct {
	Bytes int64 `json:"bytes"`
	Total int64 `json:"total"`
}

// MemberStatus describes one member.
type MemberStatus struct {
	Name   string   `json:"name"`
	Key    string   `json:"key"`
	Offers []string `json:"offers"`
	Addrs  []string `json:"addrs"`
	Up     bool     `json:"up"`
	// Version is the highest that the member can run, as last heard, or 0 if it has not been heard since format 3.
	Version version.Number `json:"version"`
	// Role is "holder", "standby" or "member".
	Role     string `json:"role"`
	Retiring bool   `json:"retiring,omitempty"`
	// Remote marks a remote holder, which only keeps the Body's data and votes.
	Remote bool `json:"remote,omitempty"`
	// Blind marks a remote holder that cannot read that data.
	Blind bool `json:"blind,omitempty"`
	// Sleeper marks a member that has a battery, or has slept or come back from a long absence in the last days.
	Sleeper bool `json:"sleeper,omitempty"`
	// Unconfirmed marks one that a removed device let in, and that the owner has yet to keep.
	Unconfirmed bool `json:"unconfirmed,omitempty"`
	// Stops is nil if nothing would stop with the member, or there is no majority.
	Stops *Stops `json:"stops,omitempty"`
	// Declines marks a member whose host does not want to hold.
	Declines bool `json:"declines,omitempty"`
	// Disk says what is wrong with the member's disk, such as "nearly full".
	Disk string `json:"disk,omitempty"`
	// Problem is why this host's last attempt to dial a member that is down failed.
	Problem string `json:"problem,omitempty"`
	// Via names the member through which this host reaches it, if there is no direct way.
	Via string `json:"via,omitempty"`
	// Log is where the member's copy ends. It is given only while those in reach are no majority.
	Log *LogEnd `json:"log,omitempty"`
}

// LogEnd is the last entry of a log. A higher Term is further on, and within a Term a higher Index.
type LogEnd struct {
	Index uint64 `json:"index"`
	Term  uint64 `json:"term"`
}

// Location says where a member of a host's Bodies is now.
type Location struct {
	Member string `json:"member"`
	Addr   string `json:"addr"`
}

// Plan says where the components run, and why.
type Plan struct {
	Body       string   `json:"body"`
	Epoch      uint64   `json:"epoch"`
	Cause      string   `json:"cause"`
	Leader     string   `json:"leader"`
	Hosts      []string `json:"hosts"`
	Components []Placed `json:"components"`
}

// Placed is one component in a Plan. Host is empty if the component is refused.
type Placed struct {
	Name  string   `json:"name"`
	Kind  string   `json:"kind"`
	From  []string `json:"from,omitempty"`
	Needs []string `json:"needs,omitempty"`
	Host  string   `json:"host,omitempty"`
	Why   string   `json:"why"`
}

// History is the continuity chain: the first record and the most recent ones.
type History struct {
	Staleness
	Body string `json:"body"`
	// Verified is set once the hashes have been checked.
	Verified bool     `json:"verified"`
	Records  []Record `json:"records"`
}

// Record is one link of the chain. Hash is the SHA-256 of Record, exactly as given.
type Record struct {
	Height  uint64    `json:"height"`
	Time    time.Time `json:"time"`
	Hash    string    `json:"hash"`
	Kind    string    `json:"kind"`
	Summary string    `json:"summary"`
	Record  string    `json:"record"`
}

// Losses lists readings that were never saved, and actions that may or may not have happened.
type Losses struct {
	Staleness
	Losses []Loss `json:"losses"`
	// Cleared holds the reports whose host has since said that no reading was lost.
	Cleared []Loss `json:"cleared,omitempty"`
	// Unseen holds the latest report of each reason for which a source may have missed readings.
	Unseen []Unseen `json:"unseen,omitempty"`
	Doubts []Doubt  `json:"doubts"`
	// Summed counts older reports, for which the lists had no room.
	Summed []LossSum `json:"summed,omitempty"`
	// DroppedFailures counts the failed values that the error stream let go unread.
	DroppedFailures uint64 `json:"dropped_failures,omitempty"`
}

// Loss says that a source's readings from First on are lost: up to Last, if its host has said so.
type Loss struct {
	Component string `json:"component"`
	Host      string `json:"host"`
	// Tenure names the stay of the source on that host; readings are numbered within it.
	Tenure uint64    `json:"tenure"`
	Epoch  uint64    `json:"epoch"`
	Time   time.Time `json:"time"`
	First  uint64    `json:"first"`
	Last   uint64    `json:"last,omitempty"`
	Exact  bool      `json:"exact"`
}

// LossSum stands for some of a source's older reports. Without a Component, it is of all sources that have none of their own.
type LossSum struct {
	Component string `json:"component,omitempty"`
	// Either Readings counts those that are known to be lost, or Possible counts the reports of possible losses.
	Readings uint64    `json:"readings,omitempty"`
	Possible uint64    `json:"possible,omitempty"`
	Since    time.Time `json:"since"`
}

// Unseen says that readings may not have reached a source, and that nothing can tell.
type Unseen struct {
	Component string    `json:"component"`
	Cause     string    `json:"cause"`
	Time      time.Time `json:"time"`
	// Certain is set if this is instead the count of what a display has dropped.
	Certain bool `json:"certain,omitempty"`
}

// Doubt is a value that an effect claimed and never confirmed.
type Doubt struct {
	Component string `json:"component"`
	Seq       uint64 `json:"seq"`
	Host      string `json:"host"`
	Epoch     uint64 `json:"epoch"`
	// Cause is the start of the error that left the action in doubt. It is empty if the host was lost.
	Cause string `json:"cause,omitempty"`
	// NotDone is set once the host has said that it never acted.
	NotDone bool            `json:"not_done,omitempty"`
	Value   json.RawMessage `json:"value,omitempty"`
}

// Traffic counts what has passed through each component, by name.
type Traffic struct {
	Staleness
	StoredBytes int64           `json:"stored_bytes"`
	Components  map[string]Flow `json:"components"`
}

// Flow counts the values that one component has consumed, emitted, and has yet to.
type Flow struct {
	In             uint64 `json:"in"`
	Out            uint64 `json:"out"`
	Waiting        uint64 `json:"waiting"`
	Unacknowledged uint64 `json:"unacknowledged"`
	StateBytes     int64  `json:"state_bytes"`
	Timers         int    `json:"timers"`
	Failed         uint64 `json:"failed"`
}

// Deployment says what a deploy changed, or would change.
type Deployment struct {
	Deployed bool `json:"deployed"`
	// Kept lists the components that stay as they are.
	Kept    []string        `json:"kept"`
	Changes []record.Change `json:"changes"`
	// Strangers lists the people and screens that the program names, and that no sign-in has.
	Strangers []string `json:"strangers,omitempty"`
}

// Discarding lists the components whose saved data would go.
func (d *Deployment) Discarding() []string {
	var names []string
	for _, change := range d.Changes {
		if len(change.Discards) > 0 {
			names = append(names, change.Component)
		}
	}
	return names
}

// Verify checks that the records chain up from the Body's identity, and sets Verified.
func (h *History) Verify() error {
	var id ident.Body
	if err := id.UnmarshalText([]byte(h.Body)); err != nil {
		return err
	}
	links := make([]record.Link, len(h.Records))
	for i, r := range h.Records {
		links[i] = record.Link{Height: r.Height, Time: r.Time.UnixNano(), Record: []byte(r.Record)}
		if err := links[i].Hash.UnmarshalText([]byte(r.Hash)); err != nil {
			return err
		}
	}
	err := record.Verify(id, links)
	h.Verified = err == nil
	return err
}

// Staleness is part of the reports that a host gives even without a majority.
type Staleness struct {
	// Stale is set if the host reached no leader, and answered from its own copy.
	Stale bool `json:"stale,omitempty"`
}

// IsStale returns Stale.
func (s Staleness) IsStale() bool { return s.Stale }
