module pawl

go 1.24
