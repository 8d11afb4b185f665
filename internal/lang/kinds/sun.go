package kinds

import (
	"math"
	"time"
)

// solarEvent is the sun's centre passing an altitude, before (-1) or after (+1) its noon.
type solarEvent struct {
	altitude float64
	side     int
}

// Sunrise allows for refraction and the size of the disc. Dawn and dusk are civil twilight.
var solarEvents = map[string]*solarEvent{
	"dawn": {-6, -1}, "sunrise": {-0.833, -1}, "sunset": {-0.833, +1}, "dusk": {-6, +1},
}

var noon2000 = time.Date(2000, time.January, 1, 12, 0, 0, 0, time.UTC)

// before reports whether e comes earlier in a day than other.
func (e *solarEvent) before(other *solarEvent) bool {
	if e.side != other.side {
		return e.side < other.side
	}
	return float64(e.side)*(e.altitude-other.altitude) > 0
}

// occurrence says what becomes of an event on one day, which near the poles may go without it.
type occurrence int

const (
	happens occurrence = iota
	// past is a sunset with the sun down all day, or a sunrise with it up. pending is the reverse.
	past
	pending
)

// near returns the event in the solar day whose noon is closest to midday. If the sun does not
// pass the altitude, the time is when it comes closest: noon or midnight.
func (e *solarEvent) near(midday time.Time, latitude, longitude float64) (time.Time, occurrence) {
	number := math.Round(float64(midday.Unix()-noon2000.Unix())/day.Seconds() + longitude/360)
	side := float64(e.side)
	noon, sinDeclination := transit(number, longitude)
	midnight, _ := transit(number+side/2, longitude)
	switch cos := e.cosHourAngle(latitude, sinDeclination); {
	case cos > 1 && side > 0:
		return instant(noon), past
	case cos > 1:
		return instant(noon), pending
	case cos >= -1:
		return instant(noon + side*min(math.Acos(cos)/(2*math.Pi), math.Abs(midnight-noon))), happens
	}
	// The night next to a polar day has both its ends, so that risings and settings alternate.
	if _, neighbour := transit(number+side, longitude); e.cosHourAngle(latitude, neighbour) >= -1 {
		return instant(midnight), happens
	}
	if side > 0 {
		return instant(midnight), pending
	}
	return instant(midnight), past
}

// transit returns the solar noon of a day, or the midnight of a day and a half, in days since
// noon2000. It follows the sunrise equation, which is good to a minute or two outside the polar circles.
func transit(number, longitude float64) (days, sinDeclination float64) {
	mean := number - longitude/360
	anomaly := 357.5291 + 0.98560028*mean
	centre := 1.9148*sin(anomaly) + 0.02*sin(2*anomaly) + 0.0003*sin(3*anomaly)
	perihelion := 102.9372 + 0.0000471*mean
	ecliptic := anomaly + centre + perihelion + 180
	return mean + 0.0053*sin(anomaly) - 0.0069*sin(2*ecliptic), sin(ecliptic) * sin(23.4397)
}

// cosHourAngle is above 1 if the sun stays below the altitude, and below -1 if it stays above.
func (e *solarEvent) cosHourAngle(latitude, sinDeclination float64) float64 {
	cosDeclination := math.Sqrt(1 - sinDeclination*sinDeclination)
	return (sin(e.altitude) - sin(latitude)*sinDeclination) / (sin(90-math.Abs(latitude)) * cosDeclination)
}

// instant gives whole minutes, which keep hosts whose arithmetic differs in the last bit from firing twice.
func instant(days float64) time.Time {
	return time.Unix(noon2000.Unix()+int64(days*day.Seconds()), 0).Round(time.Minute)
}

func sin(degrees float64) float64 { return math.Sin(degrees * math.Pi / 180) }
