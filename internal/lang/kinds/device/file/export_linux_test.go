package file

import "os"

// PlayPortsThatStickAfter has a port's buffer be empty for only so many more looks, until undo is called. It is not for parallel tests.
func PlayPortsThatStickAfter(looks int) (undo func()) {
	kernels := unsent
	unsent = func(*os.File) int {
		looks--
		return -looks
	}
	return func() { unsent = kernels }
}
