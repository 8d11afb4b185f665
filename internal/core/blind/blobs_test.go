package blind

import (
	"testing"

	"github.com/hearthnet/bodyline/internal/core/seal"
)

// Growing it for the checksum would copy it once more. See journal/bugs/sealing-kills-a-small-leader.md.
func TestASealedBlobIsMadeInOnePieceOfMemory(t *testing.T) {
	sealed := SealBlob(seal.Secret{1}, make([]byte, 1<<20-seal.BlobOverhead))
	if cap(sealed.Data) != len(sealed.Data) || !BlobMatches(sealed.ID, sealed.Data) {
		t.Errorf("%d bytes take %d, or do not match", len(sealed.Data), cap(sealed.Data))
	}
}
