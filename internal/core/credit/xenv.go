package credit

import (
	"fmt"
	"os"
	"strconv"
	"time"
)

func envInt(name string, or int) int {
	if n, err := strconv.Atoi(os.Getenv(name)); err == nil {
		return n
	}
	return or
}

var xlog, _ = os.OpenFile(os.Getenv("X_LOG"), os.O_APPEND|os.O_CREATE|os.O_WRONLY, 0o644)

func Debug(a ...any) {
	if xlog != nil {
		xlog.WriteString(fmt.Sprintln(append([]any{time.Now().UnixMilli(), os.Getpid()}, a...)...))
	}
}
func (c *Cadence) Q() int64 { return c.queue.Milliseconds() }
