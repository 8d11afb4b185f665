package sim

// pending names the stories that the product cannot pass yet, with the seeds that fail and the cause.
// No seed draws them, and the tests play them as known bugs. Fix the cause, and delete the line.
var pending = map[string]string{
	"far-large-values":   "4 of 300: a large value takes four more round trips at each host, and outputs fall behind with no fault",
	"narrow-large-state": "96 of 1,000: values of 4 KiB are three times what links of 2 Mbit/s carry, and new ones wait behind the old",
}
