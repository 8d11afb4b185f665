package leader

import (
	"cmp"
	"maps"
	"slices"

	"github.com/hearthnet/bodyline/internal/core/msg"
	"github.com/hearthnet/bodyline/internal/core/preview"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/service"
)

// maxSubjects bounds what a leader remembers of recent changes.
const maxSubjects = 4096

// changes tells a command that would overtake a later one. Nothing of it is in the log: a leader
// that does not know calls the command stale, and only a client that still waits tries again.
type changes struct {
	changed map[subject]change
	// forgotten is a log index up to which any subject may have changed.
	forgotten uint64
}

// subject is what a command replaces.
type subject struct{ kind, name, input string }

// change is the log index of a subject's last saved record, and the count of those that are not saved yet.
type change struct {
	index   uint64
	unsaved int
}

func subjectOf(c *record.Command) (s subject, replaces bool) {
	switch {
	case c.OpenReader != nil:
		s = subject{kind: "reader", name: c.OpenReader.Output}
	case c.OpenSender != nil && c.OpenSender.Name != "":
		s = subject{"sender", c.OpenSender.Name, c.OpenSender.Input}
	case c.Settings != nil:
		s.kind = "settings"
	case c.BackupSchedule != nil:
		s.kind = "backups"
	case c.Label != nil:
		s.kind = "labels"
	case c.Deploy != nil, c.Release != nil:
		s.kind = "program"
	case c.Update != nil && c.Update.Offers != nil:
		s = subject{kind: "member", name: c.Update.Name}
	case c.Retire != nil:
		s = subject{kind: "member", name: c.Retire.Name}
	case c.Join != nil:
		s = subject{kind: "member", name: c.Join.Member.Name}
	case c.Grant != nil:
		s = subject{kind: "token", name: c.Grant.Name}
	case c.End != nil:
		s = subject{kind: "token", name: c.End.Name}
	case c.Settle != nil, c.Dismiss != nil:
		s.kind = "troubles"
	}
	return s, s.kind != ""
}

// objection returns why a client's command must not enter the log, or nil.
func (l *Leader) objection(by *service.Caller, command *record.Command) *service.Error {
	// A repeat of what is saved changes nothing, even if that ended its own credential.
	if by == nil || command.Nonce != 0 && slices.Contains(l.speculative.Nonces, command.Nonce) {
		return nil
	}
	if l.denies(by) {
		return service.Denial()
	}
	if !l.isInScope(by, command) {
		return errNameTaken()
	}
	if command.Deploy != nil {
		if err := preview.CheckWidening(l.speculative, command.Deploy); err != nil {
			return &service.Error{Code: service.Rejected, Reason: err.Error()}
		}
	}
	if err := preview.CheckRetry(&l.speculative.Metadata, command.Settle); err != nil {
		return &service.Error{Code: service.Rejected, Reason: err.Error()}
	}
	s, replaces := subjectOf(command)
	if last := l.changed[s]; replaces && by.Since != 0 && (last.unsaved > 0 || by.Since < max(last.index, l.forgotten, l.openedIndex)) {
		return &service.Error{Code: service.Stale, Reason: "the Body has changed since this request was made"}
	}
	return nil
}

func (l *Leader) denies(by *service.Caller) bool {
	return by != nil && (!l.speculative.View.Admits(by.Credential) || l.speculative.View.Suspends(by.Credential))
}

// isInScope repeats the check of the caller's host, which may have yet to hear of a deploy.
func (l *Leader) isInScope(by *service.Caller, command *record.Command) bool {
	if command.OpenSender == nil && command.OpenReader == nil {
		return true
	}
	_, scope := l.speculative.View.RoleOf(by.Credential)
	return (command.OpenSender == nil || scope.HasInput(command.OpenSender.Input)) &&
		(command.OpenReader == nil || scope.HasOutput(command.OpenReader.Output))
}

// outOfScope refuses a send whose token has lost the input since the sender was opened. A sender follows its input through a rename.
func (l *Leader) outOfScope(by *service.Caller, input string) *service.Error {
	if by == nil || by.Credential.Token.IsZero() {
		return nil
	}
	_, scope := l.speculative.View.RoleOf(by.Credential)
	if scope == nil || slices.ContainsFunc(scope.Inputs, func(name string) bool { return cmp.Or(scope.Renamed[name], name) == input }) {
		return nil
	}
	return errNameTaken()
}

func errNameTaken() *service.Error {
	return &service.Error{Code: service.Rejected, Reason: "a deploy has just taken that name from this token"}
}

// turnDown answers once all that the refusal rests on is saved.
func (link *streamServer) turnDown(operation uint64, refusal *service.Error) {
	link.leader.confirm(func() { link.reply(operation, msg.Reply{Err: refusal}) })
}

// noteChange follows a command into the log, with an unsaved of 1, and then out of the unsaved part, with -1.
func (l *Leader) noteChange(command *record.Command, unsaved int) {
	s, replaces := subjectOf(command)
	if !replaces {
		return
	}
	if l.changed == nil {
		l.changed = map[subject]change{}
	}
	if l.changed[s] = (change{l.saved.Index, l.changed[s].unsaved + unsaved}); len(l.changed) > maxSubjects && l.forgotten < l.saved.Index {
		l.forgotten = l.saved.Index
		maps.DeleteFunc(l.changed, func(_ subject, c change) bool { return c.unsaved == 0 })
	}
}
