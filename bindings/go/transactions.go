package wharf

// #include "calls.h"
import "C"

import (
	"context"
	"sync"
)

// Reader is what snapshots and transactions have in common. Its calls take turns, and fail once it has ended.
// The bytes that they give are the caller's own.
type Reader struct {
	mutex  sync.Mutex
	handle *C.wharf_txn // nil once it has ended
	scans  map[*Rows]struct{}
	out    *output // for the library to fill in
}

type output struct{ key, value C.wharf_bytes }

// Txn is a snapshot plus its own writes.
type Txn struct{ Reader }

// Snapshot is an unchanging view of the database. It holds up no writer.
type Snapshot struct{ Reader }

// OpenTxn is a transaction that the caller commits or closes.
type OpenTxn struct{ Txn }

// View runs body on a snapshot, which it then closes.
func (db *DB) View(ctx context.Context, body func(*Reader) error) (err error) {
	snapshot, err := db.Snapshot(ctx)
	if err != nil {
		return err
	}
	defer func() {
		if unheard := snapshot.Close(); err == nil {
			err = unheard
		}
	}()
	return body(&snapshot.Reader)
}

// Snapshot sees every commit that has returned. Close it.
func (db *DB) Snapshot(ctx context.Context) (*Snapshot, error) {
	var handle *C.wharf_txn
	if err := db.use(ctx.Err, func() C.wharf_status { return C.wharf_snapshot(db.handle, &handle) }); err != nil {
		return nil, err
	}
	return &Snapshot{Reader{handle: handle}}, nil
}

// Begin starts a transaction. Run it again if Commit gives ErrConflict, or use Update, which never starves one.
func (db *DB) Begin(ctx context.Context) (*OpenTxn, error) {
	var handle *C.wharf_txn
	if err := db.use(ctx.Err, func() C.wharf_status { return C.wharf_begin_durable(db.handle, &handle) }); err != nil {
		return nil, err
	}
	return &OpenTxn{Txn{Reader{handle: handle}}}, nil
}

// Close may be called again. Its error is that of a scan whose Err was never called.
func (snapshot *Snapshot) Close() error { return snapshot.end() }

// Close rolls back, unless the transaction has ended. Its error is that of a scan whose Err was never called.
func (txn *OpenTxn) Close() error { return txn.end() }

// Commit ends the transaction, whether or not it succeeds.
func (txn *OpenTxn) Commit(ctx context.Context) error {
	handle, unheard := txn.release()
	if handle == nil {
		return errEnded()
	}
	defer func() { C.wharf_end(handle) }()
	if unheard != nil {
		return unheard
	}
	return callWithin(ctx, func() C.wharf_status {
		status := C.wharf_commit(handle, nil)
		handle = nil
		return status
	})
}

func errEnded() error { return misuse("the snapshot or transaction has ended") }

func (reader *Reader) end() error {
	handle, unheard := reader.release()
	C.wharf_end(handle)
	return unheard
}

// release gives up the handle. A loop that ended on an error looks like one that saw every row, so it also gives any such
// error that nobody has asked for.
func (reader *Reader) release() (handle *C.wharf_txn, unheard error) {
	reader.mutex.Lock()
	defer reader.mutex.Unlock()
	for rows := range reader.scans {
		if rows.err != nil {
			unheard = rows.err
		}
		rows.closeCursor()
	}
	handle, reader.handle, reader.scans = reader.handle, nil, nil
	return handle, unheard
}

// The caller has the mutex.
func (reader *Reader) find(work func() C.wharf_status) (bool, error) {
	if reader.handle == nil {
		return false, errEnded()
	}
	if reader.out == nil {
		reader.out = new(output)
	}
	return find(work)
}

func (reader *Reader) call(work func() C.wharf_status) error {
	reader.mutex.Lock()
	defer reader.mutex.Unlock()
	_, err := reader.find(work)
	return err
}

// Get gives the value under that key, or nil if there is none. An empty value is not nil.
func (reader *Reader) Get(table Table, key []byte) ([]byte, error) {
	reader.mutex.Lock()
	defer reader.mutex.Unlock()
	found, err := reader.find(func() C.wharf_status {
		return C.wharf_go_get(reader.handle, C.wharf_table(table), lend(key), &reader.out.value)
	})
	if !found {
		return nil, err
	}
	return append([]byte{}, view(reader.out.value)...), nil
}

// FindTable gives ErrNotFound if there is none of that name.
func (reader *Reader) FindTable(name string) (Table, error) {
	var table C.wharf_table
	var status C.wharf_status
	err := withText(name, func(name *C.char) error {
		return reader.call(func() C.wharf_status {
			status = C.wharf_find_table(reader.handle, name, &table)
			return status
		})
	})
	if status == C.WHARF_ABSENT {
		return 0, &Error{Code: ErrNotFound, Message: "there is no table called " + name}
	}
	return Table(table), err
}

// Position is that of the last commit that it sees.
func (reader *Reader) Position() (Position, error) {
	var position C.wharf_position
	err := reader.call(func() C.wharf_status { return C.wharf_txn_position(reader.handle, &position) })
	return Position(position), err
}

// Put stores a value under a key.
func (txn *Txn) Put(table Table, key, value []byte) error {
	return txn.call(func() C.wharf_status { return C.wharf_go_put(txn.handle, C.wharf_table(table), lend(key), lend(value)) })
}

// Erase removes a key, if it is there.
func (txn *Txn) Erase(table Table, key []byte) error {
	return txn.call(func() C.wharf_status { return C.wharf_go_erase(txn.handle, C.wharf_table(table), lend(key)) })
}

// EraseRange removes all those keys.
func (txn *Txn) EraseRange(table Table, keys Range) error {
	return txn.call(func() C.wharf_status { return C.wharf_go_erase_range(txn.handle, C.wharf_table(table), keys.lend()) })
}

// Add adds to a counter of 8 bytes, little-endian. Adds never conflict with each other.
func (txn *Txn) Add(table Table, key []byte, amount int64) error {
	return txn.call(func() C.wharf_status {
		return C.wharf_go_add(txn.handle, C.wharf_table(table), lend(key), C.int64_t(amount))
	})
}

// CreateTable gives the table of that name, which it creates if there is none.
func (txn *Txn) CreateTable(name string) (Table, error) {
	var table C.wharf_table
	err := withText(name, func(name *C.char) error {
		return txn.call(func() C.wharf_status { return C.wharf_create_table(txn.handle, name, &table) })
	})
	return Table(table), err
}

// DropTable removes a table and its rows.
func (txn *Txn) DropTable(table Table) error {
	return txn.call(func() C.wharf_status { return C.wharf_drop_table(txn.handle, C.wharf_table(table)) })
}
