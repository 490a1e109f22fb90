module wharftests

go 1.19

require wharfdb v0.0.0

replace wharfdb => ../../../bindings/go
