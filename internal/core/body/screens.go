package body

import "github.com/hearthnet/bodyline/internal/core/gateway"

// What the host of a screen needs from the gateway.
type (
	Screen      = gateway.Screen
	Scene       = gateway.Scene
	ScreenValue = gateway.ScreenValue
)

// OpenScreen offers the Body a visible tab, until CloseScreen. It is for the host to close one that has gone or fallen silent.
func (m *Member) OpenScreen(by *Caller, show func(Scene)) (*Screen, *Error) {
	m.streamClient.stale = true
	return m.gateway.OpenScreen(by, show)
}

// CloseScreen ends that offer.
func (m *Member) CloseScreen(s *Screen) {
	m.streamClient.stale = true
	m.gateway.CloseScreen(s)
}
