package foreign

import (
	"errors"
	"math"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/lang/vm"
	"github.com/hearthnet/bodyline/internal/lang/wrapped"
)

// Room is a Context whose host bounds what a call builds. A call that passes that is dropped, whatever it returns, and its value waits.
type Room interface {
	RoomLeft() int64
	Build(bytes int64)
}

var errNoRoom = errors.New("it needs more memory than this host allows")

// write appends a value as JSON, and reports whether all of it had room.
func write(ctx component.Context, head []byte, of *component.Type, v component.Value) (text []byte, whole bool) {
	room, bounded := wrapped.As[Room](ctx)
	if !bounded {
		return of.AppendJSONWithin(head, v, maxGivenBytes)
	}
	most := min(room.RoomLeft(), maxGivenBytes)
	text, whole = of.AppendJSONWithin(head, v, int(most))
	if whole {
		room.Build(int64(len(text)))
	} else if most < maxGivenBytes {
		room.Build(most + 1)
	}
	return text, whole
}

// Reserve counts about what the values in some JSON will take, before they are parsed. The call must end if that fails.
func (s *Signature) Reserve(ctx component.Context, text []byte) error {
	if RoomLeft(ctx) == math.MaxInt64 {
		return nil
	}
	return Take(ctx, int64(len(text))+vm.ItemBytes*countItems(text, s.mostOmitted))
}

// RoomLeft is how many bytes a call may still build, or math.MaxInt64 if it has no bound.
func RoomLeft(ctx component.Context) int64 {
	if room, bounded := wrapped.As[Room](ctx); bounded {
		return room.RoomLeft()
	}
	return math.MaxInt64
}

// Take counts bytes toward a call's room. The call must end if that fails.
func Take(ctx component.Context, bytes int64) error {
	room, bounded := wrapped.As[Room](ctx)
	if !bounded {
		return nil
	}
	fits := bytes <= room.RoomLeft()
	if room.Build(bytes); !fits {
		return errNoRoom
	}
	return nil
}

// mostOmitted is how many fields the JSON of any record within a type may leave out. They take memory all the same.
func mostOmitted(t *component.Type) (most int64) {
	if t == nil {
		return 0
	}
	var own int64
	for _, field := range t.Fields() {
		if field.Type.Nullable() {
			own++
		}
		most = max(most, mostOmitted(field.Type))
	}
	return max(most, own, mostOmitted(t.Elem()))
}

// countItems is the most values that some JSON can hold, with the items and fields within them.
func countItems(text []byte, omitted int64) int64 {
	items, quoted := int64(1), false
	for i := 0; i < len(text); i++ {
		switch c := text[i]; {
		case c == '"':
			quoted = !quoted
		case c == '\\':
			i++
		case quoted:
		case c == ',' || c == '[':
			items++
		case c == '{':
			items += 1 + omitted
		}
	}
	return items
}
