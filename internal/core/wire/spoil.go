//go:build race || spoil

package wire

// Spoil overwrites all of a buffer that will be used again, so that whoever still reads it goes wrong at once, and not only
// when the buffer happens to be lent again. That costs time, so it is off but for -race and -tags spoil.
// Use either after changing who owns a buffer. See journal/checker.md.
func Spoil(buffer []byte) {
	buffer = buffer[:cap(buffer)]
	for filled := copy(buffer, "\xdb"); filled < len(buffer); {
		filled += copy(buffer[filled:], buffer[:filled])
	}
}
