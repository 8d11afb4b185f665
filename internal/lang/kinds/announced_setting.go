package kinds

import (
	"errors"
	"fmt"
	"math"
	"time"
	"unicode/utf8"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/lang/payload"
	"github.com/hearthnet/bodyline/internal/lang/value"
)

// announcedSetting reads what is published to set an announced variable, in the unit and within the bounds that were announced.
type announcedSetting struct {
	announced
	of   *component.Type
	zone *time.Location
}

func buildAnnouncedSetting(b component.Builder) component.Processor {
	s := announcedSetting{component.Optional(b, "entity", announced{}), b.Type("payload"), b.Zone()}
	if b.From().Kind() != value.KindBytes {
		b.Fail("from", "a setting is read from bytes")
	}
	b.Port("", s.of)
	return s
}

func (s announcedSetting) Process(ctx component.Context, _ int, published component.Value) error {
	v, err := s.read(published.Bytes(), ctx.Now().In(s.zone))
	if err != nil {
		return fmt.Errorf("cannot read the payload: %w", err)
	}
	switch size, what := s.measure(v); {
	case what == "":
	case s.Min != nil && size < *s.Min:
		return fmt.Errorf("%s is under the announced min of %v", what, *s.Min)
	case s.Max != nil && size > *s.Max:
		return fmt.Errorf("%s is over the announced max of %v", what, *s.Max)
	}
	ctx.Emit(0, v)
	return nil
}

func (s announcedSetting) read(data []byte, now time.Time) (component.Value, error) {
	switch kind := s.of.Required().Kind(); {
	case kind == value.KindString && len(data) > 0 && utf8.Valid(data): // Somebody typed it, so its quotes and spaces count.
		return component.String(string(data)), nil
	case kind == value.KindDuration:
		if count, err := payload.Read(value.FloatType, data, now); err == nil {
			nanoseconds := math.Round(count.Float() * float64(s.timeUnit()))
			if math.Abs(nanoseconds) >= math.MaxInt64 {
				return component.Value{}, errors.New("no duration is that long")
			}
			return value.Duration(time.Duration(nanoseconds)), nil
		}
	}
	return payload.Read(s.of, data, now)
}

// measure returns the number that min and max bound, and what it is, if there is one.
func (s announcedSetting) measure(v component.Value) (size float64, what string) {
	switch kind := s.of.Required().Kind(); {
	case v.IsNull():
	case kind == value.KindInt:
		return float64(v.Int()), s.of.Format(v)
	case kind == value.KindFloat:
		return v.Float(), s.of.Format(v)
	case kind == value.KindDuration:
		return float64(v.Duration()) / float64(s.timeUnit()), s.of.Format(v)
	case kind == value.KindString:
		return float64(utf8.RuneCountInString(v.Text())), "the text's length"
	}
	return 0, ""
}
