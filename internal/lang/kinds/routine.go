package kinds

import (
	"sync"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/lang/expr"
	"github.com/hearthnet/bodyline/internal/lang/vm"
)

// routine is a kind that is written as code for the machine. A host joins that code to its
// neighbours' where it can, and Process runs it alone.
type routine struct {
	assemble func(c *expr.Coder, v vm.Place)
	alone    func() *solo
	// picksOnePort is set for one with several ports that sends each value to only one.
	picksOnePort bool
}

func newRoutine(assemble func(c *expr.Coder, v vm.Place)) *routine {
	r := &routine{assemble: assemble}
	r.alone = sync.OnceValue(func() *solo { return assembleAlone(r) })
	return r
}

func (r *routine) Assemble(c *expr.Coder, v vm.Place) { r.assemble(c, v) }

func (r *routine) PicksOnePort() bool { return r.picksOnePort }

func (r *routine) Process(ctx component.Context, _ int, v component.Value) error {
	return r.alone().run(ctx, v)
}

// solo is a routine's program, with the effects that it has through a Context.
type solo struct {
	coder             *expr.Coder
	program           *vm.Program
	value             vm.Place
	key, state, found vm.Place
	effects           [][]effect // by site
}

// effect emits a value on a port, or stores it.
type effect struct {
	port  int
	value vm.Place
}

const stores = -1

func assembleAlone(r expr.Routine) *solo {
	s := &solo{}
	s.coder = &expr.Coder{Effects: s, Careful: true}
	s.value = s.coder.Variable()
	r.Assemble(s.coder, s.value)
	s.program, s.coder = s.coder.Finish(), nil
	return s
}

func (s *solo) Emit(port int, v vm.Place) {
	site := s.coder.Site()
	if site == len(s.effects) {
		s.effects = append(s.effects, nil)
	}
	s.effects[site] = append(s.effects[site], effect{port, v})
}

func (s *solo) Store(state vm.Place) { s.Emit(stores, state) }

func (s *solo) Load(key vm.Place, _ *component.Type) (state, found vm.Place) {
	s.key, s.state, s.found = key, s.coder.Variable(), s.coder.Allocate(component.BoolType)
	s.coder.Request(0)
	return s.state, s.found
}

func (s *solo) run(ctx component.Context, v component.Value) (err error) {
	m, finished := (*vm.Machine)(ctx.Evaluator()), false
	defer func() {
		if !finished {
			err = m.Explain(recover())
		}
	}()
	m.Start(s.program)
	m.Set(&s.value, v)
	var key string
	if next, request := m.Run(0); request != vm.Done {
		key = m.Get(&s.key, nil).Text()
		state, found := ctx.Load(key)
		m.Set(&s.state, state)
		m.Set(&s.found, component.Bool(found))
		m.Run(next)
	}
	finished = true
	for _, site := range m.Trail {
		for i := range s.effects[site] {
			if e := &s.effects[site][i]; e.port == stores {
				ctx.Store(key, m.Get(&e.value, m.Arena))
			} else {
				ctx.Emit(e.port, m.Get(&e.value, m.Arena))
			}
		}
	}
	return nil
}
