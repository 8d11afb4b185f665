package body

import (
	"github.com/hearthnet/bodyline/internal/core/admission"
	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/core/msg"
	"github.com/hearthnet/bodyline/internal/core/replica"
	"github.com/hearthnet/bodyline/internal/core/view"
)

// fork stops a member that has met another history of its Body. Both are left as they are.
func (m *Member) fork() {
	if !m.local.Forked {
		m.local.Env.Log("stopping: this Body has two histories")
		m.stopForGood(replica.Forked)
	}
}

// stray stops a member whose history was made by an old disk image that ran alone. The others go on without it.
func (m *Member) stray() {
	if m.local.Forked {
		return
	}
	m.local.Env.Log("stopping: this host's history comes from an old disk image, and the Body has gone on without it")
	m.local.Stray.Strayed = true
	m.stopForGood(replica.Strayed)
	if r := m.local.Replica; r != nil {
		m.local.Stray.LastSent = r.LastSent()
	}
}

func (m *Member) stopForGood(standing replica.Standing) {
	m.local.Forked = true
	if m.local.Replica != nil && m.local.Replica.ReplicaID() != 0 {
		m.local.Replica.Condemn(standing, nil)
		m.followRole()
	}
}

// Notice is what a member tells a host that it shuts out, and that has claimed to be a member. One field is set.
type Notice struct {
	// View shows that the host was removed.
	View *view.View `json:"view,omitempty"`
	// Stray says that the member which shuts it out is an old image.
	msg.Stray
}

// Answer acts on what was found of a caller's claim, under the View judged, and returns what the caller must be told.
// If that is nothing, a caller that has Joined may give its news to Learn.
func (m *Member) Answer(caller ident.Key, finding admission.Finding, judged *view.View) Notice {
	if finding == admission.Removed {
		if v := m.View(); m.local.Active() && v.MemberByKey(caller) == nil {
			return Notice{View: v.For(caller)}
		}
		return Notice{}
	}
	// Nobody joins without a lone holder, so one that has not heard of a join is an image from before it.
	if m.View() == judged && m.check.RanAlone() {
		m.stray()
	}
	return Notice{Stray: m.local.Stray}
}

// Notify takes a Notice from a host that shuts this member out.
func (m *Member) Notify(from ident.Key, notice Notice) {
	switch {
	case m.View().MemberByKey(from) == nil:
	case notice.Strayed:
		m.check.Strays[from] = notice.Stray
	case notice.View != nil && !m.View().MemberByKey(from).Blind:
		m.Learn(notice.View)
	}
}

// strays returns, by name, the members that are known to have stopped as old images.
func (m *Member) strays() map[string]msg.Stray {
	strays := map[string]msg.Stray{}
	for _, member := range m.View().Members {
		stray := m.check.Strays[member.Key]
		if member.Key == m.local.Key {
			stray = m.local.Stray
		}
		if stray.Strayed {
			strays[member.Name] = stray
		}
	}
	return strays
}
