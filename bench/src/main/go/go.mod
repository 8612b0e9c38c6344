module stops

go 1.24

require (
	pawl v0.0.0
	tenantrules v0.0.0
)

replace pawl => ../../../../sdk/go

replace tenantrules => ../resources/dev/pawl/bench/tenants
