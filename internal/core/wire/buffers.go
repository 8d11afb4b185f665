package wire

import "sync"

// keptBytes is the size of the largest buffer that is worth keeping.
const keptBytes = 1 << 20

// A whole process shares its scratch buffers. The few that are in use stay in the processor's
// cache, and a thousand quiet connections hold none. Boxes are reused so that nothing is allocated.
var buffers, boxes sync.Pool

// Borrow returns an empty buffer.
func Borrow() []byte {
	box, _ := buffers.Get().(*[]byte)
	if box == nil {
		return make([]byte, 0, 4<<10)
	}
	buffer := *box
	*box = nil
	boxes.Put(box)
	return buffer
}

// GiveBack takes a buffer that nothing refers to any more.
func GiveBack(buffer []byte) {
	if cap(buffer) == 0 || cap(buffer) > keptBytes {
		return
	}
	box, _ := boxes.Get().(*[]byte)
	if box == nil {
		box = new([]byte)
	}
	*box = buffer[:0]
	buffers.Put(box)
}
