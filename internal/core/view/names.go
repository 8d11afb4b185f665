package view

import (
	"fmt"
	"slices"
)

// Departed is a removed member. Values that it wrote may wait for long after.
type Departed struct {
	ID   MemberID `json:"id"`
	Name string   `json:"name"`
}

// NameOf names a member, present or past. It is empty only for the id 0.
func (v *View) NameOf(id MemberID) string {
	if id == 0 {
		return ""
	}
	if member := v.Member(id); member != nil {
		return member.Name
	}
	if i := slices.IndexFunc(v.Departed, func(d Departed) bool { return d.ID == id }); i >= 0 {
		return v.Departed[i].Name
	}
	return fmt.Sprintf("member %d", id)
}
