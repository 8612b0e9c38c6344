// Replaces the example in bin/test-sdks. Its initializer takes more fuel than a callback has.
package main

import (
	"encoding/binary"
	randv1 "math/rand"
	"math/rand/v2"
	"pawl"
	"time"
)

var (
	config    []byte
	stepCount int
)

func init() {
	pawl.Initialize(func() {
		config = pawl.ReadConfig()
		randv1.Read(make([]byte, 1)) // Leaves 6 bytes of a draw unused.
		for range 3_000_000 {
			stepCount++
		}
	})
}

//go:wasmexport on_message
func checkRuntime() {
	if stepCount != 3_000_000 || time.Now().UnixMilli() != pawl.NowMillis() {
		panic("the step count or the time is wrong")
	}
	// The state holds the previous callback's random values.
	values := binary.LittleEndian.AppendUint64(nil, rand.Uint64())
	values = binary.LittleEndian.AppendUint64(values, randv1.Uint64())
	values = append(values, make([]byte, 7)...)
	randv1.Read(values[16:])
	if previous := string(pawl.ReadState()); previous != "" &&
		(previous[:8] == string(values[:8]) || previous[8:16] == string(values[8:16]) ||
			previous[16:22] == string(values[16:22])) {
		panic("a random value was repeated")
	}
	pawl.WriteState(values)
	pawl.Emit(config)
	pawl.Send("sink", "total", []byte("sent"))
}

func main() {}

//go:wasmexport state_version
func getStateVersion() int32 { return 3 }

//go:wasmexport oldest_state_version
func getOldestStateVersion() int32 { return 1 }

//go:wasmexport on_upgrade
func convertState(int32) {}
