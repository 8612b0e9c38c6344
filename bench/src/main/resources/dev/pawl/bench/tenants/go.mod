module tenantrules

go 1.24
