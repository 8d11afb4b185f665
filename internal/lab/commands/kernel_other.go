//go:build !linux

package commands

import (
	"errors"
	"net"
)

func checkSystem() error { return errors.New("dead links need Linux") }

func deafen(*net.TCPConn, bool) error { return checkSystem() }

func unreadBytes(*net.TCPConn) int { return 0 }
