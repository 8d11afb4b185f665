package component

import "github.com/hearthnet/bodyline/internal/lang/expr"

// In reads the values on some links as Go values.
type In[T any] struct {
	Links
	codec   Codec[T]
	project expr.Conversion
}

// Reads connects a component to its "from" attribute. The values there must fit T, though they
// may have more fields than it does.
func Reads[T any](b Builder) In[T] { return ReadsLink[T](b, "from") }

// ReadsLink is Reads for any attribute.
func ReadsLink[T any](b Builder, attribute string) In[T] {
	in := In[T]{Links: b.Link(attribute), codec: codecFor[T](b)}
	var err error
	if in.project, err = expr.Project(in.Type, in.codec.Type()); err != nil {
		b.Fail(attribute, "%v", err)
	}
	return in
}

// Get converts a value that arrived on one of the links.
func (in In[T]) Get(v Value) T { return in.codec.Decode(in.project.Apply(v)) }

// Out emits Go values on one port.
type Out[T any] struct {
	port  int
	codec Codec[T]
}

// Emits gives a component its main port.
func Emits[T any](b Builder) Out[T] { return EmitsOn[T](b, "") }

// EmitsOn gives a component a named port.
func EmitsOn[T any](b Builder, port string) Out[T] {
	codec := codecFor[T](b)
	return Out[T]{port: b.Port(port, codec.Type()), codec: codec}
}

// Emit sends item, unless no Value can hold it.
func (out Out[T]) Emit(ctx Context, item T) error {
	v, err := out.codec.Encode(item)
	if err == nil {
		ctx.Emit(out.port, v)
	}
	return err
}

// Saved is a component's state, as Go values under string keys.
type Saved[T any] struct{ codec Codec[T] }

// Keeps gives a component state. It survives moves, restarts and deploys that keep T's shape.
func Keeps[T any](b Builder) Saved[T] {
	codec := codecFor[T](b)
	b.State(codec.Type())
	return Saved[T]{codec}
}

// Load returns a copy of the state under key, or the zero T and false.
func (s Saved[T]) Load(ctx Context, key string) (state T, found bool) {
	v, found := ctx.Load(key)
	if found {
		state = s.codec.Decode(v)
	}
	return state, found
}

// Store saves state under key, unless no Value can hold it.
func (s Saved[T]) Store(ctx Context, key string, state T) error {
	v, err := s.codec.Encode(state)
	if err == nil {
		ctx.Store(key, v)
	}
	return err
}

func codecFor[T any](b Builder) Codec[T] {
	codec, err := CodecOf[T]()
	if err != nil {
		b.Fail("", "%v", err)
	}
	return codec
}
