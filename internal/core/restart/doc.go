// Package restart decides whether a disk may vote after its host starts, and notices when two histories meet.
//
// A starting replica is in one of three cases, and no timer decides which.
//
//   - Stale: the store or a peer's mark shows that it is empty, copied or behind. It takes a new replica id.
//   - Current: the machine's memory shows that only the process restarted. It joins Raft at once.
//   - Rebooted: it may be an image of itself. It joins once the holders that have not answered could
//     be no majority, even with its original. A holder answers by saving the new boot's mark, after
//     which it refuses every other. Under the lax rule, holders that the plan records as away are left out of the count.
//
// A holder that has not answered may still count a vote or an acknowledgement that the disk has forgotten. So a
// roll call that lacks any holder's answer takes a second round. The rebooted replica names a term above all that it
// has heard of, and the others save that term before they say again where their logs end. Only those answers count.
//
// Package model checks these rules, and journal/disk-rules.md and journal/new-term.md say why they were chosen.
package restart
