// Package sim runs a whole Body, on the real protocol core, in a world of simulated clocks,
// networks and disks. One seed decides everything, so a run can be replayed exactly.
//
// A story sets up the Body and brings faults on it while clients keep it busy. Package history
// judges what the clients see, and the run ends by healing everything and requiring that every
// saved value arrives.
//
// A run has 3 to 8 hosts and a generated program, and most shrink the core's sizes, so that a few hundred
// values cause trims, copies and backpressure. Three quarters of seeds play chaos, which overlaps faults
// of processes, links, disks, clocks and clients, or churn, which replaces members under them. The rest play
// a script aimed at one moment. Stories named harsh-* play chaos in a world with distance, narrow links,
// slow processors, neighbours, stalls, full disks, phones or relays. pending.go lists those that still fail.
//
// In half of the runs of chaos and churn, each start of a host may be an upgrade or a step back (releases.go).
//
// With Config.MQTT, the clients of package mqttmodel use the Body's broker throughout the story, and judge it (mqtt.go).
//
// Disks can have a size, fail reads, have bad sectors, and keep pages that a failed sync never wrote.
//
// Beyond history's rules it checks that every log has the same bytes at each place, that timers fire once
// and not early, and that no member restarts, or distrusts a disk, without cause.
//
// Whatever is added here takes time and chance only from the world. A seed replays on the same source and
// kind of processor, with the same story or none. The transcripts in testdata are renewed by -rewrite.
//
// It leaves out the real store, transport and API, the cost of memory, backup and recover, and faults
// outside the promises. It excuses a timer that is early after the time was taken from calendars alone,
// or by as long as a steady clock was frozen. Once components run, a new value gets the time that distance
// and the older values need (travel.go, backlog.go).
package sim
