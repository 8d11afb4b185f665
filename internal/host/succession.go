package host

import (
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"

	"github.com/hearthnet/bodyline/internal/core/admission"
	"github.com/hearthnet/bodyline/internal/core/body"
	"github.com/hearthnet/bodyline/internal/core/view"
	"github.com/hearthnet/bodyline/internal/host/allow"
)

var errUnfinishedRecovery = errors.New("a recovery is unfinished; `bodyline recover --yes` or a start of the host finishes it")

// Succeed is Recover for a survivor, with the image that Salvage gave: the new Body gets all that the old one
// may use here, and the old one is forgotten. Once the new membership is saved, any Open finishes the job,
// and the new Body is returned even with an error.
func (h *Host) Succeed(old *Body, name string, offers []string, image body.Image) (*Body, error) {
	heir, err := h.found(name, offers, image, func(m membership) (*Body, error) { return h.enrolHeir(m, old, Terms{Offers: offers}) })
	if err != nil {
		return nil, err
	}
	return heir, h.endAncestor(old)
}

// Follow is Succeed for any other survivor, which the recovered Body has let join.
func (h *Host) Follow(old *Body, view *view.View, admitted admission.Chain, terms Terms) (*Body, error) {
	if view.MemberByKey(h.Key()) == nil || h.Body(view.Body) != nil {
		return nil, fmt.Errorf("this host is no newcomer to Body %s, so that cannot replace another here", view.Body.Short())
	}
	heir, err := h.enrolHeir(membership{View: view, Share: rand.Uint64(), Admission: admitted}, old, terms)
	if err != nil {
		return nil, err
	}
	return heir, h.endAncestor(old)
}

// HasCopy reports whether this host may have data of the Body.
func (b *Body) HasCopy() bool {
	return exists(b.host.storage.dir) && (b.host.hasCopy(b.View()) || b.View().MemberByKey(b.host.Key()) == nil)
}

func (h *Host) enrolHeir(m membership, old *Body, terms Terms) (*Body, error) {
	allowed, err := old.Resources().Allowance()
	if err != nil {
		return nil, err
	}
	allowed.Capabilities = terms.Offers
	terms.noteMembers(&allowed, m.View, h.Key())
	err = h.identity.resources(m.View.Body).Allow(func(a *allow.Allowance) error {
		*a = allowed
		return nil
	})
	if m.Succeeds = old.id; err == nil {
		err = h.identity.save(m)
	}
	if err != nil {
		return nil, err
	}
	return h.adopt(m), nil
}

func (h *Host) endAncestor(old *Body) error {
	if _, err := h.identity.finishSuccession(); err != nil {
		// Its cause is not wrapped, since a lack of room would be taken to mean that nothing has changed.
		return fmt.Errorf("%s: %w", err.Error(), errUnfinishedRecovery)
	}
	if err := h.dismiss(old); err != nil {
		return err
	}
	h.dropDisclaimed(old.share)
	return nil
}

func (m membership) isHeir() bool { return !m.Succeeds.IsZero() }

// finishSuccession returns the memberships that remain. Each of its steps can be repeated.
func (id *identity) finishSuccession() ([]membership, error) {
	all, err := id.memberships()
	at := slices.IndexFunc(all, membership.isHeir)
	if at < 0 {
		return all, err
	}
	heir := all[at]
	from, to := id.resources(heir.Succeeds).dir, id.resources(heir.View.Body).dir
	if old := slices.IndexFunc(all, func(m membership) bool { return m.View.Body == heir.Succeeds }); old >= 0 {
		for _, name := range []string{secretsFolder, foldersFile} {
			if err := move(filepath.Join(from, name), filepath.Join(to, name)); err != nil && !errors.Is(err, fs.ErrNotExist) {
				return nil, err
			}
		}
		if err := id.bequeathDoors(heir.Succeeds, heir.View.Body); err != nil {
			return nil, err
		}
		if err := id.disclaim(all[old].Share); err != nil {
			return nil, err
		}
		if err := removeFile(id.pathOf(heir.Succeeds)); err != nil {
			return nil, err
		}
	}
	if err := os.RemoveAll(from); err != nil {
		return nil, err
	}
	if err := id.save(membership{Share: heir.Share, View: heir.View, Admission: heir.Admission}); err != nil {
		return nil, err
	}
	return id.memberships()
}
