package msg

import "github.com/hearthnet/bodyline/internal/core/view"

// These list what passes between the home and a blind holder, so that anything new stays at home until it is added here.

// ItemForBlind reports whether a leader may put an item of this kind on a blind holder's stream. It can ask only for the time, and to announce its restart.
func ItemForBlind(kind uint64) bool {
	return kind == DownHealth || kind == DownReply || kind == DownShelf || kind == DownTime || kind == DownTimeAnswer
}

// ForBlind returns what a blind holder may know of a greeting: that which elections and roll calls go by, without names, reasons or times.
func (g *Greeting) ForBlind() Greeting {
	shown := g.aboutDisk()
	shown.Leading, shown.Open, shown.Unfit, shown.Applied = g.Leading, g.Open, g.Unfit, g.Applied
	shown.Standing, shown.Failed, shown.Abstains = g.Standing, g.Failed, g.Abstains
	return shown
}

// FromBlind returns what the home believes of a blind holder's greeting. That has no calendar, and no claim to lead.
func (g *Greeting) FromBlind(v *view.View) Greeting {
	taken := g.aboutDisk()
	taken.Blind, taken.Priority, taken.Abstains = g.Blind, Unwilling, g.End.Index != 0
	taken.Disk, taken.Reach = g.Disk, g.Reach
	taken.TimeTerm, taken.Time, taken.Teller, taken.Setbacks = g.TimeTerm, g.Time, g.Teller, g.Setbacks
	taken.Awaits, taken.SilentKeeper = v.Unalias(g.Awaits), v.Unalias(g.SilentKeeper)
	return taken
}

// Unheeded returns a greeting of the same contact from a member that takes no part.
func (g *Greeting) Unheeded() Greeting {
	return Greeting{Presence: Presence{Versions: g.Versions, Blind: g.Blind, Absent: true}, Number: g.Number, Challenge: g.Challenge, Heard: g.Heard, View: g.View}
}

func (g *Greeting) aboutDisk() Greeting {
	return Greeting{
		Presence: Presence{
			Versions: g.Versions, ReplicaID: g.ReplicaID, Started: g.Started, Ready: g.Ready, Installing: g.Installing, Term: g.Term,
			Rebooted: g.Rebooted, NewTerm: g.NewTerm, Ballot: Ballot{End: g.End, Guard: g.Guard, Vote: g.Vote, Free: g.Free},
			Absent: g.Absent, Forked: g.Forked, Stray: Stray{Strayed: g.Strayed},
		},
		Number: g.Number, Challenge: g.Challenge, Heard: g.Heard, RollAnswer: g.RollAnswer,
		Chain: g.Chain, Last: g.Last, Witnesses: g.Witnesses, Unused: g.Unused,
		Height: g.Height, Head: g.Head, View: g.View, Version: g.Version, Lone: g.Lone, Diverges: g.Diverges,
	}
}
