package server

import (
	"encoding/json"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/hearthnet/bodyline/internal/host/relay"
)

// partingGrace lets a member that has removed itself answer that request through the relay.
const partingGrace = 2 * time.Second

func (f Folder) rollFile(home string) string { return filepath.Join(string(f), "rolls", home) }

// roll has no members if the home has reported none.
func (f Folder) roll(home string) (roll relay.Roll, _ error) {
	content, err := os.ReadFile(f.rollFile(home))
	if errors.Is(err, fs.ErrNotExist) {
		return roll, nil
	} else if err == nil {
		err = json.Unmarshal(content, &roll)
	}
	return roll, err
}

// isMember reports whether a host that has a home's pass still belongs to that home.
func (s *Server) isMember(home string, host relay.Ticket) bool {
	roll, err := s.config.Folder.roll(home)
	if err != nil {
		s.config.Logger.Warn("cannot read a home's members; admit it again", "home", home, "error", err)
	}
	return err == nil && lists(roll, host)
}

func lists(roll relay.Roll, host relay.Ticket) bool {
	return len(roll.Members) == 0 || slices.Contains(roll.Members, host)
}

// follow takes a member's word for who the members now are, and ends what any other host has of the home's share.
func (s *Server) follow(l *line, next *relay.Roll) error {
	h, folder := l.home, s.config.Folder
	h.following.Lock()
	defer h.following.Unlock()
	last, err := folder.roll(h.name)
	if err != nil || !folder.admits(h.name) || !lists(last, l.host) || !slices.Contains(next.Members, l.host) ||
		!next.Follows(&last) || slices.Equal(last.Members, next.Members) {
		return err
	}
	time.Sleep(h.rollRate.Reserve().Delay())
	content, err := json.Marshal(next)
	if err != nil {
		return err
	}
	if err := write(folder.rollFile(h.name), content); err != nil {
		return err
	}
	time.AfterFunc(partingGrace, func() {
		if roll, err := folder.roll(h.name); err == nil {
			s.evict(h, func(host relay.Ticket) bool { return !lists(roll, host) })
		}
	})
	return nil
}
