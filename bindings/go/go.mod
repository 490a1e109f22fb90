module wharfdb

go 1.19
