// Package profiled has the Go rule of the tenants workload. The guest and the native oracle both link it.
package profiled

import (
	"encoding/json"
	"fmt"
	"math"
	"regexp"
	"sort"
	"strings"
	"time"
)

const rememberedStopCount = 5

var roadNumber = regexp.MustCompile(`^([ABM]\d+) `)

type report struct {
	ID       uint32    `json:"id"`
	Time     time.Time `json:"time"`
	Position struct {
		Lat      float64 `json:"lat"`
		Lon      float64 `json:"lon"`
		SpeedKph float64 `json:"speed_kph"`
	} `json:"position"`
	Driver struct {
		Duty string `json:"duty"`
	} `json:"driver"`
	Road struct {
		Name string `json:"name"`
	} `json:"road"`
	Trace string `json:"trace"`
}

type stop struct {
	Lat     float64   `json:"lat"`
	Lon     float64   `json:"lon"`
	Arrival time.Time `json:"arrival"`
	Seconds int       `json:"seconds"`
}

type vehicle struct {
	Checksum uint64 `json:"checksum"`
	Duty     string `json:"duty"`
	Stops    []stop `json:"stops"`
}

type alert struct {
	Vehicle       string `json:"vehicle"`
	Text          string `json:"text"`
	MedianSeconds int    `json:"median_seconds"`
	Trace         string `json:"trace"`
}

// createVehicle invents a past, so that the state has its full size at once.
func createVehicle(first *report) vehicle {
	created := vehicle{Duty: first.Driver.Duty}
	random := first.ID
	for age := rememberedStopCount; age > 0; age-- {
		random = random*1664525 + 1013904223
		created.Stops = append(created.Stops, stop{
			Lat:     float64(53_320_000+random>>8%160_000) / 1e6,
			Lon:     -float64(2_820_000+random>>4%260_000) / 1e6,
			Arrival: first.Time.Add(time.Duration(-12*age) * time.Minute),
			Seconds: int(60 + random>>20%200),
		})
	}
	return created
}

// getDistanceKm rounds, because processors differ in the last bit.
func getDistanceKm(from, to stop) float64 {
	east := (to.Lon - from.Lon) * math.Cos(from.Lat*math.Pi/180)
	return math.Round(math.Hypot(east, to.Lat-from.Lat)*1111.9) / 10
}

func encode(value any) []byte {
	text, err := json.Marshal(value)
	if err != nil {
		panic(err)
	}
	return text
}

func decode(text []byte, value any) {
	if err := json.Unmarshal(text, value); err != nil {
		panic(err)
	}
}

// TrackStops records where a vehicle stops, and reports each change of duty. It returns the new
// state, and an output or nil. The odd factor differs between tenants.
func TrackStops(factor uint64, key string, input, state []byte) (newState, output []byte) {
	var current report
	decode(input, &current)
	var tracked vehicle
	if len(state) == 0 {
		tracked = createVehicle(&current)
	} else {
		decode(state, &tracked)
	}
	tracked.Checksum = (tracked.Checksum ^ uint64(current.ID)) * factor

	here := stop{Lat: current.Position.Lat, Lon: current.Position.Lon, Arrival: current.Time}
	last := &tracked.Stops[len(tracked.Stops)-1]
	distanceKm := getDistanceKm(*last, here)
	if current.Position.SpeedKph == 0 && tracked.Duty == "driving" {
		tracked.Stops = append(tracked.Stops[1:], here)
	} else if current.Position.SpeedKph == 0 {
		last.Seconds = int(current.Time.Sub(last.Arrival).Seconds())
	}

	if current.Driver.Duty != tracked.Duty {
		tracked.Duty = current.Driver.Duty
		stops := append([]stop(nil), tracked.Stops...)
		sort.Slice(stops, func(first, second int) bool { return stops[first].Seconds < stops[second].Seconds })
		road := "a local road"
		if match := roadNumber.FindStringSubmatch(current.Road.Name); match != nil {
			road = "the " + match[1]
		}
		text := fmt.Sprintf("%s since %s on %s, %.1f km from the last stop",
			strings.ReplaceAll(tracked.Duty, "_", " "), current.Time.Format("Mon 15:04"), road, distanceKm)
		output = encode(alert{key, text, stops[len(stops)/2].Seconds, current.Trace})
	}
	return encode(tracked), output
}
