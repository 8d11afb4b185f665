package judge

import (
	"maps"
	"regexp"
	"strings"
	"unicode"

	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/view"
)

const (
	maxLabels     = 16
	maxLabelBytes = 100
)

// labelKey also suits Prometheus.
var labelKey = regexp.MustCompile(`^[a-z][a-z0-9_]{0,31}$`)

// applyLabels sets labels, and deletes those whose value is empty.
func applyLabels(v *view.View, changes map[string]string) *record.Rejection {
	labels := map[string]string{}
	maps.Copy(labels, v.Labels)
	for key, value := range changes {
		if !labelKey.MatchString(key) || len(value) > maxLabelBytes || strings.ContainsFunc(value, unicode.IsControl) {
			return record.Reject(record.Invalid, "a label's key is up to 32 of a-z, 0-9 and _, from a letter, and its value up to %d bytes of one line", maxLabelBytes)
		}
		if labels[key] = value; value == "" {
			delete(labels, key)
		}
	}
	if len(labels) > maxLabels {
		return record.Reject(record.Invalid, "a Body has at most %d labels", maxLabels)
	}
	v.Labels = labels
	return nil
}
