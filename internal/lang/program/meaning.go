package program

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"
	"strings"

	"github.com/hashicorp/hcl/v2"
	"github.com/hashicorp/hcl/v2/hclsyntax"

	"github.com/hearthnet/bodyline/internal/lang/expr"
	"github.com/hearthnet/bodyline/internal/lang/value"
)

// This file finds what a fingerprint leaves out. Stored programs hold theirs, so none can be changed.

// sameSyntax reports whether two expressions differ only in layout and comments.
func sameSyntax(a, b string) bool {
	words := func(text string) hclsyntax.Tokens {
		tokens, _ := hclsyntax.LexExpression([]byte(text), "", hcl.InitialPos) // it has been parsed before
		return slices.DeleteFunc(tokens, func(t hclsyntax.Token) bool {
			return t.Type == hclsyntax.TokenComment || t.Type == hclsyntax.TokenNewline || t.Type == hclsyntax.TokenComma
		})
	}
	return a == b || slices.EqualFunc(words(a), words(b), func(x, y hclsyntax.Token) bool { return bytes.Equal(x.Bytes, y.Bytes) })
}

// wholeRecords describes the records that an expression uses whole, as in making text of them. A wider
// record has another text. No other wider type has.
func wholeRecords(e hclsyntax.Expression, vars []expr.Var) uint64 {
	onlyTested := map[hcl.Pos]bool{}
	_ = hclsyntax.VisitAll(e, func(node hclsyntax.Node) hcl.Diagnostics {
		if test, ok := node.(*hclsyntax.BinaryOpExpr); ok && (isNull(test.LHS) || isNull(test.RHS)) {
			onlyTested[test.LHS.Range().End], onlyTested[test.RHS.Range().End] = true, true
		}
		return nil
	})
	var described strings.Builder
	for _, path := range e.Variables() {
		if i := slices.IndexFunc(vars, func(v expr.Var) bool { return v.Name == path.RootName() }); i >= 0 && !onlyTested[path.SourceRange().End] {
			describeFields(&described, typeAt(vars[i].Type, path[1:]))
		}
	}
	if described.Len() == 0 {
		return 0
	}
	sum := sha256.Sum256([]byte(described.String()))
	return binary.BigEndian.Uint64(sum[:])
}

func isNull(e hclsyntax.Expression) bool {
	literal, ok := e.(*hclsyntax.LiteralValueExpr)
	return ok && literal.Val.IsNull()
}

// typeAt follows a path as far as it can.
func typeAt(of *value.Type, path hcl.Traversal) *value.Type {
	for _, step := range path {
		named, _ := step.(hcl.TraverseAttr)
		if i, found := of.Required().FieldIndex(named.Name); found {
			of = of.Required().Fields()[i].Type
		} else if elem := of.Required().Elem(); elem != nil {
			of = elem
		} else {
			break
		}
	}
	return of
}

func describeFields(to *strings.Builder, of *value.Type) {
	if of.Elem() != nil {
		describeFields(to, of.Elem())
	}
	for _, field := range of.Fields() {
		fmt.Fprintf(to, "%q(", field.Name)
		describeFields(to, field.Type)
		to.WriteByte(')')
	}
}

func readsNow(e hclsyntax.Expression) bool {
	return expr.Draws(e) || slices.ContainsFunc(e.Variables(), func(path hcl.Traversal) bool { return path.RootName() == "now" })
}
