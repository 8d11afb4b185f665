package sim

// pending names the stories that the product cannot pass yet, with the seeds that fail and the cause.
// No seed draws them and no test plays them, but --story does. Fix the cause, and delete the line.
var pending = map[string]string{
	"far-hosts": "3 of 1000: noticing the loss takes 2 s, or a host that is needed has to dial and greet first",
	"harsh-far": "11 of 400: as far-hosts, or every host starts at once",

	"harsh-narrow": "3 of 400: a backlog of small values on full links holds up a path",

	"strained-hosts": "7 of 60: a turn of a saturated host takes up to a second, and a new value needs several",
	"overload-10":    "1 of 60: as strained-hosts",
	"overload-2":     "4 of 60: under 90% of the deliveries at capacity, or as strained-hosts",
}
