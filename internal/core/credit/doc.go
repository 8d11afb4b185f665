// Package credit is the one flow control. It answers four questions, and does no I/O.
//
//   - How much may be unanswered? What was lately answered in a set time (Window). That holds for a
//     leader stream's sends, a runner's steps and each client, whichever processor, disk or link is the slowest.
//   - Who goes next? Senders in turn, and a light one at once (Gate).
//   - Is a connection falling behind? Only if it holds more than it lately passed in a set time (Backlog).
//   - How much may a Body use of its host? Its share of the memory and of the disk's room (Memory, DiskLimit).
//
// All of it is worked out from answers that travel anyway. Credit decides when a value goes, and
// never whether the log accepts it.
package credit
