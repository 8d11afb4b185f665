// Package body is one host's membership of one Body, free of I/O. It wires the parts together and
// gives the order of a round.
//
//   - A Member greets its peers, passes the restart check, and joins elections with its replica of the log.
//   - It keeps one stream to the leader, which carries the work of its gateway and of its worker.
//   - While Raft says that it leads, it has a leader, which serves every member's leader stream.
//   - It keeps up with the Body's view, program and time.
//
// If a leader stream breaks, the epoch ends, runners start again from the log, and the gateway repeats what
// was unanswered on the next leader stream.
//
// The caller uses a Member from one goroutine at a time, and calls Poll after each batch of other
// calls and by the time that Poll last returned. No part holds the Member itself.
package body
