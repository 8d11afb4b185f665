package sim

// pending names the stories that the product cannot pass yet, with the seeds that fail and the cause.
// No seed draws them and no test plays them, but --story does. Fix the cause, and delete the line.
var pending = map[string]string{
	"far-hosts": "3 of 1000: noticing the loss takes 2 s, or a host that is needed has to dial and greet first",
	"harsh-far": "11 of 400: as far-hosts, or every host starts at once",

	"harsh-narrow": "3 of 400: a backlog of small values on full links holds up a path",

	"strained-hosts": "53 of 60: what senders queued at the start of the strain holds up new values",
	"overload-10":    "4 of 12: after a loss, new values wait behind those that a sender has queued, or are refused, for over 5 s",
	"overload-2":     "1 of 12: a sender's queue is still filling after 8 s",
}
