package expr

import (
	"math"
	"time"

	"github.com/hearthnet/bodyline/internal/lang/value"
	"github.com/hearthnet/bodyline/internal/lang/vm"
)

var sunType = value.RecordOf(value.Field{Name: "azimuth", Type: tFloat}, value.Field{Name: "elevation", Type: tFloat})

var sun = forms(three(sunType, tTime, tFloat, tFloat, func(at, latitude, longitude val) val {
	if math.Abs(latitude.Float()) > 90 || math.Abs(longitude.Float()) > 180 {
		vm.Failf("a latitude is from -90 to 90 degrees, and a longitude from -180 to 180")
	}
	azimuth, elevation := sunAt(at.Time(), latitude.Float(), longitude.Float())
	// Tenths of a degree keep hosts whose arithmetic differs in the last bit from differing here. Adding 0 drops the sign of a zero.
	return value.Record(value.Float(math.Mod(math.Round(azimuth*10), 3600)/10), value.Float(math.Round(elevation*10)/10+0))
}))

// sunAt returns the sun's bearing from north and its height without refraction, in degrees. It uses the
// low-precision formulas of the Astronomical Almanac, which are good to about a hundredth of a degree in this century.
func sunAt(at time.Time, latitude, longitude float64) (azimuth, elevation float64) {
	const degree, noon2000 = math.Pi / 180, 946728000
	days := float64(at.Unix()-noon2000) / (24 * 60 * 60)
	anomaly := (357.528 + 0.9856003*days) * degree
	ecliptic := (280.460 + 0.9856474*days + 1.915*math.Sin(anomaly) + 0.020*math.Sin(2*anomaly)) * degree
	tilt := (23.439 - 0.0000004*days) * degree
	ascension := math.Atan2(math.Cos(tilt)*math.Sin(ecliptic), math.Cos(ecliptic))
	sinDeclination, cosDeclination := math.Sincos(math.Asin(math.Sin(tilt) * math.Sin(ecliptic)))
	sinHour, cosHour := math.Sincos((280.46061837+360.98564736629*days+longitude)*degree - ascension)
	sinLatitude, cosLatitude := math.Sincos(latitude * degree)
	up := sinLatitude*sinDeclination + cosLatitude*cosDeclination*cosHour
	south, west := sinLatitude*cosDeclination*cosHour-cosLatitude*sinDeclination, cosDeclination*sinHour
	return 180 + math.Atan2(west, south)/degree, math.Atan2(up, math.Hypot(south, west)) / degree
}
