#!/usr/bin/env bash
# The body of a Go update ends its goroutine, as t.Fatal does, and the program then closes the database.
# Right: the close is clean, and leaves no log. CONTROL=1 returns from the body instead.
source "$(dirname "$0")/../lib.sh"
needs go golang-go
printf 'module trial\ngo 1.19\nrequire wharfdb v0.0.0\nreplace wharfdb => %s\n' "$project/bindings/go" >go.mod
cat >main.go <<'GO'
package main

import (
	"context"
	"os"
	"runtime"

	wharf "wharfdb"
)

func main() {
	ctx := context.Background()
	db, _ := wharf.Open(ctx, "db", wharf.Options{})
	table, _ := db.Table(ctx, "t")
	ended := make(chan bool)
	go func() {
		defer close(ended)
		db.Update(ctx, func(txn *wharf.Txn) error {
			if os.Getenv("CONTROL") != "1" {
				runtime.Goexit()
			}
			return txn.Put(table, []byte("k"), nil)
		})
	}()
	<-ended
	db.Close()
}
GO
GOCACHE=$project/build/go-cache GOPROXY=off GOFLAGS=-buildvcs=false CGO_CFLAGS="-O2 -I$project/include" \
  CGO_LDFLAGS="-L$project/build/lib -Wl,-rpath,$project/build/lib" go run . 2>errors || cannot "$(tail -1 errors)"
[[ ! -e db-commits ]] || wrong "the transaction kept the database open, so its log is left"
right "the database was closed"
