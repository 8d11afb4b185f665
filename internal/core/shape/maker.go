package shape

// An action is final once it is made, and an edit changes only where it goes. This file has the one rule by which an effect
// refuses an action of an earlier program, and by which a deploy asks first. See journal/bugs/deploy-and-effect-disagree.md.

// Maker fingerprints an effect's block, as each action that it makes does.
type Maker struct {
	// Says stands for all that decides what an action says, and is 0 if that is not known. Goes stands for where it goes.
	Says int64 `json:"says,omitempty"`
	Goes int64 `json:"goes,omitempty"`
	// Borrows stands for the headers or settings that its actions lack, and so get from whichever block sends them. It is 0 if they are whole.
	Borrows int64 `json:"borrows,omitempty"`
}

// Makers has the fingerprints of one block: in a program of version 7 or later, and in an earlier one.
type Makers struct {
	Whole  Maker `json:"whole"`
	Former Maker `json:"former"`
}

// Say reports whether the block says what a maker did.
func (b Makers) Say(m Maker) bool {
	return m.Says != 0 && (m.Says == b.Whole.Says || m.Says == b.Former.Says)
}

// Refuse reports whether the block would neither make a maker's actions nor send them to the same place.
func (b Makers) Refuse(m Maker) bool {
	return !b.Say(m) && m.Goes != b.Whole.Goes && m.Goes != b.Former.Goes
}

// Alter reports whether the block would send a maker's actions with other headers or settings.
func (b Makers) Alter(m Maker) bool { return m.Borrows != 0 && m.Borrows != b.Former.Borrows }

// Remaking is what a deploy does to an effect's fingerprints.
type Remaking struct {
	Was Maker  `json:"was"`
	Is  Makers `json:"is"`
}
