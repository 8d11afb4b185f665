package credit

import "math/bits"

// Memory is the bytes that a Body may use on one host for values on their way and for state at hand.
// Zero stands for a whole share.
type Memory int64

const (
	// WholeShare is as much as a Body can use. With less than leastShare it would only be slow.
	WholeShare Memory = 64 << 20
	leastShare Memory = 1 << 20
)

// Share divides a host's budget equally among its busy Bodies. A Body also gets no more than its
// allowance, unless that is 0, less what it has reserved of that for modules.
func Share(budget int64, busy int, allowance, reserved int64) Memory {
	share := budget / int64(max(busy, 1))
	if allowance > 0 {
		share = min(share, allowance-reserved)
	}
	return min(max(Memory(coarse(share, 1)), leastShare), WholeShare)
}

// Of scales a buffer that has this size in a whole share.
func (m Memory) Of(whole int) int {
	if m == 0 {
		return whole
	}
	return max(int(int64(whole)*int64(m)/int64(WholeShare)), 1)
}

// diskShare times the room that is left on a disk may be one Body's.
const diskShare = 4

// DiskLimit bounds what each Body may store on a disk that has spare bytes above its reserve. The
// limit falls as the disk fills, and meets a growing Body while there is still room for the others,
// and a cushion for the logs and checkpoints of all. It is 0 only if nothing is spare.
func DiskLimit(spare, cushion int64) int64 {
	if spare <= 0 {
		return 0
	}
	return coarse(max(diskShare*(min(spare, 1<<56)-cushion), spare/2, 1), 3)
}

// Coarse rounds a limit down as DiskLimit does.
func Coarse(limit int64) int64 { return coarse(limit, 3) }

// coarse keeps the leading binary digits of a number, so that small changes are not news.
func coarse(n int64, digits int) int64 {
	dropped := max(bits.Len64(uint64(max(n, 0)))-digits, 0)
	return n >> dropped << dropped
}
