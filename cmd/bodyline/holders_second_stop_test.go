package main

import "testing"

// journal/bugs/reboot-at-night.md
func TestASecondStopInOneNightLeavesAFarewellToo(t *testing.T) {
	server, pi, _ := nightfall(t)
	pi.host.stop()
	pi.run().await("a majority", ledBy("server", "pi"))
	sendNumbers(t, pi.dir, 4, 5)
	pi.host.stop()
	pi.reboot().await("a majority", ledBy("server", "pi"))
	sendNumbers(t, pi.dir, 6, 6)
	receiveSums(t, server.dir, 1, 6)
}
