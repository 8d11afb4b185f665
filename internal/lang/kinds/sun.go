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

// near returns the event in the solar day whose noon is closest to midday. It follows the
// sunrise equation, which is good to a minute or two outside the polar circles.
func (e *solarEvent) near(midday time.Time, latitude, longitude float64) (time.Time, bool) {
	meanNoon := math.Round(float64(midday.Unix()-noon2000.Unix())/day.Seconds()+longitude/360) - longitude/360
	anomaly := 357.5291 + 0.98560028*meanNoon
	centre := 1.9148*sin(anomaly) + 0.02*sin(2*anomaly) + 0.0003*sin(3*anomaly)
	perihelion := 102.9372 + 0.0000471*meanNoon
	ecliptic := anomaly + centre + perihelion + 180
	noon := meanNoon + 0.0053*sin(anomaly) - 0.0069*sin(2*ecliptic)

	sinDeclination := sin(ecliptic) * sin(23.4397)
	cosDeclination := math.Sqrt(1 - sinDeclination*sinDeclination)
	cosHourAngle := (sin(e.altitude) - sin(latitude)*sinDeclination) / (sin(90-latitude) * cosDeclination)
	if math.Abs(cosHourAngle) > 1 {
		return time.Time{}, false
	}
	days := noon + float64(e.side)*math.Acos(cosHourAngle)/(2*math.Pi)
	// Whole minutes keep hosts whose arithmetic differs in the last bit from firing twice.
	return time.Unix(noon2000.Unix()+int64(days*day.Seconds()), 0).Round(time.Minute), true
}

func sin(degrees float64) float64 { return math.Sin(degrees * math.Pi / 180) }
