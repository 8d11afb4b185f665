package address

var addressFaults = []string{"unplug", "kill", "pause", "cut", "stop"}
