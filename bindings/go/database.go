// Package wharf is an embedded, ordered, transactional key-value store that many processes share.
// docs/reference/go.md introduces it.
package wharf

// #include "calls.h"
import "C"

import (
	"context"
	"runtime/cgo"
	"sync"
	"sync/atomic"
	"time"
)

const (
	defaultTimeout = 10 * time.Second
	// Each update holds a thread while it waits for the disk, and Go ends a program that has 10,000 threads.
	updatesAtOnce = 256
)

// Options are those of Open. The zero value creates the database if need be.
type Options struct {
	MustExist  bool
	ReadOnly   bool
	LocalReads bool              // on a standby, read without asking the primary
	Timeout    time.Duration     // the longest that any one wait lasts; 10 s if it is zero
	Label      string            // names this handle in reports, in others' errors and in the feed
	Settings   map[string]uint64 // any other option, by its name in the C API, such as "cache_pages"
}

// Table names a table, in any transaction of any process on the same database.
type Table uint64

// Position is a place in the order of commits.
type Position uint64

// Ticket stands for a deferred commit.
type Ticket uint64

// DB is an open database. Any number of goroutines may use it at once.
type DB struct {
	handle  *C.wharf_db
	timeout time.Duration
	updates chan struct{}
	closed  atomic.Bool
	mutex   sync.Mutex // no call is added once it is closed
	calls   sync.WaitGroup
}

// Open opens a database, and recovers it if need be.
func Open(ctx context.Context, path string, options Options) (*DB, error) {
	if options.Timeout < 0 {
		return nil, misuse("the timeout %v is negative", options.Timeout)
	}
	if options.Timeout == 0 {
		options.Timeout = defaultTimeout
	}
	var native *C.wharf_options
	if err := call(func() C.wharf_status { return C.wharf_options_create(&native) }); err != nil {
		return nil, err
	}
	defer C.wharf_options_destroy(native)
	if err := options.copyTo(native); err != nil {
		return nil, err
	}
	var handle *C.wharf_db
	err := withText(path, func(path *C.char) error {
		return callWithin(ctx, func() C.wharf_status { return C.wharf_open(path, native, &handle) })
	})
	if err != nil {
		return nil, err
	}
	return &DB{handle: handle, timeout: options.Timeout, updates: make(chan struct{}, updatesAtOnce)}, nil
}

func (options Options) copyTo(native *C.wharf_options) error {
	number := map[bool]uint64{true: 1}
	own := map[string]uint64{
		"create":      number[!options.MustExist],
		"read_only":   number[options.ReadOnly],
		"local_reads": number[options.LocalReads],
		"timeout_ns":  uint64(options.Timeout),
	}
	for _, settings := range []map[string]uint64{own, options.Settings} {
		for name, value := range settings {
			err := withText(name, func(name *C.char) error {
				return call(func() C.wharf_status { return C.wharf_options_set(native, name, C.uint64_t(value)) })
			})
			if err != nil {
				return err
			}
		}
	}
	if err := call(func() C.wharf_status { return C.wharf_go_set_interrupted(native) }); err != nil {
		return err
	}
	return withText(options.Label, func(label *C.char) error {
		return call(func() C.wharf_status { return C.wharf_options_set_label(native, label) })
	})
}

// Close ends WaitForChange and WaitUntilPrimary, and waits for the other calls, so an update's body must not call it.
// Open snapshots and transactions go on working. It fails if the main file still needs its log.
func (db *DB) Close() error {
	db.mutex.Lock()
	wasClosed := db.closed.Swap(true)
	db.mutex.Unlock()
	if wasClosed {
		return nil
	}
	db.calls.Wait()
	return call(func() C.wharf_status { return C.wharf_close(db.handle) })
}

func (db *DB) checkOpen() error {
	if db.closed.Load() {
		return misuse("the database is closed")
	}
	return nil
}

func (db *DB) use(stop func() error, work func() C.wharf_status) error {
	return db.whileOpen(func() error { return callUntil(stop, work) })
}

func (db *DB) whileOpen(work func() error) error {
	db.mutex.Lock()
	err := db.checkOpen()
	if err == nil {
		db.calls.Add(1)
		defer db.calls.Done()
	}
	db.mutex.Unlock()
	if err != nil {
		return err
	}
	return work()
}

// await is for the waits that have no timeout.
func (db *DB) await(ctx context.Context, work func() C.wharf_status) error {
	return db.use(func() error {
		if err := db.checkOpen(); err != nil {
			return err
		}
		return ctx.Err()
	}, work)
}

// Table gives the table of that name, which it creates if there is none and the handle can write.
func (db *DB) Table(ctx context.Context, name string) (Table, error) {
	var table C.wharf_table
	err := withText(name, func(name *C.char) error {
		return db.use(ctx.Err, func() C.wharf_status { return C.wharf_open_table(db.handle, name, &table) })
	})
	return Table(table), err
}

// Wait returns once that deferred commit is durable. A context that ends before then gives ErrOutcomeUnknown.
func (db *DB) Wait(ctx context.Context, ticket Ticket) error {
	return db.whileOpen(func() error {
		return callHeeding(ctx.Err, func() C.wharf_status { return C.wharf_wait(db.handle, C.wharf_ticket(ticket)) })
	})
}

// WaitForChange returns once those keys may have changed after a position, and gives the position for the next call.
func (db *DB) WaitForChange(ctx context.Context, table Table, keys Range, after Position) (Position, error) {
	position := C.wharf_position(after)
	err := db.await(ctx, func() C.wharf_status {
		return C.wharf_go_wait_for_change(db.handle, C.wharf_table(table), keys.lend(), &position)
	})
	return Position(position), err
}

// WaitUntilPrimary returns once this host takes writes.
func (db *DB) WaitUntilPrimary(ctx context.Context) error {
	return db.await(ctx, func() C.wharf_status { return C.wharf_wait_until_primary(db.handle, C.WHARF_NO_TIMEOUT) })
}

// Role is "lone", "primary" or "standby".
func (db *DB) Role(ctx context.Context) (string, error) {
	fields, err := db.report(ctx, func(fields C.uintptr_t) C.wharf_status { return C.wharf_go_role(db.handle, fields) })
	role, _ := fields["role"].(string)
	return role, err
}

// Stats gives the figures of wharf/stats.h by name. Each is a uint64 or a string.
func (db *DB) Stats(ctx context.Context) (map[string]any, error) {
	return db.report(ctx, func(fields C.uintptr_t) C.wharf_status { return C.wharf_go_stats(db.handle, fields) })
}

func (db *DB) report(ctx context.Context, visit func(C.uintptr_t) C.wharf_status) (map[string]any, error) {
	fields := map[string]any{}
	handle := cgo.NewHandle(fields)
	defer handle.Delete()
	return fields, db.use(ctx.Err, func() C.wharf_status { return visit(C.uintptr_t(handle)) })
}

// Backup writes a full backup to that file, beside live writers.
func (db *DB) Backup(ctx context.Context, file string) error {
	return withText(file, func(file *C.char) error {
		return db.use(ctx.Err, func() C.wharf_status { return C.wharf_backup(db.handle, file, 0, 0, C.WHARF_DEFAULT_PACE, nil) })
	})
}
