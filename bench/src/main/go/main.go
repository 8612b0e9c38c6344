// The guest of the tenants workload's Go rule.
package main

import (
	"pawl"
	"tenantrules/profiled"
)

// The benchmark replaces this constant in the code for each tenant.
const tenantFactor = 0x3A5EED0F7E4A4715

//go:wasmexport on_message
func handleMessage() {
	state, output := profiled.TrackStops(tenantFactor, pawl.ReadKey(), pawl.ReadInput(), pawl.ReadState())
	pawl.WriteState(state)
	if output != nil {
		pawl.Emit(output)
	}
}

func main() {}
