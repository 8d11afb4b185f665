package wire

import "encoding/binary"

// AppendMarked appends a field that Reader.Marked tells from any that AppendBytes writes: its
// length is a byte longer than it need be. To everything else it is a field like another.
func AppendMarked(dst, b []byte) []byte {
	dst = binary.AppendUvarint(dst, uint64(len(b)))
	dst[len(dst)-1] |= 0x80
	return append(append(dst, 0), b...)
}

// Marked is Bytes, and reports whether AppendMarked wrote the field.
func (r *Reader) Marked() (field []byte, marked bool) {
	before := r.rest
	field = r.Bytes()
	width := len(before) - len(r.rest) - len(field)
	return field, width > 1 && before[width-1] == 0 && !r.bad
}
