package host

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/hearthnet/bodyline/internal/core/body"
	"github.com/hearthnet/bodyline/internal/host/allow"
)

var errUnfinishedRecovery = errors.New("a recovery is unfinished; `bodyline recover --yes` or a start of the host finishes it")

// Succeed is Recover for a survivor, with the image that Salvage gave: the new Body gets all that the old one
// may use here, and the old one is forgotten. Once the new membership is saved, any Open finishes the job,
// and the new Body is returned even with an error.
func (h *Host) Succeed(old *Body, name string, offers []string, image body.Image) (*Body, error) {
	allowed, err := old.Resources().Allowance()
	if err != nil {
		return nil, err
	}
	allowed.Capabilities = offers
	heir, err := h.found(name, offers, image, func(m membership) (*Body, error) {
		err := h.identity.resources(m.View.Body).Allow(func(a *allow.Allowance) error {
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
	})
	if err != nil {
		return nil, err
	}
	if _, err := h.identity.finishSuccession(); err != nil {
		// Its cause is not wrapped, since a lack of room would be taken to mean that nothing has changed.
		return heir, fmt.Errorf("%s: %w", err.Error(), errUnfinishedRecovery)
	}
	if err := h.dismiss(old); err != nil {
		return heir, err
	}
	h.dropDisclaimed(old.share)
	return heir, nil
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
	if err := id.save(membership{Share: heir.Share, View: heir.View}); err != nil {
		return nil, err
	}
	return id.memberships()
}
