package discovery

import (
	"cmp"
	"fmt"
)

// scale has a device's numbers for 0% and 100%. It is nil if they are just those.
type scale struct {
	none, full int64
	// rounding is the function that makes a command whole.
	rounding string
}

func scaleOf(none, full int64, rounding string) *scale {
	if none == 0 && full == 100 {
		return nil
	}
	return &scale{none, full, rounding}
}

func (s *scale) isEmpty() bool { return s != nil && s.none == s.full }

// toPercent continues the expression of a reading, which is empty for the value itself.
func (s *scale) toPercent(number string) string {
	if s == nil {
		return number
	}
	if number = cmp.Or(number, "value"); s.none != 0 {
		number = fmt.Sprintf("(%s - %d)", number, s.none)
	}
	return fmt.Sprintf("clamp(floor(%s * 100 / %d), 0, 100)", number, s.full-s.none)
}

// fromPercent returns the expression of a command, which is empty for the value itself.
func (s *scale) fromPercent() string {
	if s == nil {
		return ""
	}
	number := fmt.Sprintf("value * %d / 100", s.full-s.none)
	if s.none != 0 {
		number = fmt.Sprintf("%d + %s", s.none, number)
	}
	return s.rounding + "(" + number + ")"
}
