package shape

import "time"

// BrokerUse says what a component wants of the Body's MQTT broker.
type BrokerUse struct {
	// Filters are a source's topics. With Retained, it also gets the messages that were retained before it had a filter.
	Filters  []string `json:"filters,omitempty"`
	Retained bool     `json:"retained,omitempty"`
	// Expiry, unless it is 0, is how old an effect's value may be when it goes to a subscriber.
	Expiry time.Duration `json:"expiry,omitempty"`
	// Topics are those that an effect may publish to. One without any has no Kin.
	Topics []Topic `json:"topics,omitempty" since:"6"`
}

// The types of the values that the broker writes to such a source's inbox, and reads from such an effect's outbox.
// binary, if set, stands in for the payload. Only a test case leaves the topic out.
const (
	BrokerInbox  = "{binary = optional(bytes), oversize = optional(bool), payload = string, topic = optional(string)}"
	BrokerOutbox = "{binary = optional(bytes), payload = string, qos = int, retain = bool, topic = string}"
)

// MaxPayloadBytes bounds what a program reads from a device at once. A larger message enters only as oversize.
const MaxPayloadBytes = 1 << 20

// FitsBroker reports whether the component has the edge and the types that its Broker, if any, requires.
func (c *Component) FitsBroker() bool {
	return c.Broker == nil || c.Edge == Source && c.Inbox == BrokerInbox ||
		c.Edge == Effect && c.Outbox == BrokerOutbox && c.Inbox == "" && len(c.Broker.Filters) == 0
}
