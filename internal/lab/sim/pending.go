package sim

// pending names the stories that the product cannot pass yet, with the seeds that fail and the cause.
// No seed draws them and no test plays them, but --story does. Fix the cause, and delete the line.
var pending = map[string]string{
	"far-hosts": "9 of 400: noticing the loss takes 2.3 s, or a host that is needed has to dial and greet first",
	"harsh-far": "4 of 400: as far-hosts, or every host starts at once",

	"large-values-20":     "10 of 10: a new leader starts every large value again",
	"large-values-80":     "8 of 10: as large-values-20",
	"large-values-steady": "1 of 10: a large value crosses the leader's links again for each host on its path",
	"large-values-return": "3 of 40: a returning holder drops pieces, so their entries travel whole, ahead of plans",
	"large-values-result": "14 of 40: an effect's result travels whole, ahead of plans",
	"large-values-deploy": "7 of 40: a program travels whole, ahead of plans",
	"harsh-narrow":        "15 of 400: a backlog on full links holds up a path, and each new plan throws away the large steps under way",
}
