// Package restart decides whether a disk may vote after its host starts, and notices when two histories meet.
//
// A starting replica is in one of three cases, and no timer decides which.
//
//   - Stale: the store or a peer's mark shows that it is empty, copied or behind. It takes a new replica id.
//   - Current: the machine's memory shows that only the process restarted. It joins Raft at once.
//   - Rebooted: it may be an image of itself. It joins once the holders that have not answered could
//     be no majority, even with its original. A holder answers by saving the new boot's mark, after
//     which it refuses every other. Under the lax rule, holders that the plan records as away are left out of the count.
//     If its log has a torn end, no setting leaves any out, and a holder that has lost its data cannot answer.
//
// A holder that has not answered may still count a vote or an acknowledgement that the disk has forgotten. So a
// roll call that lacks any holder's answer takes a second round. The rebooted replica names a term above all that it
// has heard of, and the others save that term before they say again where their logs end. Only those answers count.
//
// One of three holders that stops cleanly may leave Raft, sync a farewell, and give its last mark to one other, its
// keeper. Every later start from that disk counts as rebooted, and nothing clears it behind the keeper's back. So the first
// such boot that the keeper meets has no rival, and if its disk reaches the mark it lacks nothing: the keeper alone clears it.
// The keeper holds the mark in memory only, and gives it up when the holders may change. If it has lost the mark,
// its answer still clears a disk whose machine did not reboot after all.
//
// Package model checks these rules, and journal/disk-rules.md, journal/new-term.md and journal/farewell.md say why they were chosen.
package restart
