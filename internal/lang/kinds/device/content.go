package device

import (
	"encoding/base64"
	"errors"
	"fmt"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/lang/expr"
	"github.com/hearthnet/bodyline/internal/lang/value"
)

// Content is the part of an action that may be binary: a payload, a body, a command's input or what a file gets.
// An order holds it as text, in the form that reports show, and Unwrap gives what is to be sent.
type Content struct {
	Render Renderer
	// Binary is set if Render gives Base64.
	Binary bool
}

// ValueOr compiles an attribute over a value of type from. Without the attribute, it gives the value itself.
func ValueOr(b component.Builder, attribute string, from *component.Type) *component.Expr {
	if !b.Has(attribute) {
		return expr.Variable(0, from)
	}
	return b.Expr(attribute, nil, component.Var{Name: "value", Type: from})
}

// ContentOf sends an expression's bytes and text as they are, and anything else as JSON.
// A program from before version 4 goes on sending bytes in Base64, which its receivers expect.
func ContentOf(b component.Builder, e *component.Expr) Content {
	if e.Type().Required().Kind() != value.KindBytes || IsFormer(b) {
		return Content{Render: Render(e)}
	}
	return Content{Binary: true, Render: func(at Moment, v component.Value) (string, error) {
		data, err := at.Eval(e, v)
		if err == nil && data.IsNull() {
			err = errors.New("the bytes that were to be sent are null")
		}
		return base64.StdEncoding.EncodeToString(data.Bytes()), err
	}}
}

// Unwrap returns what to send for a text that Render gave.
func (c Content) Unwrap(text string) (string, error) {
	if !c.Binary {
		return text, nil
	}
	data, err := base64.StdEncoding.DecodeString(text)
	if err != nil {
		return "", component.Failed(errors.New("it is text, and has waited since before the block sent bytes"))
	}
	return string(data), nil
}

// Frame is FrameOf for an effect with this content. It also marks the recipe, so that no edit makes Unwrap misread a waiting order.
func (c Content) Frame(recipe Recipe, constants ...any) int64 {
	if c.Binary {
		constants = append(constants, "bytes")
		_, _ = fmt.Fprint(recipe, "bytes") // a hash never fails
		recipe.Fix("bytes")
	}
	return FrameOf(constants...)
}
