package seal

import (
	"crypto/cipher"

	"golang.org/x/crypto/chacha20poly1305"

	"github.com/hearthnet/bodyline/internal/core/ident"
)

// BlobOverhead is what sealing adds to a blob.
const BlobOverhead = chacha20poly1305.Overhead

// Secret keeps the blind holder from testing a guess at a blob. It opens none without the blob's hash, which only the log has.
type Secret ident.Hash

// DrawSecret makes a Secret. Nobody must be able to foresee random.
func DrawSecret(random func() uint64) Secret {
	return Secret(appendRandom(nil, secretBytes, random))
}

// Name returns what the blind holder calls the blob with this hash.
func (s Secret) Name(hash ident.Hash) ident.Hash {
	return ident.Hash(derive(s[:], "blob's name", hash[:]))
}

// SealBlob returns a blob's name, and appends to dst its sealed bytes, which are the same every time.
// It hashes the blob itself, so that no key ever seals two texts, and one nonce does for all.
func (s Secret) SealBlob(dst, data []byte) (name ident.Hash, sealed []byte) {
	hash := ident.Sum(data)
	return s.Name(hash), s.cipherFor(hash).Seal(dst, padded(nil), data, nil)
}

// OpenBlob returns the blob with this hash.
func (s Secret) OpenBlob(hash ident.Hash, sealed []byte) ([]byte, error) {
	data, err := s.cipherFor(hash).Open(nil, padded(nil), sealed, nil)
	if err != nil || ident.Sum(data) != hash {
		return nil, ErrDamaged
	}
	return data, nil
}

func (s Secret) cipherFor(hash ident.Hash) cipher.AEAD {
	return must(chacha20poly1305.NewX(derive(s[:], "blob's key", hash[:])))
}
