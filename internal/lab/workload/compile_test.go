package workload

import (
	"testing"

	"github.com/hearthnet/bodyline/internal/lab/testkit"
	"github.com/hearthnet/bodyline/internal/lang/kinds"
	"github.com/hearthnet/bodyline/internal/lang/program"
)

func TestEveryProgramCompiles(t *testing.T) {
	testkit.Long(t)
	for _, shape := range Shapes {
		for seed := range uint64(4) {
			p := generate(t, shape, seed, 0)
			if _, err := program.Compile("workload.hcl", []byte(p.Revised(int(seed))), kinds.Builtin(), nil); err != nil {
				t.Errorf("%s, seed %d: %v", shape, seed, err)
			}
		}
	}
}
