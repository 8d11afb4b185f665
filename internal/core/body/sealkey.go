package body

import (
	"bytes"

	"github.com/hearthnet/bodyline/internal/core/record"
)

// offerSealKey has this member's SealKey recorded, with one try on each leader stream. It does so whether or not
// the Body has a blind holder, since a member may be asleep when one comes, and needs its log on waking.
func (m *Member) offerSealKey() {
	u, v := &m.streamClient, m.View()
	if u.offeredKey || !u.welcomed {
		return
	}
	u.offeredKey = true
	self, key := v.Member(m.local.Self.Member), m.local.Opener.Reader()
	if self != nil && !self.Remote && key != nil && !bytes.Equal(self.SealKey, key) {
		m.Submit(record.Command{Update: &record.Update{Name: self.Name, SealKey: key}}, func(record.Result, *Error) {})
	}
}
