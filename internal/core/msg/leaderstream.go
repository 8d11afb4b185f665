package msg

import (
	"encoding/json"
	"slices"

	"github.com/hearthnet/bodyline/internal/core/credit"
	"github.com/hearthnet/bodyline/internal/core/lag"
	"github.com/hearthnet/bodyline/internal/core/query"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/screen"
	"github.com/hearthnet/bodyline/internal/core/service"
	"github.com/hearthnet/bodyline/internal/core/version"
)

// What a member sends up its leader stream. Each item is its kind, a number and a payload.
const (
	UpHello      = iota + 1 // a hello, first and after each change
	UpProgram               // asks for the deployed program
	UpSubmit                // operation; a Command
	UpAsk                   // operation; a Question
	UpSend                  // the first of as many operations as it has batches; a Wave's Sends
	UpResend                // the same, for values that may be in the log already
	UpAcks                  // operation; a record.Acks
	UpFollow                // subscription; a followRequest
	UpCredit                // subscription; bytes
	UpUnfollow              // subscription
	UpStep                  // epoch; a step record
	UpOpen                  // epoch; feed, stream, next, credit
	UpRefill                // epoch; feed, bytes
	UpClose                 // epoch; feed
	UpFetch                 // epoch; component, keys
	UpAwaitSteps            // epoch; the steps whose saving the runner waits for
	UpArrived               // bytes of values that have come down

	UpShip     // epoch; a step record that may name blobs, and that later steps may pass
	UpHoldings // the member's Holdings
	UpStarved  // subscription; a value whose blob nobody in touch has

	UpTime    // asks for the time
	UpInquire // epoch; a question of the runner's own
	UpCaller  // the Caller of the operations that follow, or null
	UpBroker  // an MQTT listener; a brokerlink.Wave

	UpBrokerArrived // bytes of DownBroker that have come
	UpShelf         // a blind holder's listing; see package depot
	UpPrepared      // the number of a DownPrepare, whose program is built or cannot be
	UpEcho          // epoch; pieces of a step record, and between each two the position of a kept chunk whose values belong there
	UpForget        // how many kept chunks, from the oldest on, no step will name
)

// What the leader sends down.
const (
	DownView       = iota + 1 // a View
	DownProgram               // a program
	DownTime                  // has the member ask for the time again
	DownHealth                // why the leader cannot save, or nothing
	DownReply                 // operation; a reply
	DownSaved                 // the first of some consecutive operations; how many, and the epoch in which all of each was saved
	DownChunk                 // subscription; a chunk
	DownEnded                 // subscription; an Error
	DownStart                 // epoch; where the member's components stand
	DownFeed                  // epoch; feed, chunk
	DownStepsSaved            // epoch; steps, log index, bytes that the Body has room for
	DownWatch                 // epoch; stream, whether watched
	DownFetched               // epoch; component, keys and values
	DownStartPiece            // epoch; the beginning of a long downStart
	DownHold                  // epoch; the components whose timers must wait
	DownPlan                  // epoch; its plan, ahead of a start that does not wait for it to be saved
	DownFirst                 // epoch; stream, a chunk that the runner is about to ask for
	DownTroubles              // the whole list
	DownPath                  // the quickest commit; whether a flood has the Body to itself; a flag that only earlier releases set; whether its leader is crowded; whether followers need only sync

	DownLanded  // epoch, whose next shipped step is in the log
	DownShipped // epoch; the log index by which such a step is saved
	DownGone    // subscription that has starved; the last value that is no longer kept

	DownTimeAnswer // answers upTime or a new leader stream: the term that started the steady time; its reading, its setbacks, how long the question was held
	DownInquired   // epoch; answers UpInquire
	DownBroker     // an MQTT listener; a brokerlink.Batch
	DownForetold   // a log index; a replica. The next DownBroker counts only once that replica has synced the log so far in this term.
	DownFulfilled  // a log index of a DownForetold, which a majority has saved without that replica
	DownCapped     // epoch; whether histories must keep their size

	DownBrokerArrived // bytes of UpBroker that have come
	DownReturn        // epoch; a briefing.Return, ahead of the start or DownHold that it is for
	DownShelf         // that listing; orders for sealed blobs
	DownScreens       // a screen.Roster
	DownPrepare       // a number; a program that may soon be deployed, or nothing if it was not
	DownKeptFeed      // a DownFeed whose chunk the leader keeps until UpForget
)

// EchoSince is the first version in which a step names the values that it was fed.
const EchoSince = 7

// Hello is what a leader needs to know to plan for a member.
type Hello struct {
	Condition Condition `json:"condition"`
	Addrs     *[]string `json:"addrs,omitempty"`
	// Stores says that the member has a working disk, and ReplicaID which replica is sound on it.
	Stores    bool   `json:"stores,omitempty"`
	ReplicaID uint64 `json:"seat,omitempty"`
	// Shaky says that the member doubts its own links.
	Shaky bool `json:"shaky,omitempty"`
	// Screens are those that it serves. There are none before version 6.
	Screens []screen.Open `json:"screens,omitempty"`
}

// Holdings is which blobs a member has synced.
type Holdings struct {
	ReplicaID uint64 `json:"seat,omitempty"`
	// Reserved numbers the reservations that it has applied, and has the blobs of.
	Reserved []uint64 `json:"reserved,omitempty"`
	// It has every blob that came into use before the log index LacksSince, or all if that is 0. It is 1 while segments are lacking.
	// Once it has read them all for a change of holders, Height says how far it has applied the chain.
	LacksSince uint64  `json:"lacks_since,omitempty"`
	Height     uint64  `json:"height,omitempty"`
	Missing    Missing `json:"missing,omitzero"`
	// LacksSegments is set from version 6 on.
	LacksSegments bool `json:"lacks_segments,omitempty"`
}

// Missing describes the blobs in use that have for some time been neither on a member's disk nor with any in touch.
type Missing struct {
	Count uint64 `json:"count"`
	// Only says that the member lacks no others.
	Only bool `json:"only,omitempty"`
}

// Has reports whether a reservation is among the Reserved, which are in order.
func (h Holdings) Has(number uint64) bool {
	_, found := slices.BinarySearch(h.Reserved, number)
	return found
}

// Order returns what a command shares with those that it must not pass, as a send does its sender, or 0.
func Order(command *record.Command) uint64 {
	switch {
	case command.Ack != nil:
		return command.Ack.Reader
	case command.Claim != nil:
		return command.Claim.Tenure
	}
	return 0
}

// Reply answers an operation.
type Reply struct {
	Err     *service.Error   `json:"err,omitempty"`
	Result  record.Result    `json:"result,omitzero"`
	Receipt *service.Receipt `json:"receipt,omitempty"`
	Answer  *query.Answer    `json:"answer,omitempty"`
	// Index is where the log stood.
	Index uint64 `json:"index,omitempty"`
}

type FollowRequest struct {
	Follow service.Follow `json:"follow"`
	Credit int            `json:"credit"`
}

// Decode reads a JSON payload.
func Decode[T any](payload []byte) (v T, ok bool) {
	ok = json.Unmarshal(payload, &v) == nil
	return v, ok
}

// AllowedSince is the first version in which a host says what it allows before anyone has recorded that as its offer.
const AllowedSince version.Number = 7

// NotAllowed is the reason for an offer that a host's operator has not made.
const NotAllowed = "only its operator can offer that, with `bodyline offer --add` on that host"

// Condition is what a host currently can and cannot do.
type Condition struct {
	// Addrs is where the host can be dialled. The Member keeps the log's record of it current.
	Addrs []string `json:"-"`
	// Extra holds capabilities that come with the binary, such as custom component kinds.
	Extra []string `json:"extra,omitempty"`
	// Withdrawn gives the reason for each offer that is not real at present.
	Withdrawn map[string]string `json:"withdrawn,omitempty"`
	// Allowed, unless it is nil, lists all that the host's operator lets the Body count on. It is sent from AllowedSince.
	Allowed []string `json:"allowed,omitzero"`
	// Unable gives the reason for each component, by name, that cannot run here at present.
	Unable map[string]string `json:"unable,omitempty"`
	// Capacity bounds the components placed here. Zero means no bound.
	Capacity int `json:"capacity,omitempty"`
	// Declines says that the host does not want to keep the log. The log records that too.
	Declines bool `json:"declines,omitempty"`
	// Withholds says that its operator has not offered storage to this Body. The log records that too.
	Withholds bool `json:"withholds,omitempty"`
	// Full says that the host's disk is too full for new work.
	Full bool `json:"full,omitempty"`
	// DiskShare bounds the Body's state and backlog while this member keeps the log. Zero means no bound.
	DiskShare int64 `json:"disk_share,omitempty"`
	// DiskRoom does the same for want of room on its disk; see credit.DiskLimit.
	DiskRoom int64 `json:"disk_room,omitempty"`
	// DiskFree is about how many bytes are free, or 0 if that is unknown. Spent says that no value at all may be added.
	DiskFree int64 `json:"-"`
	Spent    bool  `json:"spent,omitempty"`
	// Memory is the Body's share of the host's.
	Memory credit.Memory `json:"-"`
	// CallBytes bounds the memory that one call of a component may build. Zero means no bound.
	CallBytes int64 `json:"-"`
	// TimerBytes does so for all of the Body's timers, which also go by Draw, unless that is nil.
	TimerBytes int64        `json:"-"`
	Draw       *credit.Draw `json:"-"`
	// Hunger says how much something other than its own work holds the host up.
	Hunger lag.Hunger `json:"-"`
	// Shared says that it has many busy Bodies, and Crowded that they all queue for a full machine or disk.
	Shared  bool `json:"-"`
	Crowded bool `json:"-"`
	// Calendar is what it knows of its time service.
	Calendar Calendar `json:"-"`
	// MQTT says that the host serves that to devices.
	MQTT bool `json:"mqtt,omitempty"`
	// Noticed is the last epoch after which it knows that the notice of an outage has gone.
	Noticed uint64 `json:"-"`
	// Ceiling, if set, is the newest version to which the host lets the Body rise, since it may yet go back to an older release.
	Ceiling version.Number `json:"-"`
	// Outside says that it needs a relay to reach a majority, so that whatever it did would stop with the relay.
	Outside bool `json:"outside,omitempty"`
	// Leaving says that the host is about to sleep or stop, and wants to hand everything over.
	Leaving bool `json:"leaving,omitempty"`
	// Sleeping says that it leaves because its machine suspends, and Battery that it is a laptop or a phone.
	Sleeping bool `json:"sleeping,omitempty"`
	Battery  bool `json:"battery,omitempty"`
}
