package wharf_test

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"path/filepath"
	"runtime"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	wharf "wharfdb"
)

var ctx = context.Background()

type fixture struct {
	testing.TB
	*wharf.DB
	table wharf.Table
}

func open(t testing.TB) fixture {
	db, err := wharf.Open(ctx, filepath.Join(t.TempDir(), "test.db"), wharf.Options{Timeout: 2 * time.Minute})
	if err != nil {
		t.Fatal(err)
	}
	f := fixture{TB: t, DB: db}
	t.Cleanup(func() { f.expect(db.Close(), nil) })
	f.table, err = db.Table(ctx, "rows")
	f.expect(err, nil)
	return f
}

func (f fixture) expect(err, wanted error) {
	if !errors.Is(err, wanted) {
		f.Helper()
		f.Errorf("got the error %v, and not %v", err, wanted)
	}
}

func (f fixture) equal(got, wanted any) {
	if got != wanted {
		f.Helper()
		f.Errorf("got %q, and not %q", got, wanted)
	}
}

func (f fixture) put(keys ...string) func(*wharf.Txn) error {
	return func(txn *wharf.Txn) error {
		for _, key := range keys {
			f.expect(txn.Put(f.table, []byte(key), []byte(strings.ToUpper(key))), nil)
		}
		return nil
	}
}

func (f fixture) text(rows *wharf.Rows) (text string) {
	rows.All()(func(key, value []byte) bool {
		text += fmt.Sprintf("%s=%s ", key, value)
		return true
	})
	f.expect(rows.Err(), nil)
	return text
}

func (f fixture) stored() (text string) {
	f.expect(f.View(ctx, func(reader *wharf.Reader) error {
		text = f.text(reader.Scan(f.table, wharf.Range{}))
		return nil
	}), nil)
	return text
}

func together(count int, work func(int)) {
	var group sync.WaitGroup
	for each := 0; each < count; each++ {
		group.Add(1)
		go func(each int) {
			defer group.Done()
			work(each)
		}(each)
	}
	group.Wait()
}

func TestRowsAreReadInOrderAndByRange(t *testing.T) {
	f := open(t)
	f.expect(f.Update(ctx, f.put("", "a", "b1", "b2", "c")), nil)
	f.expect(f.Update(ctx, func(txn *wharf.Txn) error {
		prefix := []byte("b")
		f.equal(f.text(txn.ScanReverse(f.table, wharf.Prefix(prefix))), "b2=B2 b1=B1 ")
		f.equal(string(prefix), "b")
		f.equal(f.text(txn.Scan(f.table, wharf.Range{End: []byte{}})), "")
		empty, _ := txn.Get(f.table, nil)
		absent, _ := txn.Get(f.table, []byte("z"))
		f.equal(empty != nil && absent == nil, true)
		_, err := txn.FindTable("none")
		f.expect(err, wharf.ErrNotFound)
		f.expect(txn.Erase(f.table, nil), nil)
		return txn.EraseRange(f.table, wharf.Prefix(prefix))
	}), nil)
	f.equal(f.stored(), "a=A c=C ")
	f.equal(string(wharf.Prefix([]byte("a\xff")).End), "b")
	f.equal(wharf.Prefix([]byte("\xff")).End == nil, true)
}

func TestABodyThatFailsOrPanicsCommitsNothing(t *testing.T) {
	f := open(t)
	after := func(ending func(*wharf.Txn) error) (result any) {
		defer func() {
			if value := recover(); value != nil {
				result = value
			}
		}()
		return f.Update(ctx, func(txn *wharf.Txn) error {
			f.put("half")(txn)
			return ending(txn)
		})
	}
	own, foreign := errors.New("own"), &wharf.Error{Code: wharf.ErrConflict}
	f.equal(after(func(*wharf.Txn) error { return own }), own)
	f.equal(after(func(*wharf.Txn) error { return foreign }), foreign)
	f.equal(after(func(*wharf.Txn) error { panic("value") }), "value")
	after(func(*wharf.Txn) error { panic(nil) })
	fault := after(func(*wharf.Txn) error { return (*wharf.Rows)(nil).Err() }).(runtime.Error)
	f.equal(strings.Contains(fault.Error(), "wharf_test.go"), true)
	f.expect(after(func(*wharf.Txn) error { return f.Update(ctx, f.put("inner")) }).(error), wharf.ErrInvalidArgument)
	f.expect(after(func(txn *wharf.Txn) error {
		for rows := txn.Scan(f.table+999, wharf.Range{}); rows.Next(); {
		}
		return nil
	}).(error), wharf.ErrNotFound)
	f.equal(f.stored(), "")
}

func TestAGoroutineThatExitsInABodyCommitsNothing(t *testing.T) {
	f := open(t)
	together(8, func(int) {
		f.Update(ctx, func(txn *wharf.Txn) error {
			f.put("half")(txn)
			runtime.Goexit()
			return nil
		})
	})
	together(64, func(int) { f.expect(f.Update(ctx, f.put("k")), nil) })
	f.equal(f.stored(), "k=K ")
	f.Close() // it may say that those transactions keep the log
}

func TestEachFailureHasItsOwnMessage(t *testing.T) {
	f := open(t)
	together(32, func(each int) {
		name := "option" + strconv.Itoa(each) + "!"
		for round := 0; round < 1000; round++ {
			_, err := wharf.Open(ctx, "", wharf.Options{Settings: map[string]uint64{name: 1}})
			f.equal(strings.Contains(err.Error(), name), true)
		}
	})
}

func TestMoreGoroutinesThanGoAllowsThreadsLoseNoUpdate(t *testing.T) {
	f := open(t)
	const count = 12000
	together(count, func(each int) {
		f.expect(f.Update(ctx, func(txn *wharf.Txn) error {
			key := []byte{byte(each % 100)}
			value, err := txn.Get(f.table, key)
			if err != nil {
				return err
			}
			return txn.Put(f.table, key, append(value, '#'))
		}), nil)
	})
	f.equal(strings.Count(f.stored(), "#"), count+1) // one key is that sign too
}

func TestAContextEndsAWaitAndStopsACommit(t *testing.T) {
	f := open(t)
	snapshot, _ := f.Snapshot(ctx)
	seen, _ := snapshot.Position()
	f.expect(snapshot.Close(), nil)
	brief, cancel := context.WithTimeout(ctx, 20*time.Millisecond)
	defer cancel()
	_, err := f.WaitForChange(brief, f.table, wharf.Range{}, seen)
	f.expect(err, context.DeadlineExceeded)
	f.expect(err, wharf.ErrInterrupted)

	ending, end := context.WithCancel(ctx)
	txn, _ := f.Begin(ending)
	f.put("begun")(&txn.Txn)
	f.expect(f.Update(ending, func(txn *wharf.Txn) error {
		end()
		return f.put("late")(txn)
	}), context.Canceled)
	f.expect(txn.Commit(ending), context.Canceled)
	f.equal(f.stored(), "")

	ticket, _ := f.UpdateDeferred(ctx, f.put("k"))
	f.expect(f.Wait(ctx, ticket), nil)
	next, err := f.WaitForChange(ctx, f.table, wharf.Range{}, seen)
	f.equal(err == nil && next > seen, true)
	time.AfterFunc(20*time.Millisecond, func() { f.Close() })
	_, err = f.WaitForChange(ctx, f.table, wharf.Prefix([]byte("z")), next)
	f.expect(err, wharf.ErrInvalidArgument)
}

func TestAWaitNeverSaysThatNothingWasCommitted(t *testing.T) {
	f := open(t)
	brief, cancel := context.WithCancel(ctx)
	ticket, err := f.UpdateDeferred(brief, f.put("a"))
	f.expect(err, nil)
	cancel()
	if err := f.Wait(brief, ticket); err != nil {
		f.expect(err, wharf.ErrOutcomeUnknown)
	}
	f.expect(f.Wait(ctx, ticket), nil)
	f.expect(f.Wait(brief, ticket), nil)
	f.equal(f.stored(), "a=A ")
}

func TestBytesMayLieBesideAPointer(t *testing.T) {
	f := open(t)
	box := &struct {
		id   [1]byte
		name string
	}{[1]byte{'a'}, strings.ToUpper("aurora")}
	id := box.id[:]
	f.expect(f.Update(ctx, func(txn *wharf.Txn) error {
		f.expect(txn.Add(f.table, id, 1), nil)
		f.expect(txn.Erase(f.table, id), nil)
		f.expect(txn.EraseRange(f.table, wharf.Range{End: id}), nil)
		f.expect(txn.Put(f.table, id, id), nil)
		f.equal(f.text(txn.Scan(f.table, wharf.Prefix(id))), "a=a ")
		value, err := txn.Get(f.table, id)
		f.equal(string(value), "a")
		return err
	}), nil)
}

func TestWhatHasEndedIsRefused(t *testing.T) {
	f := open(t)
	var kept *wharf.Txn
	var rows *wharf.Rows
	f.expect(f.Update(ctx, func(txn *wharf.Txn) error {
		kept, rows = txn, txn.Scan(f.table, wharf.Range{})
		return f.put("k")(txn)
	}), nil)
	f.expect(kept.Put(f.table, nil, nil), wharf.ErrInvalidArgument)
	f.equal(rows.Next(), false)
	f.expect(rows.Err(), wharf.ErrInvalidArgument)

	late, _ := f.Begin(ctx)
	late.Get(f.table, []byte("k"))
	f.put("late")(&late.Txn)
	f.expect(f.Update(ctx, func(txn *wharf.Txn) error { return txn.DropTable(f.table) }), nil)
	f.expect(late.Commit(ctx), wharf.ErrConflict)
	f.expect(late.Commit(ctx), wharf.ErrInvalidArgument)
	f.expect(late.Close(), nil)
	f.expect(f.Close(), nil)
	f.expect(f.Update(ctx, f.put("k")), wharf.ErrInvalidArgument)
}

func TestReportsAndBackups(t *testing.T) {
	f := open(t)
	role, _ := f.Role(ctx)
	f.equal(role, "lone")
	f.expect(f.WaitUntilPrimary(ctx), nil)
	stats, _ := f.Stats(ctx)
	f.equal(stats["ordered"].(uint64) > 0, true)
	backup := filepath.Join(t.TempDir(), "test.bak")
	f.expect(f.Backup(ctx, backup), nil)
	_, err := wharf.Open(ctx, backup, wharf.Options{})
	f.expect(err, wharf.ErrIncompatible)
	_, err = f.Table(ctx, "a\x00b")
	f.expect(err, wharf.ErrInvalidArgument)
}

func BenchmarkCalls(b *testing.B) {
	for _, size := range []struct{ rows, bytes int }{{1000, 100}, {1000000, 100}, {200, 1 << 20}} {
		f := open(b)
		key := func(row int) []byte { return binary.BigEndian.AppendUint64(nil, uint64(row*7919%size.rows)) }
		value := bytes.Repeat([]byte("v"), size.bytes)
		put := func(from, count int) {
			f.expect(f.Update(ctx, func(txn *wharf.Txn) (err error) {
				for row := from; row < from+count && err == nil; row++ {
					err = txn.Put(f.table, key(row), value)
				}
				return err
			}), nil)
		}
		for row := 0; row < size.rows; row += size.rows / 20 {
			put(row, size.rows/20)
		}
		snapshot, _ := f.Snapshot(ctx)
		rows := snapshot.Scan(f.table, wharf.Range{})
		measure := func(name string, step func(int)) {
			b.Run(fmt.Sprintf("%s/%dx%d", name, size.rows, size.bytes), func(b *testing.B) {
				for n := 0; n < b.N; n++ {
					step(n)
				}
			})
		}
		measure("get", func(n int) {
			got, _ := snapshot.Get(f.table, key(n))
			if len(got) != size.bytes {
				b.Fatal("a wrong value")
			}
		})
		measure("scan", func(int) {
			if !rows.Next() {
				rows = snapshot.Scan(f.table, wharf.Range{})
			}
		})
		f.expect(snapshot.Close(), nil)
		measure("commit", func(n int) { put(n, 1) })
	}
}
