package sim

// pending names the stories that the product cannot pass yet, with the seeds that fail and the cause.
// No seed draws them and no test plays them, but --story does. Fix the cause, and delete the line.
var pending = map[string]string{
	"far-hosts":    "6 of 2000: a host that is needed has to dial and greet first, or the path is long",
	"harsh-far":    "31 of 1692: as far-hosts, or every host starts at once, or a new leader hands over at once",
	"harsh-narrow": "4 of 1122: values of 4 KiB keep a link of 2 Mbit/s full, and a new one waits behind the backlog",
}
