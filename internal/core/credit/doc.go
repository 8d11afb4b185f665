// Package credit is the one flow control. It answers these questions, and does no I/O.
//
//   - How much may be unanswered? What was lately answered in a set time (Window). That holds for a leader stream's
//     sends, its feeds (Flight), a runner's steps and each client (Grant), whichever processor, disk or link is the slowest.
//   - How long is that time? Short while small values share the Body with a flood (Company).
//   - Who goes next? Senders in turn, and a light one at once (Gate).
//   - How often may a Body send, on hosts that have too little time for all? So often that it has an equal part of their queues (Cadence).
//   - How much may wait on a connection? What its reader lately took in a set time (Backlog).
//   - How much may a Body use of its host? A slice of the loop (Intake), and its share of the memory and the disk (Memory, DiskLimit).
//
// All of it is worked out from answers that travel anyway. Credit decides when a value goes, and
// never whether the log accepts it.
package credit
