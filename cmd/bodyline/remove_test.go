package main

import "testing"

func TestAJoinerThatDeclinesDoesNotCountForARemoval(t *testing.T) {
	a, _, c := holdersWithSums(t)
	c.kill()
	board := newDevice(t, "board")
	board.do("join", a.invite(), "--name", "board", "--hold=false", "--listen", board.listen)
	expect(t, 1, "accept the shrink", "", "remove", "c", "--dir", a.dir, "--timeout", "5s")
}
