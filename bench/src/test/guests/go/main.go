// A guest of GuestBenchmark, which does the same as rule.js.
package main

import (
	"encoding/json"
	"fmt"
	"pawl"
)

type report struct {
	Time     int64   `json:"time"`
	Lat      float64 `json:"lat"`
	Lon      float64 `json:"lon"`
	SpeedKph int     `json:"speed_kph"`
	Heading  int     `json:"heading"`
	Fuel     float64 `json:"fuel_l"`
	Ignition bool    `json:"ignition"`
}

type state struct {
	Count       int `json:"count"`
	MaxSpeedKph int `json:"max_speed_kph"`
}

var fences struct {
	Features []struct {
		Geometry struct{ Coordinates [][][2]float64 }
	}
}

func init() {
	pawl.Initialize(func() { decodeUnlessEmpty(pawl.ReadConfig(), &fences) })
}

func decodeUnlessEmpty(text []byte, value any) {
	if len(text) > 0 {
		if err := json.Unmarshal(text, value); err != nil {
			panic(err)
		}
	}
}

//go:wasmexport on_message
func checkSpeed() {
	var current report
	var totals state
	decodeUnlessEmpty(pawl.ReadInput(), &current)
	decodeUnlessEmpty(pawl.ReadState(), &totals)
	totals.Count++
	totals.MaxSpeedKph = max(totals.MaxSpeedKph, current.SpeedKph)
	text, err := json.Marshal(totals)
	if err != nil {
		panic(err)
	}
	pawl.WriteState(text)
	if current.SpeedKph > 198 {
		pawl.Emit(fmt.Appendf(nil, `{"alert":"speeding","fence_count":%d}`, len(fences.Features)))
	}
}

func main() {}
