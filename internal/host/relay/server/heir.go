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
	// maxFormers is how many passes that it has replaced are served meanwhile. Each has a share of its own.
	maxFormers = 4
	// partingGrace is how long the calls under an old pass go on, so that a removal can be answered through the relay.
	partingGrace = 2 * time.Second
)

// succession moves admissions on to the passes that their homes have named.
type succession struct {
	folder Folder

	mu sync.Mutex
	// homeOf has the admitted home that each heir would succeed.
	homeOf map[string]string
	// heirOf has the admitted home of each name that has been succeeded, and is served until that disowns it.
	heirOf map[string]string
	// disowning has the heirs that disowned their home before the disk had room for them to succeed it.
	disowning map[string]bool
}

// heirsFile lists a home's heirs, and formersFile the names before its own that are still served.
// firstFile has the name under which its operator admitted it, if that was another.
func (f Folder) heirsFile(home string) string   { return filepath.Join(string(f), "heirs", home) }
func (f Folder) formersFile(home string) string { return filepath.Join(string(f), "formers", home) }
func (f Folder) firstFile(home string) string   { return filepath.Join(string(f), "firsts", home) }

func (f Folder) heirs(home string) []string   { return readNames(f.heirsFile(home)) }
func (f Folder) formers(home string) []string { return readNames(f.formersFile(home)) }

func readNames(path string) []string {
	list, _ := os.ReadFile(path) // Most homes have none.
	return strings.Fields(string(list))
}

func writeNames(path string, names []string) error {
	return write(path, []byte(strings.Join(names, "\n")))
}

func (f Folder) first(home string) string {
	name, _ := os.ReadFile(f.firstFile(home)) // Most homes have none.
	return string(name)
}

func newSuccession(f Folder) (*succession, error) {
	s := &succession{folder: f, homeOf: map[string]string{}, heirOf: map[string]string{}, disowning: map[string]bool{}}
	homes, err := f.names()
	for _, home := range homes {
		for _, heir := range f.heirs(home) {
			s.homeOf[heir] = home
		}
		for _, former := range f.formers(home) {
			s.heirOf[former] = home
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
	case s.homeOf[heir] != "" || s.heirOf[heir] != "" || s.folder.admits(heir):
		return malformed
	}
	all := append(s.folder.heirs(home), heir)
	surplus := max(len(all)-maxHeirs, 0)
	if err := writeNames(s.folder.heirsFile(home), all[surplus:]); err != nil {
		return err
	}
	s.forget(all[:surplus])
	s.homeOf[heir] = home
	return nil
}

func (s *succession) forget(heirs []string) {
	for _, heir := range heirs {
		delete(s.homeOf, heir)
		delete(s.disowning, heir)
	}
}

// inherit gives an heir its home's admission, and does nothing for any other name. So it fails only for a true heir.
func (s *succession) inherit(heir string) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	f, home := s.folder, s.homeOf[heir]
	if home == "" || !f.admits(home) || !slices.Contains(f.heirs(home), heir) { // Its operator may have revoked it since.
		return nil
	}
	if err := write(f.firstFile(heir), []byte(cmp.Or(f.first(home), home))); err != nil {
		return err
	}
	formers := append(f.formers(home), home)
	surplus := max(len(formers)-maxFormers, 0)
	if s.disowning[heir] {
		surplus = len(formers)
	}
	if err := writeNames(f.formersFile(heir), formers[surplus:]); err != nil {
		return err
	}
	if err := os.Rename(filepath.Join(f.homes(), home), filepath.Join(f.homes(), heir)); err != nil {
		return err
	}
	for _, former := range formers[:surplus] {
		delete(s.heirOf, former)
	}
	for _, former := range formers[surplus:] {
		s.heirOf[former] = heir
	}
	if err := durable.SyncFolder(f.homes()); err != nil {
		return err
	}
	s.forget(f.heirs(home))
	return f.forgetSuccession(home)
}

// servesFormer reports whether a name has been succeeded, by a home that is admitted and has yet to disown it.
func (s *succession) servesFormer(name string) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	heir := s.heirOf[name]
	return heir != "" && s.folder.admits(heir) && slices.Contains(s.folder.formers(heir), name)
}

// disown ends the names before a home's own, after it has called parting with each.
func (s *succession) disown(home string, parting func(former string)) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.homeOf[home] != "" {
		s.disowning[home] = true
	}
	formers := s.folder.formers(home)
	if len(formers) == 0 {
		return nil
	}
	for _, former := range formers {
		parting(former)
		delete(s.heirOf, former)
	}
	return os.Remove(s.folder.formersFile(home)) // If a crash brings it back, the home's lines say so again.
}

func (f Folder) forgetSuccession(home string) error {
	return errors.Join(os.RemoveAll(f.heirsFile(home)), os.RemoveAll(f.formersFile(home)), os.RemoveAll(f.firstFile(home)))
}

// admits reports whether a host that has shown the pass of this home is served, be it as an heir or under a former name.
func (s *Server) admits(name string) bool {
	if s.config.Folder.admits(name) {
		return true
	}
	if err := s.succession.inherit(name); err != nil {
		s.config.Logger.Warn("cannot move a home's admission to its new pass", "home", name, "error", err)
		return true // The relay has agreed to this heir, whose home cannot go back. Each review tries again.
	}
	return s.config.Folder.admits(name) || s.succession.servesFormer(name)
}

func (s *Server) disown(home string) {
	err := s.succession.disown(home, func(former string) {
		s.mu.Lock()
		defer s.mu.Unlock()
		if h := s.homes[former]; h != nil {
			h.disownedAt = time.Now()
		}
	})
	if err != nil {
		s.config.Logger.Warn("cannot end a home's old pass", "home", home, "error", err)
	}
}

// nameHeir reports whether a line's home would still be served under that name.
func (s *Server) nameHeir(l *line, heir string) bool {
	err := s.succession.name(l.home.name, heir)
	return err == nil || s.config.Open && errors.Is(err, unadmitted)
}
