package transport_test

import (
	"testing"

	"github.com/hearthnet/bodyline/internal/core/ident"
)

func TestOnlyAConnectedHostHasAnAge(t *testing.T) {
	a, b := start(t), start(t)
	pair(t, kitchen, a, b)
	if age, connected := a.Age(b.key); !connected || age <= 0 {
		t.Errorf("a peer has the age %v, connected: %v", age, connected)
	}
	if _, connected := a.Age(ident.Key{1}); connected {
		t.Error("a stranger is connected")
	}
}
