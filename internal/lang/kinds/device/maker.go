package device

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/core/shape"
	"github.com/hearthnet/bodyline/internal/lang/wrapped"
)

// wholeSince is the first language whose orders have all that they say, and whose recipes leave out the types of values.
const wholeSince = 7

// saysBytes is how much of its recipe most orders keep. A host of version 5 needs all of it in the others.
const saysBytes = 8

// saysOf returns the shape.Maker's Says for a recipe.
func saysOf(recipe []byte) int64 {
	if len(recipe) < saysBytes {
		return 0
	}
	return int64(binary.LittleEndian.Uint64(recipe))
}

// sign works out the block's fingerprints, and what its orders keep of them.
func (e *Effect[O]) sign(b component.Builder) {
	if e.Recipe.Hash == nil { // Its orders have no cause.
		return
	}
	recipe, whole := e.Recipe.Sum(nil), sha256.Sum256(e.Recipe.Fixed.Sum(e.Recipe.Gist.Sum(nil)))
	e.wording = string(e.Recipe.Gist.Sum(nil))
	e.makers = shape.Makers{
		Whole:  shape.Maker{Says: saysOf(whole[:]), Goes: FrameOf(e.Address...)},
		Former: shape.Maker{Says: saysOf(recipe), Goes: e.Frame, Borrows: e.Borrows},
	}
	if e.Complete == nil {
		e.makers.Whole.Borrows = e.Borrows
	}
	if e.Address == nil {
		e.makers.Whole.Goes = e.Frame
	}
	switch e.maker = e.makers.Former; {
	case b.Language() >= wholeSince:
		e.maker, recipe = e.makers.Whole, whole[:]
	case e.FormerlyUnsigned:
		if recipe = nil; e.readsVariables { // No block can make such an order again, to compare it.
			e.maker.Says = 0
		}
	}
	if e.keptRecipe = recipe; e.Answers != nil && b.Language() >= stampedRecipesSince {
		e.keptRecipe = stampedRecipe(recipe, e.Answers.Reader.Stamp)
	}
	e.shortRecipe = e.keptRecipe[:len(e.keptRecipe)-max(len(recipe)-saysBytes, 0)]
}

// isRehearsal reports whether a call is a test case's, which is shown only what its values decide.
func isRehearsal(ctx component.Context) bool {
	_, is := wrapped.As[interface{ Rehearses() }](ctx)
	return is
}

// Fingerprints tell a deploy what it edits: the block's expressions, what its own orders say of it, and what it holds others to.
func (e *Effect[O]) Fingerprints() (expressions string, own shape.Maker, all shape.Makers) {
	return e.wording, e.maker, e.makers
}

var errMixed = errors.New("an edit has changed both what the action says and where it goes, so it was not carried out")

// makerOf returns the stamp of the block that made an order, or nil if that is as good as this one. It refuses an order only where
// the deploy has asked, and spares one that this block would make just so. See journal/bugs/waiting-action-mixes-programs.md.
func (e *Effect[O]) makerOf(order O, cause *Cause) (older *Stamp, _ error) {
	if cause == nil || cause.isBare() {
		return nil, nil
	}
	recipe, older := cause.recipe()
	maker := shape.Maker{Says: saysOf(recipe), Goes: cause.Frame}
	if e.makers.Say(maker) {
		return nil, nil
	}
	if !e.readsVariables {
		own, known := e.wouldMake(cause)
		if known && e.Complete != nil && !e.areSame(own, order) { // An order from before version 7 is compared without.
			e.Complete(&own)
		}
		if known && e.areSame(own, order) {
			return nil, nil
		} else if known && older == nil {
			older = &unknownStamp
		}
	}
	if e.makers.Refuse(maker) {
		return nil, errMixed
	}
	return older, nil
}

func (e *Effect[O]) areSame(a, b O) bool {
	first, err := e.orders.encode(a)
	second, other := e.orders.encode(b)
	return err == nil && other == nil && first.Equal(second)
}
