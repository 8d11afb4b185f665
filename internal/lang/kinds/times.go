package kinds

import (
	"errors"
	"fmt"
	"slices"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/lang/kinds/device"
	"github.com/hearthnet/bodyline/internal/lang/value"
)

// times are the moments in an attribute, which is a constant or else follows variables.
type times struct {
	// first are the constant's, or those for the variables' starts.
	first    []moment
	followed *component.Expr
}

// readTimes reads an attribute that is text, a list of texts or null, as a type that is one of those.
func readTimes(b component.Builder, attribute string, want *component.Type) (t times) {
	var texts component.Value
	if variables := b.(device.Variables); variables.NamesVariable(attribute) {
		t.followed, texts = variables.Follow(attribute, want)
	} else {
		texts = b.Constant(attribute, want)
	}
	var err error
	if t.first, err = parseMoments(texts); err != nil {
		b.Fail(attribute, "%v", err)
	}
	return t
}

func parseMoments(texts component.Value) ([]moment, error) {
	list := texts.Items()
	if texts.Kind() == value.KindString {
		list = []component.Value{texts}
	}
	moments := make([]moment, len(list))
	for i, text := range list {
		var err error
		if moments[i], err = parseMoment(text.Text()); err != nil {
			return nil, err
		}
	}
	return moments, nil
}

// mostMoments bounds the work that a variable can cause.
const mostMoments = 100

func (t times) now(ctx component.Context, place calendar) ([]moment, error) {
	if t.followed == nil {
		return t.first, nil
	}
	texts, err := device.MomentOf(ctx).Eval(t.followed)
	if err != nil {
		return nil, err
	} else if len(texts.Items()) > mostMoments {
		return nil, fmt.Errorf("variables may give %d times at most", mostMoments)
	}
	moments, err := parseMoments(texts)
	if !place.placed && slices.ContainsFunc(moments, moment.solar) {
		return nil, errors.New("to go by the sun, the block needs latitude and longitude")
	}
	return moments, err
}
