package trace

import "github.com/hearthnet/bodyline/internal/core/wire"

// keptSignatures is how many changes of sender an inbox remembers. A value that waits behind more has no name in its chain.
const keptSignatures = 32

var signaturesKey = []byte{'b'}

// signature says who sent an inbox's values from first to last.
type signature struct {
	first, last uint64
	by          []byte
}

func readSignatures(store Store, flow uint64) (all []signature) {
	for r := wire.NewReader(store.Get(flow, signaturesKey)); r.More(); {
		all = append(all, signature{r.Uint(), r.Uint(), r.Bytes()})
	}
	return all
}

// Sign notes who has sent the newest values of an inbox, for the chains that will begin with them.
func Sign(store Store, flow, first, last uint64, by string) {
	all := readSignatures(store, flow)
	if n := len(all) - 1; n >= 0 && all[n].last+1 == first && string(all[n].by) == by {
		all, first = all[:n], all[n].first
	}
	var encoded []byte
	for _, s := range append(all[max(0, len(all)+1-keptSignatures):], signature{first, last, []byte(by)}) {
		encoded = wire.AppendBytes(wire.AppendUints(encoded, s.first, s.last), s.by)
	}
	store.Put(flow, signaturesKey, encoded)
}

func signerOf(store Store, flow, seq uint64) []byte {
	for _, s := range readSignatures(store, flow) {
		if s.first <= seq && seq <= s.last {
			return s.by
		}
	}
	return nil
}
