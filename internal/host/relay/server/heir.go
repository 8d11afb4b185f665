package server

import (
	"cmp"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/hearthnet/bodyline/internal/host/durable"
)

const (
	// maxHeirs is how many passes a home can have on offer. Each of its hosts names one.
	maxHeirs = 32
	// partingGrace is how long the calls under an old pass go on, so that a removal can be answered through the relay.
	partingGrace = 2 * time.Second
)

// succession moves admissions on to the passes that their homes have named.
type succession struct {
	folder Folder

	mu sync.Mutex
	// homeOf has the admitted home that each heir would succeed.
	homeOf map[string]string
}

// heirsFile lists a home's heirs, and firstFile has the name under which its operator admitted it, if that was another.
func (f Folder) heirsFile(home string) string { return filepath.Join(string(f), "heirs", home) }
func (f Folder) firstFile(home string) string { return filepath.Join(string(f), "firsts", home) }

func (f Folder) heirs(home string) []string {
	list, _ := os.ReadFile(f.heirsFile(home)) // Most homes have none.
	return strings.Fields(string(list))
}

func (f Folder) first(home string) string {
	name, _ := os.ReadFile(f.firstFile(home)) // Most homes have none.
	return string(name)
}

func newSuccession(f Folder) (*succession, error) {
	s := &succession{folder: f, homeOf: map[string]string{}}
	homes, err := f.names()
	for _, home := range homes {
		for _, heir := range f.heirs(home) {
			s.homeOf[heir] = home
		}
	}
	return s, err
}

// name saves an heir. A home that nobody has admitted has nothing to hand on.
func (s *succession) name(home, heir string) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	switch {
	case !s.folder.admits(home):
		return unadmitted
	case s.homeOf[heir] == home:
		return nil
	case s.homeOf[heir] != "" || s.folder.admits(heir):
		return malformed
	}
	all := append(s.folder.heirs(home), heir)
	surplus := max(len(all)-maxHeirs, 0)
	if err := write(s.folder.heirsFile(home), []byte(strings.Join(all[surplus:], "\n"))); err != nil {
		return err
	}
	s.forget(all[:surplus])
	s.homeOf[heir] = home
	return nil
}

func (s *succession) forget(heirs []string) {
	for _, heir := range heirs {
		delete(s.homeOf, heir)
	}
}

// inherit gives an heir its home's admission, and does nothing for any other name. It first calls parting with the old name.
func (s *succession) inherit(heir string, parting func(home string)) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	f, home := s.folder, s.homeOf[heir]
	if home == "" || !f.admits(home) || !slices.Contains(f.heirs(home), heir) { // Its operator may have revoked it since.
		return nil
	}
	if err := write(f.firstFile(heir), []byte(cmp.Or(f.first(home), home))); err != nil {
		return err
	}
	parting(home)
	if err := os.Rename(filepath.Join(f.homes(), home), filepath.Join(f.homes(), heir)); err != nil {
		return err
	}
	if err := durable.SyncFolder(f.homes()); err != nil {
		return err
	}
	s.forget(f.heirs(home))
	return f.forgetSuccession(home)
}

func (f Folder) forgetSuccession(home string) error {
	return errors.Join(os.RemoveAll(f.heirsFile(home)), os.RemoveAll(f.firstFile(home)))
}

// admits reports whether a host that has shown the pass of this home is admitted, be it as an heir.
func (s *Server) admits(name string) bool {
	if s.config.Folder.admits(name) {
		return true
	}
	err := s.succession.inherit(name, func(old string) {
		s.mu.Lock()
		defer s.mu.Unlock()
		if h := s.homes[old]; h != nil {
			h.succeededAt = time.Now()
		}
	})
	if err != nil {
		s.config.Logger.Warn("cannot move a home's admission to its new pass", "home", name, "error", err)
	}
	return s.config.Folder.admits(name)
}

// nameHeir reports whether a line's home would still be served under that name.
func (s *Server) nameHeir(l *line, heir string) bool {
	err := s.succession.name(l.home.name, heir)
	return err == nil || s.config.Open && errors.Is(err, unadmitted)
}
