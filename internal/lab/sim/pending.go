package sim

// pending names the stories that the product cannot pass yet, with the seeds that fail and the cause.
// No seed draws them, and the tests play them as known bugs. Fix the cause, and delete the line.
var pending = map[string]string{
	"far-large-values":   "14 of 300: a large value takes four more round trips at each host, and outputs fall behind with no fault",
	"narrow-large-state": "24 of 300: values of 4 KiB are three times what links of 2 Mbit/s carry, and a copy of the state gets too little of them",
}
