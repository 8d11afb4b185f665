package broker

import (
	"errors"
	"testing"

	"github.com/hearthnet/bodyline/internal/core/disk"
	"github.com/hearthnet/bodyline/internal/core/record"
)

// journal/bugs/broker-fails-unnoticed.md
func TestALargeMessageThatIsNotHeldIsAnError(t *testing.T) {
	for name, misuse := range map[string]func(*store, *item){
		"held again":     (*store).hold,
		"released again": (*store).release,
		"read":           func(s *store, it *item) { s.messageOf(&item{id: it.id, size: it.size}) },
		"held unread":    func(s *store, it *item) { s.hold(&item{id: it.id + 1, size: it.size}) },
	} {
		s, it := &store{saved: &tables{}}, &item{id: 1, size: len(large), message: []byte(large)}
		s.hold(it)
		if s.release(it); s.failure() != nil {
			t.Fatal(s.failure())
		}
		if misuse(s, it); !errors.Is(s.failure(), disk.ErrDamaged) || len(s.get(record.BrokerLarge, numberKey(it.id))) > 0 {
			t.Errorf("a message that was gone was %s, with the error %v", name, s.failure())
		}
	}
}
