// Package pawl is the Pawl guest interface for Go.
//
// A module exports on_message(), and optionally on_timer(id int32), with go:wasmexport. Only the
// state survives a callback: the heap and all variables start from the module's image every time. A
// panic discards all effects of the callback and records a dead letter.
//
// To change the form of the state, export state_version() int32, which is 1 at first, and
// on_upgrade(previousStateVersion int32). That converts the states of the version before it, or of
// all from oldest_state_version() int32.
package pawl

import "unsafe"

const (
	// MaxKeySize is the largest key, in bytes.
	MaxKeySize = 1024
	// MaxStateSize is the largest state, in bytes.
	MaxStateSize = 65536
)

var keyBuffer [MaxKeySize]byte

// ReadInput returns the message's payload, which is empty in on_timer and on_upgrade.
func ReadInput() []byte {
	payload := make([]byte, hostInputSize())
	hostInputRead(getBytesAddress(payload), 0, int32(len(payload)))
	return payload
}

// ReadKey returns the instance's key.
func ReadKey() string {
	return string(keyBuffer[:hostKeyRead(unsafe.Pointer(&keyBuffer), MaxKeySize)])
}

// ReadConfig returns the module's configuration. Parse it in [Initialize], which runs again when it
// changes.
func ReadConfig() []byte {
	config := make([]byte, hostConfigSize())
	hostConfigRead(getBytesAddress(config), 0, int32(len(config)))
	return config
}

// StateSize returns the size of the state, which starts empty.
func StateSize() int {
	return int(hostStateSize())
}

// ResizeState sets the size of the state, from 0 to [MaxStateSize]. Added bytes are zero.
func ResizeState(size int) {
	hostStateResize(convertToInt32(size))
}

// ReadStateAt fills destination with the bytes at offset. A range outside the state traps.
func ReadStateAt(offset int, destination []byte) {
	hostStateRead(getBytesAddress(destination), convertToInt32(offset), int32(len(destination)))
}

// WriteStateAt overwrites the bytes at offset with source. A range outside the state traps.
func WriteStateAt(offset int, source []byte) {
	hostStateWrite(convertToInt32(offset), getBytesAddress(source), int32(len(source)))
}

// ReadState returns the whole state.
func ReadState() []byte {
	state := make([]byte, StateSize())
	ReadStateAt(0, state)
	return state
}

// WriteState replaces the whole state.
func WriteState(state []byte) {
	ResizeState(len(state))
	WriteStateAt(0, state)
}

// Emit adds an output, which consumers receive after the callback's checkpoint commits.
func Emit(payload []byte) {
	hostEmit(getBytesAddress(payload), int32(len(payload)))
}

// Send forwards a message, exactly once, to a key of one of the tenant's streams.
func Send(stream, key string, payload []byte) {
	hostSend(
		getTextAddress(stream), int32(len(stream)),
		getTextAddress(key), int32(len(key)),
		getBytesAddress(payload), int32(len(payload)))
}

// NowMillis returns milliseconds since the Unix epoch. The value is constant within a callback.
func NowMillis() int64 {
	return hostNowMillis()
}

// RandomUint64 returns a pseudorandom value that a replay sees again. It is not cryptographic.
func RandomUint64() uint64 {
	return hostRandomU64()
}

// SetTimer sets a durable timer. Setting an id again replaces its timer.
func SetTimer(id int32, deadlineMillis int64) {
	hostTimerSet(id, deadlineMillis)
}

// CancelTimer cancels the timer id, if it is set.
func CancelTimer(id int32) {
	hostTimerCancel(id)
}

// Log writes a line to the tenant's rate-limited log.
func Log(line string) {
	hostLog(getTextAddress(line), int32(len(line)))
}

// Abort traps with reason as the message.
func Abort(reason string) {
	hostAbort(getTextAddress(reason), int32(len(reason)))
}

func getBytesAddress(bytes []byte) unsafe.Pointer {
	return unsafe.Pointer(unsafe.SliceData(bytes))
}

func getTextAddress(text string) unsafe.Pointer {
	return unsafe.Pointer(unsafe.StringData(text))
}

// convertToInt32 keeps a value that is out of range invalid, so that the host traps on it.
func convertToInt32(value int) int32 {
	return int32(min(max(value, -1), MaxStateSize+1))
}
