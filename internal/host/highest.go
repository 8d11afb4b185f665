package host

import "github.com/hearthnet/bodyline/internal/core/version"

// highestVersion is the highest that any Body has had in this run. It gates what the Bodies share, such as the store's files,
// since the host can go back to an earlier release only while all of them can.
func (h *Host) highestVersion() version.Number { return version.Number(h.highest.Load()) }

func (h *Host) noteVersion(reached version.Number) {
	for was := h.highest.Load(); was < int64(reached) && !h.highest.CompareAndSwap(was, int64(reached)); {
		was = h.highest.Load()
	}
}
