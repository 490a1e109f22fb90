package wharf

// #cgo LDFLAGS: -lwharf
// #include "calls.h"
import "C"

import (
	"context"
	"runtime"
	"runtime/cgo"
	"strings"
	"unsafe"
)

// find makes a call that may answer WHARF_ABSENT. The library keeps a failure's message for each thread, so the
// goroutine stays on its thread until it has read that.
func find(work func() C.wharf_status) (found bool, err error) {
	runtime.LockOSThread()
	status := work()
	if status > 0 {
		err = &Error{Code: Code(status), Message: C.GoString(C.wharf_error_message())}
	}
	// Not deferred: a body that calls runtime.Goexit abandons the library's frames, and the thread must end with them.
	runtime.UnlockOSThread()
	return status == C.WHARF_OK, err
}

func call(work func() C.wharf_status) error {
	_, err := find(work)
	return err
}

// callUntil is callHeeding, unless stop gives an error already.
func callUntil(stop func() error, work func() C.wharf_status) error {
	if cause := stop(); cause != nil {
		return interruption(cause)
	}
	return callHeeding(stop, work)
}

// callHeeding makes a call whose waits end once stop gives an error.
func callHeeding(stop func() error, work func() C.wharf_status) error {
	handle := cgo.NewHandle(stop)
	defer handle.Delete()
	err := call(func() C.wharf_status {
		outer := C.wharf_go_heed(C.uintptr_t(handle))
		defer C.wharf_go_heed(outer)
		return work()
	})
	if own, ok := err.(*Error); ok && own.Code == ErrInterrupted {
		own.cause = stop()
	}
	return err
}

func callWithin(ctx context.Context, work func() C.wharf_status) error {
	return callUntil(ctx.Err, work)
}

//export wharfGoShouldStop
func wharfGoShouldStop(stop C.uintptr_t) bool {
	return cgo.Handle(stop).Value().(func() error)() != nil
}

//export wharfGoAddField
func wharfGoAddField(fields C.uintptr_t, name *C.char, number C.uint64_t, text *C.char) {
	var value any = uint64(number)
	if text != nil {
		value = C.GoStringN(text, C.int(number))
	}
	cgo.Handle(fields).Value().(map[string]any)[C.GoString(name)] = value
}

// withText lends a C string to work.
func withText(text string, work func(*C.char) error) error {
	if strings.ContainsRune(text, 0) {
		return misuse("%q has a zero byte in it", text)
	}
	lent := C.CString(text)
	defer C.free(unsafe.Pointer(lent))
	return work(lent)
}

func lend(bytes []byte) C.wharf_go_bytes {
	if len(bytes) == 0 {
		return C.wharf_go_bytes{}
	}
	return C.wharf_go_bytes{data: (*C.char)(unsafe.Pointer(&bytes[0])), size: C.size_t(len(bytes))}
}

func view(bytes C.wharf_bytes) []byte {
	return unsafe.Slice((*byte)(bytes.data), bytes.size)
}
