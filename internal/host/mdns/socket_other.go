//go:build !linux

package mdns

import "net"

func listenToGroup() (*net.UDPConn, error) { return net.ListenUDP("udp4", group) }
