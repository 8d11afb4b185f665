package blind

import (
	"crypto/sha256"

	"github.com/hearthnet/bodyline/internal/core/blob"
	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/core/seal"
)

// A sealed blob ends in a checksum of its name and bytes, so that a holder without keys can find damage.
const sumBytes = sha256.Size

// BlobName returns the ID that a blob has once it is sealed.
func BlobName(secret seal.Secret, id blob.ID) blob.ID {
	return blob.ID{Hash: secret.Name(id.Hash), Size: id.Size + seal.BlobOverhead + sumBytes}
}

// SealBlob is slow for a large blob, and belongs off the loop.
func SealBlob(secret seal.Secret, data []byte) blob.Blob {
	name, sealed := secret.SealBlob(make([]byte, 0, len(data)+seal.BlobOverhead+sumBytes), data)
	sum := checksum(name, sealed)
	sealed = append(sealed, sum[:]...)
	return blob.Blob{ID: blob.ID{Hash: name, Size: len(sealed)}, Data: sealed}
}

// OpenBlob undoes SealBlob for the blob with this ID.
func OpenBlob(secret seal.Secret, id blob.ID, sealed []byte) ([]byte, error) {
	return secret.OpenBlob(id.Hash, sealed[:max(len(sealed)-sumBytes, 0)])
}

// BlobMatches is the blob.Files' test of a sealed blob.
func BlobMatches(name blob.ID, data []byte) bool {
	end := len(data) - sumBytes
	return len(data) == name.Size && end >= 0 && checksum(name.Hash, data[:end]) == ident.Hash(data[end:])
}

func checksum(name ident.Hash, sealed []byte) ident.Hash {
	h := sha256.New()
	h.Write(name[:])
	h.Write(sealed)
	return ident.Hash(h.Sum(nil))
}
