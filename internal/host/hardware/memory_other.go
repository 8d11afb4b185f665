//go:build !linux

package hardware

import "math"

// Memory knows of no bound on these systems, whose machines are not small.
func Memory() int64 { return math.MaxInt64 }
