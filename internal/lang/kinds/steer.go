package kinds

import (
	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/core/shape"
)

// steeredSince is the first language that has shape.Component.Steered.
const steeredSince = 5

// steer has the values of all sources keep their order on the way to a block.
func steer(b component.Builder) {
	b.(interface{ Shape() *shape.Component }).Shape().Steered = b.Language() >= steeredSince
}
