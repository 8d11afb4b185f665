package api

import "time"

// MQTTUser may connect to the Body's MQTT broker. One without a name sets the rules for anonymous clients.
type MQTTUser struct {
	Name string `json:"name"`
	// Password, or else its Hash as Mosquitto writes it, is only ever sent to the Body. With neither, a user keeps its own.
	Password string `json:"password,omitempty"`
	Hash     string `json:"hash,omitempty"`
	// Rules are tried in order, and what none allows is denied. A user who has none may use every topic.
	Rules []MQTTRule `json:"rules,omitempty"`
	// Issuer is as a Token's. Once that has ended, the user is Suspended until it is set again.
	// One that is set with an Issuer and no password keeps its issuer; any other becomes the caller's.
	Issuer    string `json:"issuer,omitempty"`
	Suspended bool   `json:"suspended,omitempty"`
	// Awaits names the unconfirmed member that a user came from, if it is Suspended only until that member is kept.
	Awaits string `json:"awaits,omitempty"`
}

// MQTTRule gives or denies access to the topics that a filter matches.
type MQTTRule struct {
	Access MQTTAccess `json:"access"`
	Topic  string     `json:"topic"`
	// Pattern has %u in the filter stand for the user's name, and %c for the client id.
	Pattern bool `json:"pattern,omitempty"`
}

// MQTTAccess is what a rule allows.
type MQTTAccess string

// The kinds of MQTTAccess.
const (
	MQTTRead      MQTTAccess = "read"
	MQTTWrite     MQTTAccess = "write"
	MQTTReadWrite MQTTAccess = "readwrite"
	MQTTDeny      MQTTAccess = "deny"
)

// MQTTUsers lists the broker's users.
type MQTTUsers struct {
	Users []MQTTUser `json:"users"`
	// Anonymous says whether clients may also connect without one, under AnonymousRules.
	Anonymous      bool       `json:"anonymous"`
	AnonymousRules []MQTTRule `json:"anonymous_rules,omitempty"`
}

// MQTTCertificate is what the broker shows to clients of TLS.
type MQTTCertificate struct {
	// PEM has the private key too, but only on its way to the Body.
	PEM string `json:"pem,omitempty"`
	// Authority is set if it is the Body's own, which signs a certificate for each name or address that is dialled.
	Authority bool      `json:"authority,omitempty"`
	Expires   time.Time `json:"expires,omitzero"`
}

// MQTTMessage is one that is to be retained.
type MQTTMessage struct {
	Topic   string `json:"topic"`
	Payload []byte `json:"payload"`
	// Expiry is in seconds, or 0 for none.
	Expiry uint32 `json:"expiry,omitempty"`
}

// MaxMQTTPayloadBytes bounds the payload of an MQTTMessage.
const MaxMQTTPayloadBytes = 4 << 20

// MQTTClient is one session of the broker.
type MQTTClient struct {
	ID        string `json:"id"`
	User      string `json:"user,omitempty"`
	Connected bool   `json:"connected"`
	// Component is set if ID names an mqtt_in or mqtt_out of the program, which has no connection.
	Component bool `json:"component,omitempty"`
	// Host and Address are those of the latest connection, which began or ended at Since.
	Host    string    `json:"host,omitempty"`
	Address string    `json:"address,omitempty"`
	Since   time.Time `json:"since,omitzero"`
	// Waiting messages have not been sent yet, and those InFlight have not been acknowledged.
	Waiting  int    `json:"waiting"`
	InFlight int    `json:"in_flight"`
	Dropped  uint64 `json:"dropped"`
}

// MQTTClients lists the broker's sessions.
type MQTTClients struct {
	Clients []MQTTClient `json:"clients"`
}

// MQTTSession names one of the broker's. It needs a User only if several have a session with that client id.
type MQTTSession struct {
	ID   string  `json:"id"`
	User *string `json:"user,omitempty"`
}
