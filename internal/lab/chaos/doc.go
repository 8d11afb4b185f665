// Package chaos runs a Body of real processes under load, through a seeded series of faults, and
// has package history judge everything that can be seen of it from outside.
//
// A run is a series of episodes. Each starts from a whole Body, injects a fault or several, holds
// them, heals everything and waits for the Body to be whole again. So the holders are known when
// a fault is chosen, and no more than a minority of their disks is ever harmed at once.
//
// Every kill loses unsynced writes, unless they are asked to be kept. A seed repeats the schedule, but not
// the timing of real processes. The faults are:
//
//	kill, term, pause, long-pause         SIGKILL, SIGTERM, SIGSTOP, and SIGSTOP for 40 s
//	second-loss, kill-majority, kill-all  another host during the replan; most holders; every host
//	power-cut, power-cut-all              unsynced writes and the machine's memory are lost
//	split, isolate, bridge                halves or thirds; one host alone; one holder reaches both sides
//	one-way, one-link, flap               a host only hears or speaks; one direction of a link; on and off
//	small-packets                         links drop large packets
//	empty-disk, old-disk, flipped-bits    holders restart on such disks, with or without a reboot
//	cloned-disk                           a clone runs beside its original
//	stale-majority                        holders that missed values meet one whose disk went back
//	full-disk, stalled-disk               writes fail; syncs hang
//	replace, replace-all, split-replace   members are swapped, also during a split
//	intruders                             a removed member, wrong tokens and a used invite are tried
//	clock-jump, stalled-reader, reconnecting-reader, deploy   nuisances, which take no host away
//
// Beside the load, a source and effects (edges.go), a variable (dial.go), HTTP clients (till.go), a history with its
// traces (diary.go) and backups (backups.go) run throughout.
// With Config.MQTT, the clients of package mqttmodel use the Body's broker throughout, and judge it as they do in the simulator.
// With Config.Commands, so do the phones and locks of package commands, whose links have faults of their own.
//
// Only the simulator freezes a steady clock, replays old messages, or crashes at one exact write.
package chaos
