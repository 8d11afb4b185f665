package api

import (
	"time"

	"github.com/hearthnet/bodyline/internal/core/ident"
)

const coopPrefix = "blc1_"

// CoopCode is what a co-op's code holds: its holder, and the name and secret that it has for one home.
type CoopCode struct {
	Holder ident.Key
	Secret []byte
	Name   string
	Addrs  []string
}

// Code is the text that the household is given.
func (c CoopCode) Code() string {
	fields := [][]byte{c.Holder[:], c.Secret, []byte(c.Name)}
	for _, addr := range c.Addrs {
		fields = append(fields, []byte(addr))
	}
	return seal(coopPrefix, fields...)
}

// ParseCoopCode reads what Code wrote.
func ParseCoopCode(code string) (CoopCode, error) {
	fields, err := unseal("co-op's code", coopPrefix, code, len(ident.Key{}), secretBytes)
	if err != nil {
		return CoopCode{}, err
	}
	c := CoopCode{Holder: ident.Key(fields[0]), Secret: fields[1]}
	for i, field := range fields[2:] {
		if i == 0 {
			c.Name = string(field)
		} else {
			c.Addrs = append(c.Addrs, string(field))
		}
	}
	return c, nil
}

// HomeInvite asks a co-op's holder for a code.
type HomeInvite struct {
	Name string        `json:"name"`
	TTL  time.Duration `json:"ttl,omitempty"`
	// Operator is the key that the household is told it may admit.
	Operator ident.Key `json:"operator,omitzero"`
}

// HomeRequest is one step of an enrolment, which a member at home sends to the co-op's holder. Each can be repeated.
// Without Home or Invite, it only claims the code for the Body.
type HomeRequest struct {
	Name   string     `json:"name"`
	Secret []byte     `json:"secret"`
	Body   ident.Body `json:"body"`
	// Home is the name for the relay to admit.
	Home string `json:"home,omitempty"`
	// Invite is for the holder to join with, as the member named Holder.
	Invite string `json:"invite,omitempty"`
	Holder string `json:"holder,omitempty"`
}

// HomeAnswer says what a co-op offers. Once the enrolment is Done, its code changes nothing more.
type HomeAnswer struct {
	Relay    string    `json:"relay"`
	Operator ident.Key `json:"operator,omitzero"`
	Done     bool      `json:"done,omitempty"`
}

// EnrolledHome is what a co-op's holder knows of a home, which is nothing that is sealed.
type EnrolledHome struct {
	Name string `json:"name"`
	// NoCopy is set while the home does not need the co-op as a holder or standby, so that it cannot be recovered from there.
	NoCopy bool `json:"no_copy,omitempty"`
	Summary
}
