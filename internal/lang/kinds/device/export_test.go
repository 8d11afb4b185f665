package device

import "github.com/hearthnet/bodyline/component"

// IsNotice reports whether a value in the inbox of an mqtt_in is none of a device's.
func IsNotice(v component.Value) bool {
	m, _ := stamp{}.open(v)
	return m.Request != nil
}
