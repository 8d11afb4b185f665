package broker

import "fmt"

// heritage is what a recovery from a backup leaves in a session. The old Body went on after the backup, so
// the client's side of the session may be newer than the broker's.
type heritage struct {
	// Inherited is that of the View of the Body which the session belongs to.
	Inherited uint64 `json:"inherited,omitempty"`
	// Outdated has the next connection told that no session is present. The client then forgets its packet identifiers, and subscribes again.
	Outdated bool `json:"outdated,omitempty"`
	// Held keeps back the session's queue for as long as the Body is held, since the old Body may have delivered it.
	Held bool `json:"held,omitempty"`
}

func (b *Broker) isHeld(s *session) bool { return s.Held && b.facts.View.Held }

// inherit takes over a session if it comes from an ancestor's backup.
func (b *Broker) inherit(s *session) {
	if s.Inherited == b.facts.View.Inherited || s.Ended {
		return
	}
	for i, st := range s.stages {
		if st&^owed == released { // The client has it.
			s.setStage(i, done)
		}
	}
	s.land()
	s.SavedFrom, s.Successor = 0, nil // The new Body has a new log.
	queued := s.waiting.count + s.outstanding + s.owed
	s.heritage = heritage{Inherited: b.facts.View.Inherited, Outdated: true, Held: queued > 0}
	if b.touchTerms(s); s.Held {
		b.reports = append(b.reports, fmt.Sprintf("%s: its queue of %d is from the backup, and the old Body may have delivered it; "+
			"it is sent after `bodyline release`", s.describe(), queued))
	}
}

// setReceiptsAside readies a session for a new connection. The old Body's receipts count only on the first, and only for what is
// marked as a repeat, since that was first sent before the recovery. Anything else may be new.
func (s *session) setReceiptsAside() {
	if s.oldReceipts = nil; s.Outdated {
		s.oldReceipts, s.unreleased = s.unreleased, nil
	}
}
