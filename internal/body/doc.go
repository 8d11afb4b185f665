// Package body is the protocol core: one host's membership of one Body, free of I/O.
//
// A Member has up to four parts.
//
//   - It greets its peers (peer.go), passes roll call (rollcall.go) and joins elections
//     (election.go) with its replica of the log, if it offers storage.
//   - It keeps one line to the leader (line.go, uplink.go). The line carries the work of its
//     clients (gateway.go, follow.go) and of the components placed on it (work.go).
//   - While it leads, it serves every member's line, its own included (leader.go, serve.go,
//     feed.go, admission.go), and decides plans and holders (replan.go, reseat.go).
//   - It keeps the Body's time (clock.go).
//
// Nothing on a line is ever sent twice. If a line breaks, the epoch ends, runners start again
// from the log, and the gateway repeats what was unanswered on the next line.
package body
