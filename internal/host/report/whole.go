package report

import (
	"context"
	"slices"
	"time"

	"github.com/hearthnet/bodyline/api"
	"github.com/hearthnet/bodyline/internal/core/blob"
	"github.com/hearthnet/bodyline/internal/core/body"
	"github.com/hearthnet/bodyline/internal/core/ledger"
	"github.com/hearthnet/bodyline/internal/host"
	"github.com/hearthnet/bodyline/internal/host/access"
)

const (
	// blobPatience bounds the wait for large state, which may have been replaced and let go since the leader named it.
	blobPatience = 20 * time.Second
	blobPoll     = 5 * time.Millisecond
)

var errStateNotHere = api.Errorf(body.Unavailable, "a large value has changed, or has not reached this member in time; ask again")

// wholeStates returns pairs in which state that is stored as a blob has its bytes.
func wholeStates(ctx context.Context, b *host.Body, pairs []ledger.Pair) ([]ledger.Pair, error) {
	ctx, cancel := context.WithTimeout(ctx, blobPatience)
	defer cancel()
	pairs = slices.Clone(pairs)
	for i, pair := range pairs {
		if ref, large := blob.Read(pair.Value); large {
			data, err := readBlob(ctx, b, ref.ID)
			if err != nil {
				return nil, err
			}
			pairs[i].Value = ref.Value(data)
		}
	}
	return pairs, nil
}

func readBlob(ctx context.Context, b *host.Body, id blob.ID) ([]byte, error) {
	run, err := access.Alive(ctx, b)
	if err != nil {
		return nil, err
	}
	var fetch *blob.Fetch // The loop owns it.
	run.Do(func(m *body.Member) { fetch = m.FetchBlob(id) })
	defer run.Do(func(*body.Member) { fetch.Cancel() })
	for {
		var data []byte
		if run.Call(ctx, func(*body.Member) { data = fetch.Data }) != nil || data == nil && ctx.Err() != nil {
			return nil, errStateNotHere
		}
		if data != nil {
			return data, nil
		}
		time.Sleep(blobPoll)
	}
}
