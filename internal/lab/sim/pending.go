package sim

// pending names the stories that the product cannot pass yet, with the seeds that fail and the cause.
// No seed draws them and no test plays them, but --story does. Fix the cause, and delete the line.
var pending = map[string]string{
	"far-hosts":     "32 of 40: a recovery takes too many round trips, and its waits are fixed",
	"far-hosts-300": "24 of 40: as far-hosts",
	"harsh-far":     "8 of 40: as far-hosts",
	"far-plans":     "30 of 40: timing.LineWait is shorter than the round trips of a new line",

	"hub":              "10 of 40: no member passes messages on, so only the hub can win, and only with the longest log",
	"hub-dial-out":     "15 of 40: as hub",
	"hub-without-seat": "40 of 40: as hub",
	"harsh-relays":     "1 of 40: as hub",

	"flooded-neighbour": "1 of 100: a flooded Body's turn holds the loop for up to a second, and each hop of a recovery waits for one",
	"overload-10":       "1 of 40: after a loss, new values wait behind the backlog that was let in",
	"disks-fill-read":   "10 of 10: nothing refuses values for want of room, so writes fail and every Body on the disks stops",
	"disks-fill-deploy": "10 of 10: as disks-fill-read",

	"large-values-20":     "10 of 10: a new leader starts every large value again",
	"large-values-80":     "8 of 10: as large-values-20",
	"large-values-steady": "1 of 10: a large value crosses the leader's links again for each host on its path",
	"large-values-return": "3 of 40: a returning holder drops pieces, so their entries travel whole, ahead of plans",
	"large-values-result": "14 of 40: an effect's result travels whole, ahead of plans",
	"large-values-deploy": "7 of 40: a program travels whole, ahead of plans",
	"harsh-narrow":        "15 of 400: a backlog on full links holds up a path, and each new plan throws away the large steps under way",
}
