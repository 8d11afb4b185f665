package limits

// The error stream may hold the only copy of a value, so it drops nothing unless the owner gives it a keep.
// When it is full, the components that fill it are paused. Their values then wait as they would for an unread output.

const (
	// The error stream holds 1/errorShare as much as the Body's limit, and at least leastErrorBytes.
	errorShare      = 8
	leastErrorBytes = 64 << 10
)

func (s *Storage) errorBound() int64 { return max(s.limit.bytes/errorShare, leastErrorBytes) }

// ErrorsCrowded reports whether the error stream is half full. The broker cannot be paused, so it leaves the rest to the components.
func (s *Storage) ErrorsCrowded() bool { return s.failures >= s.errorBound()/2 }

// reviewErrors decides who must wait, now that so many bytes of failures are unread.
// The components that go on can add no more than 1/blameShare of the bound between them.
func (r review) reviewErrors(unread int64) {
	bound := r.errorBound()
	r.flooding, r.headroom = nil, min(r.headroom, max(bound-unread, bound/blameShare))
	if unread < bound {
		return
	}
	failed := r.saved.Unread.Bytes
	for name, bytes := range failed {
		if c, found := r.saved.Graph.Index(name); found && bytes > bound/blameShare/int64(len(failed)) {
			r.flooding = append(r.flooding, c)
		}
	}
}

func (r review) floodReasons() map[int]string {
	reasons := map[int]string{}
	for _, c := range r.flooding {
		reasons[c] = "its failed values have filled the error stream; read them with `bodyline recv errors`, or let old ones go with `bodyline set errors-keep`"
	}
	return reasons
}
