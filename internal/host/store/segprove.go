package store

import "io"

func (l *segmentLog) lastDurable() frame {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.last
}

// prove checks that the durable frames are whole and consecutive, as the next start will. Commits go on meanwhile.
func (l *segmentLog) prove() (err error) {
	last, next := l.lastDurable(), uint64(0)
	for segment := last.oldest; segment <= last.segment && err == nil; segment++ {
		next, err = l.proveSegment(segment, next, &last)
	}
	return err
}

// proveSegment is given the number of the segment's first frame, or 0 if any will do, and returns the same for the next.
func (l *segmentLog) proveSegment(segment uint32, next uint64, last *frame) (uint64, error) {
	l.files.reading.RLock()
	defer l.files.reading.RUnlock()
	if segment < l.lastDurable().oldest {
		return 0, nil // it has been freed since
	}
	first := next
	err := l.files.inspect(segment, func(file io.ReaderAt, length int64) error {
		if segment == last.segment {
			length = min(length, last.offset+last.size())
		}
		return readFrames(file, length, segment, func(f *frame) error {
			if next != 0 && f.stamp.Log != next {
				return damaged("frame %d is unreadable", next)
			}
			next = f.stamp.Log + 1
			return nil
		})
	})
	if err == nil && (next == first || segment == last.segment && next <= last.stamp.Log) {
		err = damaged("%s has an unreadable frame", l.files.path(segment))
	}
	return next, err
}
