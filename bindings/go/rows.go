package wharf

// #include "calls.h"
import "C"

// Range is the keys from Begin up to, but not including, End. A nil End is no bound, so Range{} is every key.
type Range struct{ Begin, End []byte }

// Prefix gives the range of the keys that start with those bytes.
func Prefix(prefix []byte) Range {
	for last := len(prefix) - 1; last >= 0; last-- {
		if prefix[last] != 0xFF {
			return Range{prefix, append(prefix[:last:last], prefix[last]+1)}
		}
	}
	return Range{Begin: prefix}
}

func (keys Range) lend() C.wharf_go_range {
	lent := C.wharf_go_range{begin: lend(keys.Begin), end: lend(keys.End)}
	if keys.End != nil {
		lent.has_end = 1
	}
	return lent
}

// Rows walks a range of keys. Call Err after the loop; otherwise a failure of the walk fails its transaction or view.
type Rows struct {
	reader     *Reader
	cursor     *C.wharf_cursor
	isReverse  bool
	hasStarted bool
	hasEnded   bool
	key, value []byte
	err        error
}

// Scan gives the rows of those keys, in rising order.
func (reader *Reader) Scan(table Table, keys Range) *Rows {
	reader.mutex.Lock()
	defer reader.mutex.Unlock()
	var cursor *C.wharf_cursor
	_, err := reader.find(func() C.wharf_status {
		return C.wharf_go_scan(reader.handle, C.wharf_table(table), keys.lend(), &cursor)
	})
	rows := &Rows{reader: reader, cursor: cursor, hasEnded: err != nil, err: err}
	if reader.scans == nil {
		reader.scans = map[*Rows]struct{}{}
	}
	reader.scans[rows] = struct{}{}
	return rows
}

// ScanReverse gives them in falling order.
func (reader *Reader) ScanReverse(table Table, keys Range) *Rows {
	rows := reader.Scan(table, keys)
	rows.isReverse = true
	return rows
}

// All is an iter.Seq2 of the remaining keys and values, for a range loop. It closes the rows.
func (rows *Rows) All() func(yield func(key, value []byte) bool) {
	return func(yield func(key, value []byte) bool) {
		defer rows.Close()
		for rows.Next() && yield(rows.key, rows.value) {
		}
	}
}

// Next moves to the next row. It gives false, and closes the rows, at the end or after a failure.
func (rows *Rows) Next() bool {
	reader := rows.reader
	reader.mutex.Lock()
	defer reader.mutex.Unlock()
	if rows.hasEnded {
		return false
	}
	found, err := reader.find(rows.move)
	if rows.err = err; !found {
		rows.end()
		return false
	}
	key, value := view(reader.out.key), view(reader.out.value)
	both := append(append(make([]byte, 0, len(key)+len(value)), key...), value...)
	rows.key, rows.value = both[:len(key):len(key)], both[len(key):]
	return true
}

func (rows *Rows) move() C.wharf_status {
	key, value := &rows.reader.out.key, &rows.reader.out.value
	isFirst := !rows.hasStarted
	rows.hasStarted = true
	switch {
	case isFirst && rows.isReverse:
		return C.wharf_cursor_last(rows.cursor, key, value)
	case isFirst:
		return C.wharf_cursor_first(rows.cursor, key, value)
	case rows.isReverse:
		return C.wharf_cursor_previous(rows.cursor, key, value)
	}
	return C.wharf_cursor_next(rows.cursor, key, value)
}

// Key is that of the row that Next moved to.
func (rows *Rows) Key() []byte { return rows.key }

// Value is that of the row that Next moved to.
func (rows *Rows) Value() []byte { return rows.value }

// Err gives the failure that ended the walk, if one did.
func (rows *Rows) Err() error {
	rows.reader.mutex.Lock()
	defer rows.reader.mutex.Unlock()
	if rows.hasEnded {
		delete(rows.reader.scans, rows)
	}
	return rows.err
}

// Close frees the rows before their snapshot or transaction ends.
func (rows *Rows) Close() {
	rows.reader.mutex.Lock()
	defer rows.reader.mutex.Unlock()
	rows.end()
}

func (rows *Rows) end() {
	rows.closeCursor()
	rows.hasEnded, rows.key, rows.value = true, nil, nil
	if rows.err == nil {
		delete(rows.reader.scans, rows)
	}
}

func (rows *Rows) closeCursor() {
	C.wharf_cursor_close(rows.cursor)
	rows.cursor = nil
}
