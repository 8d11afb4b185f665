package bodyline

import (
	"github.com/hearthnet/bodyline/api"
	"github.com/hearthnet/bodyline/client"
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
	Status = api.Status
	// Address says who has the Body's one address, and AddressMember what one member can do for it.
	Address       = api.Address
	AddressMember = api.AddressMember
	// MemberStatus describes one member.
	MemberStatus = api.MemberStatus
	// Trouble is one thing about a Body that its owner should see.
	Trouble = api.Trouble
	// Dismissal lists the troubles that were dismissed.
	Dismissal = api.Dismissal
	// Progress says how far a copy of the state has come.
	Progress = api.Progress
	// Plan says where the components run, and why.
	Plan = api.Plan
	// Placed is one component in a Plan.
	Placed = api.Placed
	// History is the continuity chain.
	History = api.History
	// Record is one link of the chain.
	Record = api.Record
	// Losses lists lost readings, and actions that are in doubt.
	Losses = api.Losses
	// Loss is readings that a source took but the Body never saved.
	Loss = api.Loss
	// LossSum counts a source's older reports of losses.
	LossSum = api.LossSum
	// Unseen is a reason for which readings may not have reached a source.
	Unseen = api.Unseen
	// Doubt is a value that an effect claimed and never confirmed.
	Doubt = api.Doubt
	// Traffic counts what has passed through each component.
	Traffic = api.Traffic
	// Flow is one component's Traffic.
	Flow = api.Flow
)

// Commands and their results.
type (
	// DeployRequest carries a program and the files that it names.
	DeployRequest = api.DeployRequest
	// Deployment says what a deploy changed, or would change.
	Deployment = api.Deployment
	// Versions lists the programs that a Body keeps.
	Versions = api.Versions
	// Version is one of them, and Program its text and files.
	Version = api.Version
	Program = api.Program
	// Change says what a deploy does to one component.
	Change = api.Change
	// Invitation lets one host join.
	Invitation = api.Invitation
	// Enrolment makes a host a member of a Body.
	Enrolment = api.Enrolment
	// Membership is a host's place in one Body.
	Membership = api.Membership
	// Token is a client's credential for one Body.
	Token = api.Token
	// Removal retires a member, and Revocation ends a token.
	Removal    = api.Removal
	Revocation = api.Revocation
	// Ended lists the tokens and invites that ended with a member or token.
	Ended = api.Ended
	// ReleaseRequest lets a recovered Body act, and Release says what that left in doubt.
	ReleaseRequest = api.ReleaseRequest
	Release        = api.Release
	// Contact says where a member is, and by which key to know it.
	Contact = api.Contact
	// Role is what a Token allows.
	Role = api.Role
	// Settlement decides values in doubt.
	Settlement = api.Settlement
	// Verdict is the decision in a Settlement.
	Verdict = api.Decision
	// Settings are the owner's choices for the whole Body.
	Settings = api.Settings
	// Relays describes the relays that a Body names, with a RelayStatus for each.
	Relays = api.Relays
	// RelayStatus says whether a host can be reached through one relay, and at which address.
	RelayStatus = api.RelayStatus
	// SettingsChange changes the settings that it sets.
	SettingsChange = api.SettingsChange
)

// The roles. From Watch on, each allows everything that the one before does.
const (
	Hook  = api.Hook  // only webhooks to the input that the token is named after
	Watch = api.Watch // reports and taps
	Use   = api.Use   // senders and receivers
	Owner = api.Owner // everything that a member may do, but for what only a host's operator decides
)

// The verdicts.
const (
	Done    = api.Done    // the action happened
	NotDone = api.NotDone // only a host says this: it did not happen, and the value is kept for the owner
	Retry   = api.Retry   // act on the value again
	Drop    = api.Drop    // give it up
)

type (
	// Error says why the Body did not do something. If Unsure is set, it may have after all.
	Error = api.Error
	// Code classifies an Error.
	Code = api.Code
)

// The codes.
const (
	Rejected    = api.Rejected    // the request is wrong
	Busy        = api.Busy        // a limit was reached, or the component is not placed
	Closed      = api.Closed      // the sender, receiver or stream is superseded or gone
	Unavailable = api.Unavailable // no majority could be reached
	Denied      = api.Denied      // the credential is missing, unknown or revoked
	Forbidden   = api.Forbidden   // the token's role does not allow it
	Invalid     = api.Invalid     // the program has mistakes
	Unconfirmed = api.Unconfirmed // the deploy would discard data that Discard does not name
)
