package main

import "testing"

func TestASharedHostThatOnlyDialsOutMeetsALaterMemberAtTheUsualPort(t *testing.T) {
	home := newLAN(t)
	a, b, c := home.plug("a", "192.0.2.1"), home.plug("b", "192.0.2.2"), home.plug("c", "192.0.2.3")
	meetsALaterMember(t, a.device, b.device, c.device)
}
