package api

import (
	"encoding/base64"
	"slices"

	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/core/view"
	"github.com/hearthnet/bodyline/internal/host/relay"
)

// Contact says where a member is, and by which key to know it.
type Contact struct {
	Name string    `json:"name"`
	Key  ident.Key `json:"key"`
	// Pin is Key as curl's --pinnedpubkey takes it.
	Pin   string   `json:"pin"`
	Addrs []string `json:"addrs,omitempty"`
}

// Contacts lists the members of a Body, each with its own addresses and then those at the relays.
func Contacts(view *view.View) []Contact {
	contacts := make([]Contact, 0, len(view.Members))
	for _, m := range view.Members {
		if m.Remote { // which must never be shown a token
			continue
		}
		contacts = append(contacts, Contact{Name: m.Name, Key: m.Key, Pin: "sha256//" + base64.StdEncoding.EncodeToString(m.Key[:]), Addrs: slices.Concat(m.Addrs, relay.Addrs(view, m.Key))})
	}
	return contacts
}
