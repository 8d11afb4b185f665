package runner

import (
	"errors"
	"fmt"
	"slices"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/lang/resident"
)

var errSecretState = errors.New("the saved state cannot be converted, for a reason that could quote a secret")

// lostState reports a key's state that cannot be converted. That is its only copy, so the report has all of it but a worker's secrets.
func (u *unit) lostState(key string, of *component.Type, data []byte, cause error) record.Failure {
	worker := resident.Of(u.instance)
	if worker == nil || !worker.HasSecrets() {
		lost := u.failure(fmt.Sprintf("%v; the key %.1024q starts afresh, and the value is its whole state", cause, key))
		lost.Attach(of, slices.Clone(data))
		return lost
	}
	lost := u.failure(fmt.Sprintf("%v; the key %.1024q starts afresh, and the value is its state without secrets", errSecretState, key))
	var former []string
	if whole, err := of.DecodeState(data); err == nil && resident.IsGuarded(of) {
		whole, former = resident.Unguard(whole)
		of = resident.Unguarded(of)
		data = of.Append(nil, whole)
	}
	text, _ := of.ToJSON(nil, data) // What cannot be read is left out.
	text = worker.Hide(text, former)
	if hidden, err := of.ParseJSON(text); err == nil {
		lost.Attach(of, of.Append(nil, hidden))
	} else { // A secret was a number.
		lost.Attach(component.StringType, component.StringType.Append(nil, component.String(string(text))))
	}
	return lost
}
