// The gateway's three transactions in eight processes, beside a report, with every answer checked.
// Usage: gateway DATABASE
package main

import (
	"context"
	"fmt"
	"log"
	"math/rand"
	"os"
	"os/exec"
	"strconv"
	"time"

	wharf "wharfdb"
)

const workers, rounds, rows = 8, 100, 50

var (
	ctx                                         = context.Background()
	containers, accounts, events, ledger, holds wharf.Table
)

func check(err error) {
	if err != nil {
		log.Panic(err)
	}
}

func must[T any](value T, err error) T {
	check(err)
	return value
}

func number(value []byte) int {
	if value == nil {
		return 0
	}
	return must(strconv.Atoi(string(value)))
}

func add(txn *wharf.Txn, table wharf.Table, key string, amount int) {
	sum := number(must(txn.Get(table, []byte(key)))) + amount
	check(txn.Put(table, []byte(key), []byte(strconv.Itoa(sum))))
}

func sum(reader *wharf.Reader, table wharf.Table, prefix string) (total int) {
	found := reader.Scan(table, wharf.Prefix([]byte(prefix)))
	for found.Next() {
		total += number(found.Value())
	}
	return must(total, found.Err())
}

func scanner(txn *wharf.Txn, id string, row int) {
	add(txn, containers, fmt.Sprint("moves ", row), 1)
	add(txn, events, id, 1)
}

func billing(txn *wharf.Txn, id string, row int) {
	add(txn, accounts, fmt.Sprint(row), -7)
	add(txn, accounts, fmt.Sprint((row+1)%rows), 7)
	add(txn, ledger, id, 1)
}

func customs(txn *wharf.Txn, _ string, row int) {
	prefix, change := fmt.Sprint(row, " "), 1
	if held := sum(&txn.Reader, holds, prefix); held < 3 {
		add(txn, holds, fmt.Sprint(prefix, held), 1)
	} else {
		change = -held
		check(txn.EraseRange(holds, wharf.Prefix([]byte(prefix))))
	}
	add(txn, containers, fmt.Sprint("holds ", row), change)
}

func work(db *wharf.DB, worker string) {
	rand.Seed(int64(os.Getpid()))
	for round := 0; round < rounds; round++ {
		for _, body := range []func(*wharf.Txn, string, int){scanner, billing, customs} {
			row := rand.Intn(rows)
			check(db.Update(ctx, func(txn *wharf.Txn) error {
				body(txn, fmt.Sprint(worker, " ", round), row)
				return nil
			}))
		}
	}
}

func report(db *wharf.DB) (commits int) {
	check(db.View(ctx, func(reader *wharf.Reader) error {
		moves := sum(reader, events, "")
		if sum(reader, accounts, "") != 0 || sum(reader, containers, "moves") != moves ||
			sum(reader, containers, "holds") != sum(reader, holds, "") {
			log.Panic("a snapshot's sums differ")
		}
		commits = moves + sum(reader, ledger, "")
		return nil
	}))
	return commits
}

func supervise(db *wharf.DB) {
	ends := make(chan error)
	for worker := 0; worker < workers; worker++ {
		process := exec.Command(os.Args[0], os.Args[1], strconv.Itoa(worker))
		process.Stderr = os.Stderr
		go func() { ends <- process.Run() }()
	}
	for ended := 0; ended < workers; report(db) {
		select {
		case err := <-ends:
			check(err)
			ended++
		case <-time.After(20 * time.Millisecond):
		}
	}
	if report(db) != 2*workers*rounds {
		log.Panic("commits are missing")
	}
}

func main() {
	db := must(wharf.Open(ctx, os.Args[1], wharf.Options{Timeout: 2 * time.Minute}))
	for number, table := range []*wharf.Table{&containers, &accounts, &events, &ledger, &holds} {
		*table = must(db.Table(ctx, strconv.Itoa(number)))
	}
	if len(os.Args) > 2 {
		work(db, os.Args[2])
	} else {
		supervise(db)
	}
	check(db.Close())
}
