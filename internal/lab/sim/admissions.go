package sim

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/x509"
	"slices"
	"time"

	"github.com/hearthnet/bodyline/internal/core/admission"
	"github.com/hearthnet/bodyline/internal/core/blind"
	"github.com/hearthnet/bodyline/internal/core/body"
	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/core/timing"
)

// identify gives a machine the key pair that goes with its name.
func (m *machine) identify() {
	secret := ident.Sum([]byte(m.name))
	private, err := ecdsa.ParseRawPrivateKey(elliptic.P256(), secret[:])
	m.must(err)
	public, err := x509.MarshalPKIXPublicKey(private.Public())
	m.must(err)
	m.private, m.key = private, ident.Sum(public)
}

// knocking is one process's attempts on a peer that shuts it out.
type proving struct {
	due, pause time.Duration
}

// tendProof stands for the transport's knocks, with its longest pauses and the real admissions.
// A host knocks for the first time only after a dial.
func (w *world) tendProof(caller, peer *machine) {
	p := caller.process
	if p.endTo(peer.key) != nil || !peer.running() || peer.process.wants(caller.key) {
		delete(p.proofs, peer)
		return
	}
	view := p.member.View()
	self, other := view.MemberByKey(caller.key), view.MemberByKey(peer.key)
	if slices.Contains(view.CallsOn(caller.key), peer.key) && w.now >= p.proofs[peer].due {
		p.proofs[peer] = proving{due: w.now + timing.FounderInterval}
		w.prove(p, peer.process)
	}
	if self == nil || other == nil {
		return
	}
	k, begun := p.proofs[peer]
	switch {
	case w.now < k.due:
	case !begun:
		p.proofs[peer] = proving{due: w.now + w.between(0, time.Second) + 320*ms, pause: 640 * ms}
	default:
		p.proofs[peer] = proving{due: w.now + k.pause, pause: time.Second}
		w.prove(p, peer.process)
	}
}

// prove takes a handshake and two exchanges, all of which need full-size packets.
func (w *world) prove(caller, peer *process) {
	there, back := w.link(caller.machine, peer.machine), w.link(peer.machine, caller.machine)
	passes := func() bool {
		return !caller.dead && !caller.paused && there.passes() && back.passes() && there.smallOnly+back.smallOnly == 0
	}
	peer.After(3*(w.delay(there)+w.delay(back)), func() {
		judged := peer.member.View()
		self := caller.member.View().MemberByKey(caller.key)
		if self == nil {
			return
		}
		claim := admission.Claim{ID: self.ID, Chain: caller.admission.Opening()}
		finding, err := claim.Examine(judged, caller.key, func(question []byte) ([]byte, error) {
			return caller.admission.Page(caller.key, question), nil
		})
		if err != nil || !passes() {
			w.trace(peer.name, "does not answer the knock of", caller.name, err)
			return
		}
		if notice := peer.member.Answer(caller.key, finding, judged); notice != (body.Notice{}) || !finding.BringsNews() {
			caller.After(w.delay(back), func() { caller.member.Notify(peer.key, notice) })
			return
		}
		peer.After(w.delay(there)+w.delay(back), func() {
			if news := blind.ViewFor(caller.member.View(), peer.key, caller.Random); passes() && finding.Believes(news) && news.MemberByKey(caller.key) != nil && peer.member.View() == judged {
				w.trace(peer.name, "is told the news by", caller.name)
				peer.member.Learn(news)
			}
		})
	})
}
