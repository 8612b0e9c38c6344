package pawl

import (
	randv1 "math/rand"
	"math/rand/v2"
	"runtime"
	"runtime/debug"
	"sync/atomic"
	"syscall"
	"unsafe"
)

// The sources of the packages' top-level functions. Linking to them needs -checklinkname=0.

//go:linkname globalRand math/rand/v2.globalRand
var globalRand *rand.Rand

//go:linkname globalRandV1 math/rand.globalRandGenerator
var globalRandV1 atomic.Pointer[randv1.Rand]

func init() {
	// A callback's garbage vanishes with its memory, and a collection would exhaust its fuel.
	debug.SetGCPercent(-1)

	// The runtime's generator is part of the image, so it would repeat in every callback.
	if globalRand == nil {
		panic("pawl: this version of Go has no math/rand/v2.globalRand")
	}
	globalRand = rand.New(hostSource{})
	first, second := &alternatingSource{}, &alternatingSource{}
	first.next, second.next = randv1.New(second), randv1.New(first)
	globalRandV1.Store(second.next)
}

// Initialize runs setup with the garbage collector on, which parsing a large configuration needs.
// Call it from an init function. Of this package's functions, setup may only call [ReadConfig] and
// [Abort].
func Initialize(setup func()) {
	debug.SetGCPercent(50)
	setup()
	debug.SetGCPercent(-1)
	runtime.GC()
}

// hostSource draws from WASI, which unlike random_u64 also works during initialization.
type hostSource struct{}

func (hostSource) Uint64() uint64 {
	var value uint64
	if err := syscall.RandomGet(unsafe.Slice((*byte)(unsafe.Pointer(&value)), 8)); err != nil {
		panic(err)
	}
	return value
}

// alternatingSource replaces math/rand's generator with next at every draw. Read buffers unused bytes
// in the generator, where the image would keep them for every callback.
type alternatingSource struct {
	hostSource
	next *randv1.Rand
}

func (source *alternatingSource) Int63() int64 {
	source.next.Seed(0) // Empties its buffer.
	globalRandV1.Store(source.next)
	return int64(source.Uint64() >> 1)
}

// Seed does nothing, like rand.Seed since Go 1.24.
func (*alternatingSource) Seed(int64) {}
