package host

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/hearthnet/bodyline/internal/core/body"
	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/core/msg"
	"github.com/hearthnet/bodyline/internal/core/view"
	"github.com/hearthnet/bodyline/internal/host/allow"
	"github.com/hearthnet/bodyline/internal/host/durable"
	"github.com/hearthnet/bodyline/internal/host/hostdir"
)

// ResourcesOf returns what the host in dir keeps for a Body, whether or not the host is running.
// The zero Body stands for the host's only one, or for the first that it will have.
func ResourcesOf(dir string, id ident.Body) (Resources, error) {
	identity, err := currentIdentity(dir)
	if err != nil {
		return Resources{}, err
	}
	memberships, err := identity.memberships()
	if slices.ContainsFunc(memberships, membership.isHeir) {
		err = errUnfinishedRecovery // which would undo a change, or be blocked by it
	}
	if err == nil {
		err = identity.furnish(memberships)
	}
	switch {
	case err != nil:
		return Resources{}, err
	case !id.IsZero():
		if !slices.ContainsFunc(memberships, func(m membership) bool { return m.View.Body == id }) {
			return Resources{}, errNotJoined(id)
		}
	case len(memberships) > 1:
		return Resources{}, fmt.Errorf("this host belongs to %d Bodies, and each has its own secrets and folders; say which", len(memberships))
	case len(memberships) == 1:
		id = memberships[0].View.Body
	}
	return identity.resources(id), nil
}

func (id *identity) resources(of ident.Body) Resources {
	p := Resources{host: filepath.Dir(id.dir), dir: id.dir, body: of}
	if !of.IsZero() {
		p.dir = filepath.Join(id.dir, resourcesFolder, of.String())
	}
	return p
}

// furnish gives resources to the memberships of a format 1 folder, and hands a host's only Body
// the secrets and folders that were set for no Body. Several Bodies get none of those.
func (id *identity) furnish(memberships []membership) error {
	for _, m := range memberships {
		if p := id.resources(m.View.Body); !exists(p.allowancePath()) {
			err := p.Allow(func(a *allow.Allowance) error {
				a.Open, a.Capabilities = len(memberships) == 1, offersOf(m.View, id.key)
				id.place(a, m.View, false, id.foundedAny(memberships)) // format 1 shows no order
				return nil
			})
			if err != nil {
				return err
			}
		}
	}
	id.noteOldMembers(memberships)
	if id.rank(memberships); len(memberships) != 1 {
		return nil
	}
	p := id.resources(memberships[0].View.Body)
	if a, _ := p.Allowance(); !a.Open && !a.IsFirst() { // it came only ahead of the first
		return nil
	}
	for _, name := range []string{secretsFolder, foldersFile} {
		if from, to := filepath.Join(id.dir, name), filepath.Join(p.dir, name); exists(from) && !exists(to) {
			if err := move(from, to); err != nil && !errors.Is(err, fs.ErrNotExist) {
				return err
			}
		}
	}
	return nil
}

func exists(path string) bool {
	_, err := os.Lstat(path)
	return !errors.Is(err, fs.ErrNotExist)
}

func move(from, to string) error {
	if err := os.Rename(from, to); err != nil {
		return err
	}
	return durable.SyncFolder(filepath.Dir(to))
}

func offersOf(view *view.View, key ident.Key) []string {
	if self := view.MemberByKey(key); self != nil {
		return self.Offers
	}
	return nil
}

// Terms are what a host's operator gives a new membership. The view's would not do: a joiner's comes from its inviter.
type Terms struct {
	Offers []string
	// Rank, if set, is the place that the Body had on a host that this one replaces. Otherwise the order of arrival decides.
	Rank *allow.Rank
	// MembersAt has network rules for the private addresses that a later Body may list as it is joined.
	MembersAt []string
}

// comesFirst reports whether a Body that joins these is the host's first.
func comesFirst(all []*Body, rank *allow.Rank) bool {
	if rank != nil { // Bodies are handed over in any order
		return rank.First && !slices.ContainsFunc(all, func(b *Body) bool { return b.Allowance().IsFirst() })
	}
	return len(all) == 0
}

// Guest reports whether a Body that the host joins now would be its guest.
func (h *Host) Guest(rank *allow.Rank) bool {
	if rank != nil {
		return !rank.StandsIn
	}
	return len(h.unsortedBodies()) > 0
}

// enrol saves a new membership.
func (h *Host) enrol(m membership, terms Terms) (*Body, error) {
	// Only the first Body's allowance is open, so only the first two must take turns.
	h.enrolling.Lock()
	all := h.unsortedBodies()
	// One that has removed this host counts too, or a tenant would decide what the next may do.
	open := slices.DeleteFunc(slices.Clone(all), func(b *Body) bool { return !b.Allowance().Open })
	if len(all) > 0 && len(open) == 0 {
		h.enrolling.Unlock()
	} else {
		defer h.enrolling.Unlock()
	}
	for _, b := range open {
		err := b.Resources().Allow(func(a *allow.Allowance) error {
			a.Close(offersOf(b.View(), h.Key()))
			return nil
		})
		if err != nil {
			return nil, err
		}
		b.Review()
	}
	first := comesFirst(all, terms.Rank)
	p := h.identity.resources(m.View.Body)
	// A host that joins the same Body again keeps what its operator has decided.
	isNew := !exists(p.allowancePath())
	err := p.Allow(func(a *allow.Allowance) error {
		a.Open, a.Capabilities = first && len(all) == 0 && (isNew || a.Open), terms.Offers
		a.Unconfined = new(first && isNew || a.Open || a.IsUnconfined())
		terms.noteMembers(a, m.View, h.Key())
		a.Guest = h.Guest(terms.Rank) && (a.Guest || isNew && len(m.View.Members) > 1)
		return nil
	})
	if err == nil {
		err = h.identity.save(m)
	}
	if err == nil && first {
		err = h.identity.furnish([]membership{m})
	}
	if err != nil {
		return nil, err
	}
	return h.adopt(m), nil
}

func (p Resources) allowancePath() string { return filepath.Join(p.dir, allowanceFile) }

// Allowance reads what the Body may use.
func (p Resources) Allowance() (a allow.Allowance, err error) {
	if err = hostdir.ReadJSON(p.allowancePath(), &a); err != nil {
		a = allow.Allowance{}
	}
	if errors.Is(err, fs.ErrNotExist) {
		err = nil
	}
	return a, err
}

// Allow edits the allowance. The operator's commands and the running host take turns.
func (p Resources) Allow(edit func(*allow.Allowance) error) error {
	if p.body.IsZero() {
		return errors.New("this host belongs to no Body yet")
	}
	if err := makeFolder(p.dir); err != nil {
		return err
	}
	folder, err := durable.LockFolder(p.dir)
	if err != nil {
		return err
	}
	defer folder.Close()
	a, err := p.Allowance()
	if err == nil {
		err = edit(&a)
	}
	if err != nil {
		return err
	}
	return writeJSON(p.allowancePath(), a)
}

// Resources returns what the host keeps for the Body.
func (b *Body) Resources() Resources { return b.host.identity.resources(b.id) }

// Allowance is what the Body may use on this host, as of the last Review. Nobody modifies it.
func (b *Body) Allowance() *allow.Allowance { return b.allowance.Load() }

// declines reports whether the host's operator wants no copy of the Body here, not even a stand-in's.
func (b *Body) declines() bool {
	a := b.Allowance()
	return b.host.Declines() || a.Guest && !a.Offers(view.Storage) && !b.keeps(b.View())
}

// keeps reports whether the host held under an older version, and has not been relieved. To decline
// before that could leave the Body a single holder.
func (b *Body) keeps(view *view.View) bool {
	if b.Allowance().Kept == 0 {
		return false
	}
	self := view.MemberByKey(b.host.Key())
	return self != nil && (self.ReplicaID != 0 || view.Storers() < 3)
}

// Rank is the Body's place among this host's.
func (b *Body) Rank() allow.Rank {
	return allow.Rank{First: b.Allowance().IsFirst(), StandsIn: !b.Allowance().Guest || b.keeps(b.View())}
}

// Review follows a change to the Body's resources: what is no longer allowed stops, and what was
// refused is tried again.
func (b *Body) Review() {
	b.readAllowance()
	if l := b.memberRun.Load(); l != nil {
		l.Do(func(*body.Member) {
			l.declare()
			l.edges.Reprobe()
		})
	}
}

func (b *Body) readAllowance() {
	b.reviewing.Lock()
	defer b.reviewing.Unlock()
	a, err := b.Resources().Allowance()
	if err != nil {
		b.logger.Error("the Body may use nothing here until its allowance can be read", "error", err)
	}
	b.allowance.Store(&a)
}

// allowed is nil while the allowance is open.
func (l *MemberRun) allowed() []string {
	if a := l.body.Allowance(); !a.Open {
		return append([]string{}, a.Capabilities...)
	}
	return nil
}

// forbidden gives a reason for each offer that the Body has recorded for this member and the
// operator has not made. Exec is listed in advance, since even an open allowance lacks it.
func (l *MemberRun) forbidden() map[string]string {
	reasons := map[string]string{}
	for _, offer := range append([]string{allow.Exec}, offersOf(l.member.View(), l.body.host.Key())...) {
		if !l.body.Allowance().Offers(offer) {
			reasons[offer] = msg.NotAllowed
		}
	}
	return reasons
}
