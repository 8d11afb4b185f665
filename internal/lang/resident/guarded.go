package resident

import (
	"strings"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/lang/value"
)

// The state of a Resident with secrets is stored beside those that are in it, so that any host can still hide one
// that has been replaced. The program never sees that. See journal/bugs/worker-stuck-at-its-pin.md.

// GuardedSince is the first language that does so.
const GuardedSince = 6

// These name the fields, which are in this order.
const secretsField, stateField = "bodyline_secrets", "bodyline_state"

// Guarded is the type in which such a state is stored.
func Guarded(state *component.Type) *component.Type {
	return value.RecordOf(value.Field{Name: secretsField, Type: value.ListOf(value.StringType)}, value.Field{Name: stateField, Type: state})
}

// IsGuarded reports whether a type is from Guarded.
func IsGuarded(of *component.Type) bool {
	fields := of.Fields()
	return len(fields) == 2 && fields[0].Name == secretsField && of.Equal(Guarded(fields[1].Type))
}

// Unguarded undoes Guarded, and returns any other type as it is.
func Unguarded(of *component.Type) *component.Type {
	if IsGuarded(of) {
		return of.Fields()[1].Type
	}
	return of
}

// Guard makes a value of a Guarded type.
func Guard(state component.Value, secrets []string) component.Value {
	listed := make([]component.Value, len(secrets))
	for i, secret := range secrets {
		listed[i] = component.String(secret)
	}
	return component.Record(component.List(listed...), state)
}

// Unguard undoes Guard.
func Unguard(stored component.Value) (state component.Value, secrets []string) {
	for _, secret := range stored.Index(0).Items() {
		secrets = append(secrets, strings.Clone(secret.Text()))
	}
	return stored.Index(1), secrets
}
