//go:build !linux

package hardware

import "github.com/hearthnet/bodyline/internal/core/msg"

func kernelCalendar() msg.Calendar { return "" }
