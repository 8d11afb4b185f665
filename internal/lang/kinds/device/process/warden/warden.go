// Package warden is the parent of a command on Linux. It adopts the command's orphans, and kills them all if the host dies.
//
// A warden is the host's own program, started again with Variable in its environment. This package's init function then
// takes over, and never returns. Go initialises a package as soon as its imports allow, so by importing little beyond
// syscall it runs before os, and before any package that needs os. That keeps the start quick, and keeps a program that
// embeds a host from running its own initialisation again. journal/command-warden.md has the reasons.
package warden

// Variable is set to Plain or Confined in a warden's environment.
const (
	Variable = "BODYLINE_WARDEN"
	Plain    = "plain"
	Confined = "confined"
)

// Scratch is the variable that names a confined command's temporary folder. Outside the command it stays empty, and the warden deletes it.
const Scratch = "BODYLINE_SCRATCH"

// Answers is the variable that is "true" if the command is to have AnswersFD.
const Answers = "BODYLINE_WARDEN_ANSWERS"

// A warden passes its descriptors 0 to 2 on to the command, and has these besides. It writes numbers as four bytes, lowest first.
const (
	AnswersFD = 3 + iota
	// TetherFD is a socket on which it reports the command's process id, and later its wait status. The host may write
	// Deadlines. If it writes Release, the command's descendants may live on, and the socket's end hands their outputs to the warden.
	// If it ends without one, they are killed. The warden of a confined command gets none, and exits after the last descendant.
	TetherFD
	// OrderFD is a socket from which it reads an Order, to the end. It answers with an error number if the command cannot start.
	OrderFD
	// RulesFD is the Landlock ruleset of a confined command.
	RulesFD
)

// Release is the byte on TetherFD that lets the command's descendants live on.
const Release = 0

// Deadline is the message on TetherFD that says when, by Now, the command is to be killed. 0 lifts that for good.
func Deadline(at int64) []byte {
	return appendNumber(appendNumber([]byte{Release + 1}, int(at>>32)), int(at))
}

func deadlineIn(message []byte) int64 {
	return int64(Number(message[1:]))<<32 | int64(uint32(Number(message[5:])))
}

// Order says what to run.
type Order struct {
	Path      string
	Args, Env []string
	// Filter is the seccomp program of a confined command, and ScratchOptions are those with which its temporary folder is mounted.
	// Without a Path, the order only tries whether a command can be confined.
	Filter, ScratchOptions string
	// Writable holds the files and folders that it may change.
	Writable []string
}

// Encode writes the order as four lists of texts. Each list and each text starts with its length.
func (o Order) Encode() (data []byte) {
	for _, list := range [][]string{{o.Path, o.Filter, o.ScratchOptions}, o.Args, o.Env, o.Writable} {
		data = appendNumber(data, len(list))
		for _, text := range list {
			data = append(appendNumber(data, len(text)), text...)
		}
	}
	return data
}

// Decode reverses Encode. Its input comes from the same program, so it panics on any other.
func Decode(data []byte) Order {
	take := func(size int) (part []byte) {
		part, data = data[:size], data[size:]
		return part
	}
	var lists [4][]string
	for i := range lists {
		for range Number(take(4)) {
			lists[i] = append(lists[i], string(take(Number(take(4)))))
		}
	}
	return Order{Path: lists[0][0], Filter: lists[0][1], ScratchOptions: lists[0][2], Args: lists[1], Env: lists[2], Writable: lists[3]}
}

// appendNumber does without encoding/binary, which is initialised too late.
func appendNumber(data []byte, n int) []byte {
	return append(data, byte(n), byte(n>>8), byte(n>>16), byte(n>>24))
}

// Number reads a number that a warden has written.
func Number(data []byte) int {
	return int(data[0]) | int(data[1])<<8 | int(data[2])<<16 | int(data[3])<<24
}
