// Numbers each key's messages, and reports a key that is silent for a minute.
// The state is the message count, a little-endian uint32.
package main

import (
	"encoding/binary"
	"pawl"
	"strconv"
)

const (
	silenceTimerID       = 1
	silenceTimeoutMillis = 60_000
)

//go:wasmexport on_message
func countMessage() {
	if len(pawl.ReadInput()) == 0 {
		panic("the payload is empty")
	}
	state := pawl.ReadState()
	if len(state) == 0 {
		pawl.Log("first message")
		state = make([]byte, 4)
	}
	messageCount := binary.LittleEndian.Uint32(state) + 1
	binary.LittleEndian.PutUint32(state, messageCount)
	pawl.WriteState(state)

	pawl.Emit([]byte("message " + strconv.Itoa(int(messageCount))))
	pawl.SetTimer(silenceTimerID, pawl.NowMillis()+silenceTimeoutMillis)
}

//go:wasmexport on_timer
func reportSilence(int32) {
	pawl.Emit([]byte(pawl.ReadKey() + " is silent"))
}

// A main package needs this function, but Pawl never calls it.
func main() {}
