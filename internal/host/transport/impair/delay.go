package impair

import (
	"fmt"
	"math/rand/v2"
	"time"
)

// Profile is a kind of link: Home, BadWiFi, or a fixed delay written as a duration.
// The empty Profile adds no delay.
type Profile string

// The named profiles.
const (
	// Home delays everything by 1 ms.
	Home Profile = "home"
	// BadWiFi delays by 3 ms typically, by 20 ms at p90 and by 250 ms at p99.
	BadWiFi Profile = "bad-wifi"
)

// Delay says how long something sent at a given time takes to arrive. Times never go back.
type Delay func(sent time.Duration) time.Duration

// Delay makes the delay of one link, which draws on random alone.
func (p Profile) Delay(random *rand.Rand) (Delay, error) {
	var fixed time.Duration
	switch p {
	case "":
	case Home:
		fixed = time.Millisecond
	case BadWiFi:
		return (&radio{random: random}).delay, nil
	default:
		var err error
		if fixed, err = time.ParseDuration(string(p)); err != nil || fixed < 0 {
			return nil, fmt.Errorf(`link %q is not %q, %q or a duration such as "5ms"`, p, Home, BadWiFi)
		}
	}
	return func(time.Duration) time.Duration { return fixed }, nil
}

// radio is a link that now and then stalls, and holds everything until the stall is over.
//
// Drawing a delay for each write would not do. Order is kept, so on a busy link every write
// would wait behind the unluckiest of its predecessors, and the median would become the tail.
type radio struct {
	random                *rand.Rand
	stallBegin, stallOver time.Duration
}

// These give the percentiles of BadWiFi at any rate of traffic.
const (
	meanClear      = 560 * time.Millisecond
	longStallShare = 0.0365
)

func (r *radio) delay(sent time.Duration) time.Duration {
	if sent-r.stallOver > time.Minute { // unused for so long that its past does not matter
		r.stallOver = sent
	}
	for r.stallOver <= sent {
		r.stallBegin = r.stallOver + time.Duration(r.random.ExpFloat64()*float64(meanClear))
		if r.random.Float64() < longStallShare {
			r.stallOver = r.stallBegin + r.between(250, 600)
		} else {
			r.stallOver = r.stallBegin + r.between(20, 116)
		}
	}
	delay := r.between(2, 3.7)
	if sent >= r.stallBegin {
		delay += r.stallOver - sent
	}
	return delay
}

func (r *radio) between(leastMillis, mostMillis float64) time.Duration {
	return time.Duration((leastMillis + r.random.Float64()*(mostMillis-leastMillis)) * float64(time.Millisecond))
}
