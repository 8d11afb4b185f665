package mdns

import (
	"context"
	"crypto/rand"
	"errors"
	"net"
	"net/netip"
	"slices"
	"time"
)

// hostsFile knows only the names that the machine's owner has written down.
var hostsFile = &net.Resolver{PreferGo: true, Dial: func(context.Context, string, string) (net.Conn, error) { return nil, errors.ErrUnsupported }}

// Dial is dialer.DialContext for TCP, but also finds a name such as hub.local. Go leaves those to
// the C library, which a build without cgo does not have.
func Dial(ctx context.Context, dialer *net.Dialer, address string) (net.Conn, error) {
	if name, port, _ := net.SplitHostPort(address); isLocal(name) {
		found, err := resolve(ctx, dialer.Resolver, name)
		if err != nil {
			return nil, &net.OpError{Op: "dial", Net: "tcp", Err: err}
		}
		address = net.JoinHostPort(found, port)
	}
	return dialer.DialContext(ctx, "tcp", address)
}

// resolve returns the address of a local name, or the name itself if the machine's resolver really has it.
// Such a name belongs to multicast (RFC 6762, section 3), but some routers serve it, so they are asked after the first question.
func resolve(ctx context.Context, resolver *net.Resolver, name string) (string, error) {
	if _, err := hostsFile.LookupHost(ctx, name); err == nil {
		return name, nil
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	answers, unanswered := make(chan string, 2), make(chan struct{})
	go func() {
		if addr, found := Lookup(ctx, name); found {
			answers <- addr.String()
			return
		}
		close(unanswered)
		answers <- ""
	}()
	go func() {
		select {
		case <-unanswered:
		case <-time.After(askGap):
		case <-ctx.Done():
		}
		answers <- served(ctx, resolver, name, unanswered)
	}()
	for range cap(answers) {
		if answer := <-answers; answer != "" {
			return answer, nil
		}
	}
	if err := ctx.Err(); err != nil {
		return "", err
	}
	return "", &net.DNSError{Name: name, Err: "no such host answers by multicast DNS", IsNotFound: true}
}

// served returns the name if a DNS has it, and otherwise nothing. Some give an address for every name, which shows
// when a made-up name gets it too. A public one is then a provider's, and never counts. A private one is the owner's
// doing, so it counts once multicast has gone unanswered, even if the made-up name still waits for the internet.
func served(ctx context.Context, resolver *net.Resolver, name string, unanswered <-chan struct{}) string {
	addrs, err := resolver.LookupNetIP(ctx, "ip", name)
	if err != nil {
		return ""
	}
	particular := make(chan bool, 1)
	go func() {
		forAny, _ := resolver.LookupNetIP(ctx, "ip", rand.Text()+".local")
		particular <- !slices.ContainsFunc(addrs, func(addr netip.Addr) bool { return slices.Contains(forAny, addr) })
	}()
	if !slices.ContainsFunc(addrs, netip.Addr.IsPrivate) {
		unanswered = nil
	}
	for {
		select {
		case is := <-particular:
			if is {
				return name
			}
			if unanswered == nil {
				return ""
			}
		case <-unanswered:
			return name
		case <-ctx.Done():
			return ""
		}
	}
}
