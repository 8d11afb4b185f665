package credit

import "time"

// Flight is the credit for bytes that are answered in order, many at a time. Its zero value is ready.
type Flight struct {
	Window
	sent, answered int64
	// marks are the places whose answers are timed.
	marks []mark
}

type mark struct {
	sent  int64
	at    time.Duration
	ahead int
}

// Flying returns the bytes that are unanswered.
func (f *Flight) Flying() int { return int(f.sent - f.answered) }

// Send counts bytes that set out. The other end answers as soon as it has so many since its last answer.
func (f *Flight) Send(bytes, every int, now time.Duration) {
	f.sent += int64(bytes)
	last := f.answered
	if n := len(f.marks); n > 0 {
		last = f.marks[n-1].sent
	}
	if f.sent-last >= int64(every) {
		f.marks = append(f.marks, mark{f.sent, now, f.Flying()})
	}
}

// Arrived takes the answer to so many more bytes.
func (f *Flight) Arrived(bytes int, now time.Duration, most int) {
	for f.answered += int64(bytes); len(f.marks) > 0 && f.marks[0].sent <= f.answered; f.marks = f.marks[1:] {
		f.Answered(now-f.marks[0].at, f.marks[0].ahead, most)
	}
}
