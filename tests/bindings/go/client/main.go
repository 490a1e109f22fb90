// The client of ../../situations/table.py for Go.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	wharf "wharfdb"
)

var ctx = context.Background()

func get(value *string, reader *wharf.Reader) error {
	table, err := reader.FindTable("t")
	if err != nil {
		return err
	}
	found, err := reader.Get(table, []byte("k"))
	*value = string(found)
	return err
}

func put(value *string, txn *wharf.Txn) error {
	table, err := txn.CreateTable("t")
	if err != nil {
		return err
	}
	return txn.Put(table, []byte("k"), []byte(*value))
}

func within(db *wharf.DB, body func(*wharf.OpenTxn) error) error {
	txn, err := db.Begin(ctx)
	if err != nil {
		return err
	}
	defer txn.Close()
	return body(txn)
}

var ways = map[string]func(db *wharf.DB, value *string) error{
	"read-view": func(db *wharf.DB, value *string) error {
		return db.View(ctx, func(reader *wharf.Reader) error { return get(value, reader) })
	},
	"read-scan": func(db *wharf.DB, value *string) error {
		return db.View(ctx, func(reader *wharf.Reader) error {
			table, err := reader.FindTable("t")
			for rows := reader.Scan(table, wharf.Prefix([]byte("k"))); rows.Next(); {
				*value = string(rows.Value())
			}
			return err // View gives the scan's
		})
	},
	"transact-begin": func(db *wharf.DB, value *string) error {
		return within(db, func(txn *wharf.OpenTxn) error { return get(value, &txn.Reader) })
	},
	"transact-update": func(db *wharf.DB, value *string) error {
		return db.Update(ctx, func(txn *wharf.Txn) error { return get(value, &txn.Reader) })
	},
	"write-begin": func(db *wharf.DB, value *string) error {
		return within(db, func(txn *wharf.OpenTxn) error {
			if err := put(value, &txn.Txn); err != nil {
				return err
			}
			return txn.Commit(ctx)
		})
	},
	"write-update": func(db *wharf.DB, value *string) error {
		return db.Update(ctx, func(txn *wharf.Txn) error { return put(value, txn) })
	},
	"write-deferred": func(db *wharf.DB, value *string) error {
		ticket, err := db.UpdateDeferred(ctx, func(txn *wharf.Txn) error { return put(value, txn) })
		if err != nil {
			return err
		}
		return db.Wait(ctx, ticket)
	},
}

func main() {
	timeout, _ := time.ParseDuration(os.Args[2] + "ms")
	for name := range ways {
		fmt.Print(name, " ")
	}
	fmt.Println()
	var db *wharf.DB
	for {
		var name, value string
		_, err := fmt.Scan(&name, &value)
		if err != nil {
			break
		}
		if db == nil {
			db, err = wharf.Open(ctx, os.Args[1], wharf.Options{Timeout: timeout, ReadOnly: os.Args[3] == "1"})
		}
		if err == nil {
			err = ways[name](db, &value)
		}
		switch {
		case err == nil:
			fmt.Println("ok", value)
		case errors.Is(err, wharf.ErrOutcomeUnknown):
			fmt.Println("unknown", err)
		default:
			fmt.Println("refused", err)
		}
	}
	if db != nil {
		db.Close()
	}
}
