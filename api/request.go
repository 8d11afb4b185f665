package api

import (
	"time"

	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/service"
	"github.com/hearthnet/bodyline/internal/core/version"
	"github.com/hearthnet/bodyline/internal/core/view"
	"github.com/hearthnet/bodyline/internal/host/allow"
)

// Role is what a token allows.
type Role string

// The roles. Each allows everything that the one before does.
const (
	Watch Role = "watch"        // reports and taps
	Use   Role = "use"          // send and recv
	Owner Role = view.OwnerRole // everything that a member may do
)

// Hook allows only webhooks to the input that the token is named after.
const Hook Role = "hook"

// DeployRequest carries a program and the files that it names.
type DeployRequest struct {
	Filename string            `json:"filename,omitempty"`
	Source   string            `json:"source"`
	Files    map[string][]byte `json:"files,omitempty"`
	// Version, in place of the above, goes back to a program that the Body keeps.
	Version string `json:"version,omitempty"`
	// Discard names the components whose saved data may go.
	Discard []string `json:"discard,omitempty"`
	DryRun  bool     `json:"dry_run,omitempty"`
	// Replaces, if set, is the version that must be running, or NoProgram.
	Replaces string `json:"replaces,omitempty"`
}

// NoProgram is what a deploy Replaces in a Body that has none.
const NoProgram = "none"

// InviteRequest asks for an invite that lasts for TTL, such as "15m".
type InviteRequest struct {
	TTL string `json:"ttl,omitempty"`
	// Remote invites a remote holder, which keeps the Body's data and votes, and has no other right.
	Remote bool `json:"remote,omitempty"`
}

// Invitation lets one host join, until it expires.
type Invitation struct {
	ID string `json:"id"`
	// Code is shown only when the invite is made.
	Code    string    `json:"code,omitempty"`
	Expires time.Time `json:"expires"`
	Issuer  string    `json:"issuer,omitempty"`
	Remote  bool      `json:"remote,omitempty"`
	// Blind is shown with the Code of a remote holder that will be unable to read the Body's data.
	Blind bool `json:"blind,omitempty"`
}

// Application is what a joiner shows the inviter. Its key comes from its TLS certificate.
type Application struct {
	// Version is the highest at which the joiner can work. An inviter from before format 4 refuses this field as unknown.
	Version version.Number `json:"version"`
	Secret  []byte         `json:"secret"`
	Name    string         `json:"name"`
	Offers  []string       `json:"offers,omitempty"`
	Addrs   []string       `json:"addrs,omitempty"`
	// Declines says that the host does not want to hold.
	Declines bool `json:"declines,omitempty"`
	// OnlyAsks wants just the Body's ancestry. It goes in the query, which an inviter of format 4 passes over.
	OnlyAsks bool `json:"-"`
	// Sleeps says that the host is a laptop or a phone, and Holders is as in an Enrolment. Both go in the query too.
	Sleeps  bool   `json:"-"`
	Holders string `json:"-"`
}

// ErrOtherVersion means that a joiner and its inviter have no version in common.
var ErrOtherVersion = Errorf(service.Rejected, "the joiner and the inviter run different versions of Bodyline; install one version on both")

// Welcome is the inviter's answer: the Body as it is with the joiner in it, and the joiner's
// proof of that, which is an admission.Chain.
type Welcome struct {
	view.View
	Admission []byte `json:"admission"`
}

// Enrolment makes a host a member: of the Body that Code invites it to, or of a new one.
type Enrolment struct {
	Code   string   `json:"code,omitempty"`
	Name   string   `json:"name"`
	Offers []string `json:"offers,omitempty"`
	// Rank is for a join in another host's place, and is what the Body had there.
	Rank *allow.Rank `json:"rank,omitempty"`
	// MembersAt has network rules. A host that has a Body already dials the new one's private addresses only as far as they allow.
	MembersAt []string `json:"members_at,omitempty"`
	// UnlessSurvivor has a join fail if the host belongs to the Body's ancestor. The host can then use the Code again.
	UnlessSurvivor bool `json:"unless_survivor,omitempty"`
	// Holders is the owner's choice of that setting. It counts only if the join would be refused without one.
	Holders string `json:"holders,omitempty"`
}

// Membership is a host's place in one Body.
type Membership struct {
	Body     string   `json:"body"`
	Ancestor string   `json:"ancestor,omitempty"`
	Name     string   `json:"name"`
	Offers   []string `json:"offers"`
	// Held is set from a recovery until the release.
	Held bool `json:"held,omitempty"`
	// SavedUntil comes with a recovery. The new Body has nothing that its ancestor saved later.
	SavedUntil time.Time `json:"saved_until,omitzero"`
	// SleepRisk comes with a join, and is that of the Body's Status with this member in it.
	SleepRisk string `json:"sleep_risk,omitempty"`
	// Dials comes with the join of a later Body. It lists the addresses, beyond public ones, at which the host will look for its members.
	Dials []string `json:"dials,omitempty"`
	// Undialled lists the private addresses that the Body gave and no rule allows.
	Undialled []string `json:"undialled,omitempty"`
}

// Removal retires a member. Shrink accepts that fewer than three holders remain.
type Removal struct {
	Name   string `json:"name"`
	Shrink bool   `json:"shrink,omitempty"`
	// Strand accepts that the other members meet only through this one, so that the Body stops until they have another way.
	Strand bool `json:"strand,omitempty"`
	// KeepTokens passes the tokens and invites that the member issued to whoever asks. Otherwise they end.
	// It also says that the member was not stolen. Otherwise those that it let in become unconfirmed, unless Keep names them.
	KeepTokens bool     `json:"keep_tokens,omitempty"`
	Keep       []string `json:"keep,omitempty"`
	// KeepAll stands for naming every member in Keep.
	KeepAll bool `json:"keep_all,omitempty"`
}

// Keeping is the owner's word that these unconfirmed members are the owner's own.
type Keeping struct {
	Names []string `json:"names"`
}

// Offer changes a member's offers: Offers, unless nil, replaces them, and then Add and Drop edit them.
// Without a Name, it is about the host that answers. The answer has the Offers that result.
type Offer struct {
	Name   string   `json:"name,omitempty"`
	Offers []string `json:"offers"`
	Add    []string `json:"add,omitempty"`
	Drop   []string `json:"drop,omitempty"`
}

// Token is a client's credential for one Body. Token and Hosts are shown only when it is issued.
type Token struct {
	Name  string    `json:"name"`
	Role  Role      `json:"role,omitempty"`
	Token string    `json:"token,omitempty"`
	Hosts []Contact `json:"hosts,omitempty"`
	// If either is given, the token is good for these inputs and outputs and for nothing else.
	Inputs  []string `json:"inputs,omitzero"`
	Outputs []string `json:"outputs,omitzero"`
	// Offers is set for a screen, which only a PageLink makes.
	Offers []string `json:"offers,omitempty"`
	// Issuer is "member NAME", "token NAME" or "unknown". The token ends with it.
	Issuer string `json:"issuer,omitempty"`
}

// Settlement decides values in doubt.
type Settlement = record.Settle

// Settings are the owner's choices for the whole Body.
type Settings struct {
	LimitBytes     int64 `json:"limit_bytes"`
	StrictRollCall bool  `json:"strict_roll_call"`
	TrustReboots   bool  `json:"trust_reboots"`
	// ErrorsKeep says which unread values the error stream keeps: "all", a number such as "1000", or an age such as "24h".
	ErrorsKeep string `json:"errors_keep"`
	// MQTTAnonymous lets clients use the MQTT broker without a user.
	MQTTAnonymous bool `json:"mqtt_anonymous,omitempty"`
	// Address follows a live host. It is an IP address such as "192.168.1.50/24", "local" for only a name, or empty.
	Address string `json:"address,omitempty"`
	// Holders says how many hold while fewer than three members stay on: "one", "three", or nothing until the owner has chosen.
	Holders string `json:"holders,omitempty"`
	// BackupKey is the public half of the household's key to a remote holder's copy.
	BackupKey string `json:"backup_key,omitempty"`
}

// SettingsChange changes the settings that it sets.
type SettingsChange struct {
	LimitBytes     *int64  `json:"limit_bytes,omitempty"`
	StrictRollCall *bool   `json:"strict_roll_call,omitempty"`
	TrustReboots   *bool   `json:"trust_reboots,omitempty"`
	ErrorsKeep     *string `json:"errors_keep,omitempty"`
	MQTTAnonymous  *bool   `json:"mqtt_anonymous,omitempty"`
	Holders        *string `json:"holders,omitempty"`
	// Address and BackupKey can also be "none".
	Address   *string `json:"address,omitempty"`
	BackupKey *string `json:"backup_key,omitempty"`
}

// Secret is a value that a host keeps for its sources and effects.
type Secret struct {
	Name  string `json:"name"`
	Value string `json:"value"`
}

// Recovery founds a new Body from a backup: a file on the host's own machine, or a URL in a bucket.
type Recovery struct {
	Enrolment
	Backup string `json:"backup"`
	// Identity is the text of the private key of an encrypted backup. The host stores neither it nor the bucket's keys.
	Identity  string `json:"identity,omitempty"`
	AccessKey string `json:"access_key,omitempty"`
	SecretKey string `json:"secret_key,omitempty"`
	// KeepDevices keeps tokens other than owners', MQTT users and the broker's certificate working.
	KeepDevices bool `json:"keep_devices,omitempty"`
	// Prefer is "state" or "values". A remote holder's copy is refused without it if that has a large state only from before its last values.
	Prefer string `json:"prefer,omitempty"`
}

// Forgo names a member that is away, so that the Body's upgrade does not wait for it.
type Forgo struct {
	Name string `json:"name"`
}
