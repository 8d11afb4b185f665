package hostdir

import (
	"crypto/ecdsa"
	"crypto/tls"

	"github.com/hearthnet/bodyline/internal/core/seal"
)

// Opener returns what opens a blind holder's copy for the host whose key ReadKey has read.
func Opener(certificate tls.Certificate) seal.Opener {
	private, err := certificate.PrivateKey.(*ecdsa.PrivateKey).Bytes()
	if err != nil {
		panic(err) // The key has signed its certificate.
	}
	return seal.OpenerOf(private)
}
