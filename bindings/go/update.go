package wharf

// #include "calls.h"
import "C"

import (
	"context"
	"errors"
	"runtime"
	"runtime/cgo"
	"runtime/debug"
	"time"
)

// Update runs body in a transaction and commits it durably. After a conflict it runs body again, so body should change
// nothing else. If body returns an error or panics, nothing is committed, and the caller gets that error or panic.
func (db *DB) Update(ctx context.Context, body func(*Txn) error) error {
	return db.update(ctx, body, nil)
}

// UpdateDeferred is Update, but returns before the commit is durable. Wait says when it is.
func (db *DB) UpdateDeferred(ctx context.Context, body func(*Txn) error) (Ticket, error) {
	var ticket C.wharf_ticket
	err := db.update(ctx, body, &ticket)
	return Ticket(ticket), err
}

func (db *DB) update(ctx context.Context, body func(*Txn) error, ticket *C.wharf_ticket) error {
	if err := db.awaitTurn(ctx); err != nil {
		return err
	}
	defer func() { <-db.updates }()
	last := &run{ctx: ctx, body: body}
	handle := cgo.NewHandle(last)
	defer handle.Delete()
	err := db.use(ctx.Err, func() C.wharf_status { return C.wharf_go_update(db.handle, C.uintptr_t(handle), ticket) })
	if last.hasPanicked {
		panic(last.panicValue)
	}
	if errors.Is(err, Code(bodyFailed)) {
		return last.err
	}
	return err
}

func (db *DB) awaitTurn(ctx context.Context) error {
	select {
	case db.updates <- struct{}{}:
		return nil
	default:
	}
	timer := time.NewTimer(db.timeout)
	defer timer.Stop()
	select {
	case db.updates <- struct{}{}:
		return nil
	case <-ctx.Done():
		return interruption(ctx.Err())
	case <-timer.C:
		return &Error{Code: ErrBusy, Message: "timed out behind this handle's other updates"}
	}
}

// A status that the library does not have, and so only passes back.
const bodyFailed = 1000

// run is one update's body, and how its last run ended.
type run struct {
	ctx         context.Context
	body        func(*Txn) error
	err         error
	hasPanicked bool
	panicValue  any
}

// A panic must not unwind the library's frames, so it is carried around them.
//
//export wharfGoRunBody
func wharfGoRunBody(body C.uintptr_t, handle *C.wharf_txn) (status C.wharf_status) {
	this := cgo.Handle(body).Value().(*run)
	txn := &Txn{Reader{handle: handle}}
	this.hasPanicked = true
	defer func() {
		if this.hasPanicked {
			this.panicValue, status = withStack(recover()), bodyFailed
			txn.release()
		}
	}()
	this.err = this.body(txn)
	this.hasPanicked = false
	if _, unheard := txn.release(); this.err == nil {
		this.err = unheard
	}
	if cause := this.ctx.Err(); this.err == nil && cause != nil {
		this.err = interruption(cause)
	}
	if this.err != nil {
		return bodyFailed
	}
	return C.WHARF_OK
}

// The second panic has another stack, and a fault such as a nil pointer says nothing else of where it was.
func withStack(value any) any {
	if fault, ok := value.(runtime.Error); ok {
		return faultInBody{fault, string(debug.Stack())}
	}
	return value
}

type faultInBody struct {
	fault runtime.Error
	stack string
}

func (wrapper faultInBody) Error() string { return wrapper.fault.Error() + "\n\n" + wrapper.stack }
func (wrapper faultInBody) Unwrap() error { return wrapper.fault }
func (faultInBody) RuntimeError()         {}
