package api

import (
	"time"

	"github.com/hearthnet/bodyline/internal/core/view"
)

// Family allows only the tiles of the family's page: to see them, and to use their controls.
const Family Role = view.FamilyRole

// PersonPrefix begins the name of a token that was made by a link for someone.
const PersonPrefix = view.PersonPrefix

// LinkRequest asks for a link to the page, for a browser that may do what Role allows.
type LinkRequest struct {
	Role Role `json:"role,omitempty"`
	// For, unless empty, names a sign-in that lasts until it is revoked.
	For string `json:"for,omitempty"`
	// Offers, unless empty, makes the browser a screen. It offers display and these words while its page is visible.
	Offers []string `json:"offers,omitempty"`
}

// PageLink signs one browser in, until it expires. URLs has it at each of the host's addresses.
type PageLink struct {
	URLs    []string  `json:"urls"`
	Role    Role      `json:"role"`
	Expires time.Time `json:"expires"`
}

// Survey is the state of a host and of all its Bodies.
type Survey struct {
	// Healthy is about the host alone: its store works, and none of its loops is stuck.
	Healthy bool `json:"healthy"`
	// Storage says why the store is not working, is nearly full or has stalled.
	Storage string `json:"storage,omitempty"`
	Stuck   int    `json:"stuck_bodies"`
	Peers   int    `json:"peers"`
	PeersUp int    `json:"peers_up"`

	// Bodies counts those that the host still belongs to. Of them, Leading are led from here,
	// Fragile have a majority but survive no further loss, and Copying are being fetched.
	Bodies  int `json:"bodies"`
	Leading int `json:"leading"`
	Fragile int `json:"fragile"`
	Copying int `json:"copying"`
	// Components counts those placed here, and Epochs is the sum of the Bodies' epochs.
	Components int    `json:"components"`
	Epochs     uint64 `json:"epochs"`

	Troubled []TroubledBody `json:"troubled"`
}

// TroubledBody is one that needs attention.
type TroubledBody struct {
	Body     string    `json:"body"`
	Program  string    `json:"program,omitempty"`
	Troubles []Trouble `json:"troubles"`
	// Without a Majority, Reason says why and Advice what to do.
	Majority bool   `json:"majority"`
	Reason   string `json:"reason,omitempty"`
	Advice   string `json:"advice,omitempty"`
	// Refused counts components by the reason for their refusal.
	Refused map[string]int `json:"refused,omitempty"`
	Disk    string         `json:"disk,omitempty"`
}
