package view

import (
	"fmt"
	"strconv"
	"time"
)

// Keep says which unread values stay: the newest Count, or those that are no older than For. The zero Keep keeps all.
type Keep struct {
	Count uint64        `json:"count,omitempty"`
	For   time.Duration `json:"for,omitempty"`
}

const keepAll = "all"

// ParseKeep reads what String gives.
func ParseKeep(text string) (Keep, error) {
	if count, err := strconv.ParseUint(text, 10, 64); err == nil && count > 0 {
		return Keep{Count: count}, nil
	}
	if age, err := time.ParseDuration(text); err == nil && age > 0 {
		return Keep{For: age}, nil
	}
	if text != keepAll {
		return Keep{}, fmt.Errorf("%.40q is not a number of values such as 1000, an age such as 24h, or %s", text, keepAll)
	}
	return Keep{}, nil
}

func (k Keep) String() string {
	switch {
	case k.Count > 0:
		return strconv.FormatUint(k.Count, 10)
	case k.For > 0:
		return k.For.String()
	}
	return keepAll
}
