//go:build !linux

package floating

import (
	"errors"
	"net"
	"net/netip"
	"os"
	"time"
)

var errNotLinux = errors.New("it does not run Linux")

type (
	perch     struct{ *os.File }
	arpSocket struct{ *os.File }
)

func openPerch(string) (*perch, error)                        { return nil, errNotLinux }
func (*perch) renew(_, _ netip.Addr) error                    { return errNotLinux }
func openARP(int, netip.Addr) (*arpSocket, error)             { return nil, errNotLinux }
func (*arpSocket) send(arp, [6]byte)                          {}
func (*arpSocket) receive([]byte) (int, time.Duration, error) { return 0, 0, os.ErrClosed }
func listenAhead(netip.AddrPort) (net.Listener, error)        { return nil, errNotLinux }
func routerOn(int) string                                     { return "" }
func gatewayOn(int) netip.Addr                                { return netip.Addr{} }
