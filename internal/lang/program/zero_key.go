package program

import (
	"strings"

	"github.com/hashicorp/hcl/v2/hclsyntax"

	"github.com/hearthnet/bodyline/internal/lang/expr"
	"github.com/hearthnet/bodyline/internal/lang/value"
)

// zeroDigits counts those that a key gives for 0, if it is a float or is made by fixed with constant places.
func (b *builder) zeroDigits(key term, of *value.Type) (digits uint8) {
	if of.Equal(value.FloatType) || of.Equal(value.OptionalOf(value.FloatType)) {
		return 1
	}
	call, calls := key.Expression.(*hclsyntax.FunctionCallExpr)
	if !calls || call.Name != "fixed" || len(call.Args) != 2 {
		return 0
	}
	key.Expression = call.Args[1]
	_ = expr.Catch(func() { // which is a mistake if the places depend on the value
		places, _ := b.constant(key, value.IntType)
		digits = uint8(strings.Count(expr.FixedZero(places), "0"))
	})
	return digits
}
