package bodyline

import (
	"github.com/hearthnet/bodyline/internal/client"
	"github.com/hearthnet/bodyline/internal/client/protocol"
	"github.com/hearthnet/bodyline/internal/core/body"
	"github.com/hearthnet/bodyline/internal/core/record"
)

// Connect makes a Client for one Body. It dials when first used, and moves to another member
// whenever its host fails.
func Connect(options Options) (*Client, error) { return client.Connect(options) }

// Queue is Send for many values, and returns the number of the first. They leave with the client's
// next Dispatch, or after a tenth of a second without one. A host that many Bodies have filled may ask for up to 300 ms.
func Queue[T any](s *Sender, values []T) uint64 { return client.Queue(s, values) }

// Decode appends the values to dst, as encoding/json would read them. Their strings share a buffer
// with others that came at the same time, so clone one that is to be kept for long.
func Decode[T any](dst []T, d Deliveries) ([]T, error) { return client.Decode(dst, d) }

type (
	// Options say which Body to reach, and with what credential.
	Options = client.Options
	// Client is a way into one Body. Its senders and receivers share one connection.
	Client = client.Client

	// Page chooses a part of a component's state.
	Page = client.Page

	// Sender feeds one input. Its values are saved in order, and none twice.
	Sender = client.Sender
	// SenderOptions configure a Sender.
	SenderOptions = client.SenderOptions
	// Outcome reports on one value that was sent.
	Outcome = client.Outcome
	// Outcomes reports on consecutive values that ended alike.
	Outcomes = client.Outcomes
	// Fate is how a value ended.
	Fate = client.Fate

	// Receiver follows an output or a connection, and gives each value once and in order.
	Receiver = client.Receiver
	// ReceiverOptions configure a Receiver.
	ReceiverOptions = client.ReceiverOptions
	// Delivery is one saved value.
	Delivery = client.Delivery
	// Deliveries is saved values that came together. Decode reads them.
	Deliveries = client.Deliveries
)

// The fates of a value.
const (
	Saved   = client.Saved   // it is on the disks of a majority of holders
	Refused = client.Refused // it never entered the Body
	Lost    = client.Lost    // the Body moved past it, so it will never be saved
	Unknown = client.Unknown // an attempt went unanswered, so it may be saved or not
)

// Reports.
type (
	// Status is what one host knows of a Body.
	Status = protocol.Status
	// Address says who has the Body's one address, and AddressMember what one member can do for it.
	Address       = protocol.Address
	AddressMember = protocol.AddressMember
	// MemberStatus describes one member.
	MemberStatus = protocol.MemberStatus
	// Trouble is one thing about a Body that its owner should see.
	Trouble = protocol.Trouble
	// Dismissal lists the troubles that were dismissed.
	Dismissal = protocol.Dismissal
	// Progress says how far a copy of the state has come.
	Progress = protocol.Progress
	// Plan says where the components run, and why.
	Plan = protocol.Plan
	// Placed is one component in a Plan.
	Placed = protocol.Placed
	// History is the continuity chain.
	History = protocol.History
	// Record is one link of the chain.
	Record = protocol.Record
	// Losses lists lost readings, and actions that are in doubt.
	Losses = protocol.Losses
	// Loss is readings that a source took but the Body never saved.
	Loss = protocol.Loss
	// LossSum counts a source's older reports of losses.
	LossSum = protocol.LossSum
	// Unseen is a reason for which readings may not have reached a source.
	Unseen = protocol.Unseen
	// Doubt is a value that an effect claimed and never confirmed.
	Doubt = protocol.Doubt
	// Traffic counts what has passed through each component.
	Traffic = protocol.Traffic
	// Flow is one component's Traffic.
	Flow = protocol.Flow
)

// Commands and their results.
type (
	// DeployRequest carries a program and the files that it names.
	DeployRequest = protocol.DeployRequest
	// Deployment says what a deploy changed, or would change.
	Deployment = protocol.Deployment
	// Versions lists the programs that a Body keeps.
	Versions = protocol.Versions
	// Version is one of them, and Program its text and files.
	Version = protocol.Version
	Program = protocol.Program
	// Change says what a deploy does to one component.
	Change = record.Change
	// Invitation lets one host join.
	Invitation = protocol.Invitation
	// Enrolment makes a host a member of a Body.
	Enrolment = protocol.Enrolment
	// Membership is a host's place in one Body.
	Membership = protocol.Membership
	// Token is a client's credential for one Body.
	Token = protocol.Token
	// Removal retires a member, and Revocation ends a token.
	Removal    = protocol.Removal
	Revocation = protocol.Revocation
	// Ended lists the tokens and invites that ended with a member or token.
	Ended = protocol.Ended
	// ReleaseRequest lets a recovered Body act, and Release says what that left in doubt.
	ReleaseRequest = protocol.ReleaseRequest
	Release        = protocol.Release
	// Contact says where a member is, and by which key to know it.
	Contact = protocol.Contact
	// Role is what a Token allows.
	Role = protocol.Role
	// Settlement decides values in doubt.
	Settlement = protocol.Settlement
	// Verdict is the decision in a Settlement.
	Verdict = record.Verdict
	// Settings are the owner's choices for the whole Body.
	Settings = protocol.Settings
	// Relays describes the relays that a Body names, with a RelayStatus for each.
	Relays = protocol.Relays
	// RelayStatus says whether a host can be reached through one relay, and at which address.
	RelayStatus = protocol.RelayStatus
	// SettingsChange changes the settings that it sets.
	SettingsChange = protocol.SettingsChange
)

// The roles. From Watch on, each allows everything that the one before does.
const (
	Hook  = protocol.Hook  // only webhooks to the input that the token is named after
	Watch = protocol.Watch // reports and taps
	Use   = protocol.Use   // senders and receivers
	Owner = protocol.Owner // everything that a member may do, but for what only a host's operator decides
)

// The verdicts.
const (
	Done    = record.Done    // the action happened
	NotDone = record.NotDone // only a host says this: it did not happen, and the value is kept for the owner
	Retry   = record.Retry   // act on the value again
	Drop    = record.Drop    // give it up
)

type (
	// Error says why the Body did not do something. If Unsure is set, it may have after all.
	Error = protocol.Error
	// Code classifies an Error.
	Code = body.Code
)

// The codes.
const (
	Rejected    = body.Rejected        // the request is wrong
	Busy        = body.Busy            // a limit was reached, or the component is not placed
	Closed      = body.Closed          // the sender, receiver or stream is superseded or gone
	Unavailable = body.Unavailable     // no majority could be reached
	Denied      = protocol.Denied      // the credential is missing, unknown or revoked
	Forbidden   = protocol.Forbidden   // the token's role does not allow it
	Invalid     = protocol.Invalid     // the program has mistakes
	Unconfirmed = protocol.Unconfirmed // the deploy would discard data that Discard does not name
)
