// Package depot keeps a Body's blobs, sealed, on its blind holder.
//
// That holder cannot tell which blobs are in use, so the leader decides for it. Its Shelf (shelf.go) lists what it has,
// the leader's Supply (supply.go) names what to fetch and what to drop, and any member's Home (home.go) fetches
// what nobody at home has. Orders and answers go on the leader stream. The bytes go between ordinary blob Stores.
//
// Invariants:
//   - A sealed blob goes only when a leader says so, by name, in the newest term that the holder has saved.
//     So whatever a leader has been told is there stays there, unless that leader or a later one drops it.
//   - A leader counts the holder only for a saved reservation. It drops a blob only if its own saved state
//     has no use for it, and the holder's log reaches that state.
//   - The holder keeps the program and state of one whole position until it has those of a later one (position.go).
//     A base, which replaces all earlier positions, follows its blobs.
//   - Nothing from the holder reaches a caller before it has opened, and matched the hash that the log has.
package depot
