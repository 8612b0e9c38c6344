package pawl

import "unsafe"

// The imports of the guest ABI. The host accesses only the range that it is given, during the call.

//go:wasmimport pawl input_size
func hostInputSize() int32

//go:wasmimport pawl input_read
//go:noescape
func hostInputRead(destination unsafe.Pointer, offset, length int32)

//go:wasmimport pawl key_read
//go:noescape
func hostKeyRead(destination unsafe.Pointer, capacity int32) int32

//go:wasmimport pawl config_size
func hostConfigSize() int32

//go:wasmimport pawl config_read
//go:noescape
func hostConfigRead(destination unsafe.Pointer, offset, length int32)

//go:wasmimport pawl state_size
func hostStateSize() int32

//go:wasmimport pawl state_resize
func hostStateResize(size int32)

//go:wasmimport pawl state_read
//go:noescape
func hostStateRead(destination unsafe.Pointer, offset, length int32)

//go:wasmimport pawl state_write
//go:noescape
func hostStateWrite(offset int32, source unsafe.Pointer, length int32)

//go:wasmimport pawl emit
//go:noescape
func hostEmit(source unsafe.Pointer, length int32)

//go:wasmimport pawl send
//go:noescape
func hostSend(stream unsafe.Pointer, streamLength int32, key unsafe.Pointer, keyLength int32, source unsafe.Pointer, length int32)

//go:wasmimport pawl now_millis
func hostNowMillis() int64

//go:wasmimport pawl random_u64
func hostRandomU64() uint64

//go:wasmimport pawl timer_set
func hostTimerSet(id int32, deadlineMillis int64)

//go:wasmimport pawl timer_cancel
func hostTimerCancel(id int32)

//go:wasmimport pawl log
//go:noescape
func hostLog(source unsafe.Pointer, length int32)

//go:wasmimport pawl abort
//go:noescape
func hostAbort(source unsafe.Pointer, length int32)
