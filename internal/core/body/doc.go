// Package body is the protocol core: one host's membership of one Body, free of I/O.
//
// A Member has up to four parts.
//
//   - It greets its peers (peer.go, greeting.go), passes roll call (rollcall.go) and joins
//     elections (election.go) with its replica of the log (owner.go), if it offers storage.
//   - It keeps one line to the leader (line.go, uplink.go). The line carries the work of its
//     clients (gateway.go, subscription.go) and of the components placed on it (work.go).
//   - While it leads (leader.go, resign.go), it serves every member's line, its own included
//     (downlink.go, serve.go). Records go into the log (admission.go, overflow.go, propose.go), and values come
//     out of it (feed.go, followers.go). It decides plans (replan.go, plan.go) and holders (reseat.go).
//   - It keeps up with the Body's view (view.go), program (program.go) and time (clock.go, timing.go).
//
// Nothing on a line is ever sent twice. If a line breaks, the epoch ends, runners start again
// from the log, and the gateway repeats what was unanswered on the next line.
package body
