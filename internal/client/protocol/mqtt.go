package protocol

import "time"

// MQTTUser may connect to the Body's MQTT broker.
type MQTTUser struct {
	Name string `json:"name"`
	// Password is only ever sent to the Body.
	Password string `json:"password,omitempty"`
	// Read and Write hold topic filters. A user who has neither may use every topic.
	Read  []string `json:"read,omitempty"`
	Write []string `json:"write,omitempty"`
}

// MQTTUsers lists the broker's users.
type MQTTUsers struct {
	Users []MQTTUser `json:"users"`
	// Anonymous says whether clients may also connect without one.
	Anonymous bool `json:"anonymous"`
}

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
