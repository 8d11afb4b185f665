package leader

// The error stream may hold the only copy of a value, so it drops nothing unless the owner gives it a keep.
// When it is full, the components that fill it are paused. Their values then wait as they would for an unread output.

const (
	// The error stream holds 1/errorShare as much as the Body's limit, and at least leastErrorBytes.
	errorShare      = 8
	leastErrorBytes = 64 << 10
)

// reviewErrors decides who must wait, now that so many bytes of failures are unread.
// The components that go on can add no more than 1/blameShare of the bound between them.
func (l *Leader) reviewErrors(unread int64) {
	bound := max(l.limit.bytes/errorShare, leastErrorBytes)
	l.flooding, l.headroom = nil, min(l.headroom, max(bound-unread, bound/blameShare))
	if unread < bound {
		return
	}
	failed := l.saved.Unread.Bytes
	for name, bytes := range failed {
		if c, found := l.saved.Graph.Index(name); found && bytes > bound/blameShare/int64(len(failed)) {
			l.flooding = append(l.flooding, c)
		}
	}
}

func (l *Leader) floodReasons() map[int]string {
	reasons := map[int]string{}
	for _, c := range l.flooding {
		reasons[c] = "its failed values have filled the error stream; read them with `bodyline recv errors`, or let old ones go with `bodyline set errors-keep`"
	}
	return reasons
}
