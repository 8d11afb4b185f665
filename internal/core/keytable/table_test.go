package keytable

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/hearthnet/bodyline/internal/lang/value"
	"github.com/hearthnet/bodyline/internal/lang/vm"
)

func TestATableFindsWhatAMapDoes(t *testing.T) {
	random, known, s := rand.New(rand.NewPCG(1, 1)), map[string]int64{}, Table{Shape: vm.ShapeOf(value.IntType)}
	for n := range int64(50_000) {
		key := strings.Repeat(fmt.Sprint(random.IntN(300)), random.IntN(4)+random.IntN(2)*10) + "\x00"[random.IntN(2):]
		id := s.Lookup(key)
		switch want, has := known[key]; {
		case has != (id != NoCell) || has && s.Registers(id).Words[0] != want:
			t.Fatalf("at %d, %q is cell %d", n, key, id)
		case has:
			s.Remove(id)
			delete(known, key)
		default:
			s.Registers(s.Add(key)).Words[0], known[key] = n, n
		}
		if n%5000 == 0 {
			s = s.Tightened()
		}
	}
}
