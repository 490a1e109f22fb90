package wharf

// #include "calls.h"
import "C"

import "fmt"

// Code is a kind of failure. Test for one with errors.Is.
type Code int

// Only ErrOutcomeUnknown leaves it open whether a commit has taken effect.
const (
	ErrConflict        Code = C.WHARF_CONFLICT
	ErrBusy            Code = C.WHARF_BUSY
	ErrNoSpace         Code = C.WHARF_NO_SPACE
	ErrOutcomeUnknown  Code = C.WHARF_OUTCOME_UNKNOWN
	ErrSnapshotExpired Code = C.WHARF_SNAPSHOT_EXPIRED
	ErrCorrupt         Code = C.WHARF_CORRUPT
	ErrLimitExceeded   Code = C.WHARF_LIMIT_EXCEEDED
	ErrInvalidArgument Code = C.WHARF_INVALID_ARGUMENT
	ErrNotFound        Code = C.WHARF_NOT_FOUND
	ErrReadOnly        Code = C.WHARF_READ_ONLY
	ErrIncompatible    Code = C.WHARF_INCOMPATIBLE
	ErrInterrupted     Code = C.WHARF_INTERRUPTED
	ErrIO              Code = C.WHARF_IO
	ErrNotPrimary      Code = C.WHARF_NOT_PRIMARY
	ErrNoMemory        Code = C.WHARF_NO_MEMORY
)

func (code Code) Error() string {
	return C.GoString(C.wharf_status_name(C.wharf_status(code)))
}

// Error is the type of every failure of Wharf's own.
type Error struct {
	Code    Code
	Message string
	cause   error
}

func (err *Error) Error() string { return err.Message }

// Is reports whether the target is this error's code.
func (err *Error) Is(target error) bool { return target == err.Code }

// Unwrap gives the context's error, if that interrupted the call. Nothing was committed then.
func (err *Error) Unwrap() error { return err.cause }

func interruption(cause error) error {
	return &Error{Code: ErrInterrupted, Message: "interrupted: " + cause.Error(), cause: cause}
}

func misuse(format string, values ...any) error {
	return &Error{Code: ErrInvalidArgument, Message: fmt.Sprintf(format, values...)}
}
