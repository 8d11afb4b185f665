package api

// Address says who has the Body's one address.
type Address struct {
	// IP has the length of its network, and is empty if there is only the Name.
	IP   string `json:"ip,omitempty"`
	Name string `json:"name"`
	// Owner is the member that has the IP address, and Answers the one that answers for the name. Each may be empty.
	Owner   string `json:"owner,omitempty"`
	Answers string `json:"answers,omitempty"`
	// Stranger is the MAC address of another device that uses the IP address.
	Stranger string `json:"stranger,omitempty"`
	// Members has each that is in touch.
	Members []AddressMember `json:"members"`
}

// AddressMember says what one member can do for the address.
type AddressMember struct {
	Name string `json:"name"`
	// Able says whether it can have the IP address or, if there is none, answer for the name. If not, Reason says why.
	Able   bool   `json:"able"`
	Reason string `json:"reason,omitempty"`
	// These list the ports that it would serve there.
	MQTT     string `json:"mqtt_ports,omitempty"`
	Webhooks string `json:"webhook_ports,omitempty"`
	Page     string `json:"page_ports,omitempty"`
}
