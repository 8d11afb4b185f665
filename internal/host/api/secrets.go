package api

import (
	"slices"

	"github.com/hearthnet/bodyline/api"
	"github.com/hearthnet/bodyline/internal/core/body"
	"github.com/hearthnet/bodyline/internal/host/access"
)

// maxSecrets bounds what a Body's owner can make a host store, who need not be its operator.
const maxSecrets = 256

// setSecret stores a secret of the caller's Body on this host. Nothing can read one back.
func setSecret(r *Request) (any, error) {
	var secret api.Secret
	if err := r.decodeUpTo(4*maxRequestBytes, &secret); err != nil { // JSON may spell a byte with six
		return nil, err
	}
	// A secret can become a command's environment, and so could widen what the operator has allowed.
	if !r.Body.Allowance().Open && !access.IsOperator(r.Context(), r.Body) {
		return nil, api.Errorf(api.Forbidden, "this host's operator decides what the Body may use there, and sets its secrets")
	}
	if err := access.ConfirmWithLeader(r.Context(), r.Body); err != nil {
		return nil, err
	}
	resources := r.Body.Resources()
	names, err := resources.Secrets()
	if err != nil {
		return nil, err
	} else if len(names) >= maxSecrets && !slices.Contains(names, secret.Name) {
		return nil, api.Errorf(body.Rejected, "this host has %d secrets of the Body, and only its operator can add more", len(names))
	}
	defer r.Body.Review()
	return done, resources.SetSecret(secret.Name, secret.Value)
}
