package ledger

import (
	"maps"
	"regexp"
	"strings"
	"unicode"
)

// NameLabel is the label that holds a Body's name.
const NameLabel = "name"

const (
	maxLabels     = 16
	maxLabelBytes = 100
)

// labelKey also suits Prometheus.
var labelKey = regexp.MustCompile(`^[a-z][a-z0-9_]{0,31}$`)

// label sets labels, and deletes those whose value is empty.
func (v *View) label(changes map[string]string) *Rejection {
	labels := map[string]string{}
	maps.Copy(labels, v.Labels)
	for key, value := range changes {
		if !labelKey.MatchString(key) || len(value) > maxLabelBytes || strings.ContainsFunc(value, unicode.IsControl) {
			return reject(Invalid, "a label's key is up to 32 of a-z, 0-9 and _, from a letter, and its value up to %d bytes of one line", maxLabelBytes)
		}
		if labels[key] = value; value == "" {
			delete(labels, key)
		}
	}
	if len(labels) > maxLabels {
		return reject(Invalid, "a Body has at most %d labels", maxLabels)
	}
	v.Labels = labels
	return nil
}
