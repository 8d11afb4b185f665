// Package store keeps the logs and the state of all the Bodies of one host in one folder.
//
// Appends from every Body share one sync, and so do state writes. The first error ends
// a Store: it writes nothing more, every call fails, and the host closes and reopens it.
// Opening checks that the files are whole, are the originals, and have not gone back
// in time.
//
// The caller counts a write as saved only once it is told so, since a state write can be read before
// its sync ends. One write has at most 1 GiB. The disk must honour syncs, and a power cut must not
// change bytes that were synced earlier.
//
// # Files
//
//	lock              held while a host has the folder open
//	current/manifest  format, store id, lineage, the machine's signs and boot, the counts at a clean stop
//	current/anchor    written once; its inode and change time tell the original from a copy
//	current/probe     written and removed to tell a bad sector from a drive that is away
//	current/log/      every Body's Raft log
//	current/state/    every Body's checkpoint and backlog, in Pebble
//	current/blobs/    a file for each large value: its bytes, then a CRC-32C of each 64 KiB
//	reserve           16 MiB, given back to open on a full disk
//	new/              a store being created, which becomes current by one rename
//	damaged-*/        files that were set aside, and are never deleted
//
// The marker holds the counts of completed syncs in the machine's memory: /dev/shm/bodyline-UID, or else
// under XDG_RUNTIME_DIR or the temporary folder. Notes beside it lead to the markers of the store's other paths and users.
//
// # What Open checks
//
// Every commit of the log and of the state carries the store's id, its own number and the other's latest.
//
//   - A torn last write is left out. Unless a marker shows that it was never acknowledged, Reboot tells of it.
//   - Copied: the anchor has another inode, or another change time without a clean stop or a matching
//     marker; the manifest is not the file of the last clean stop; a sign of the machine has changed;
//     or the folder is on another volume in the same boot, and the earlier one may still be attached.
//     If the change time is all that speaks against them, the files count as touched, and the owner may vouch for them.
//   - Behind: the marker has seen more syncs than the files hold.
//   - Rebooted: no marker from this boot matches the files.
//   - Damaged: a checksum fails, a sector is bad, a file is missing, or log, state and manifest disagree. The files are
//     set aside, and the store starts empty. State tables are checked only as they are read, which is at once if a file is empty.
//   - A newer format, or a read that the system refuses, fails Open and changes nothing.
//
// Copied and behind change the lineage durably before any other write, so no restart clears them.
// A last frame whose place has gone back to what it held before makes the files an old image of themselves.
//
// # A full disk
//
// Open first frees what nothing will read again; see MakeRoom. A compaction writes at most half of the free room,
// a state write that cannot fit is refused without ending the Store, and Tend compacts what was deleted.
//
// # The log
//
// Segments, 0000000001.seg onwards, start at 64 KiB and double up to 4 MiB. A commit is one frame: one
// direct write through io_uring where that is to be had, or else a write and an fdatasync. Numbers are
// little-endian, checksums are CRC-32C, and these are the fields with their bytes:
//
//	header  checksum of the rest 4, store id 8, frame number 8, state's commit number 8, this segment 4,
//	        oldest and newest segment that must exist 4+4, table size 4, data size 4, table checksum 4
//	table   for each record: log id 8, first and end index retained 8+8, first entry's index 8,
//	        metadata size 4, entry count 4, metadata; for each entry: term 8, size 4, checksum 4, type 1
//	data    the entries' bytes in table order, then any padding to the end of a sector
//	mark    8 bytes made from the store id and the frame number, which the next frame overwrites, or has erased if it begins a segment
//
// Marks are written once one of the host's Bodies is at version 5. A frame with a mark begins with a record whose log id and first entry's index are all ones.
// A log is its newest record, with the newest copy of each entry that it retains. A record without
// metadata drops the log. Segments are freed oldest first; once they hold over twice the retained
// bytes plus 8 MiB, or three times on a disk with ample room, what is still needed from the oldest is copied forward.
// On a full disk, trimmed entries may have been emptied.
//
// The tests take -crash.thorough and -crash.seed, to crash in three ways at every write of another script.
package store
