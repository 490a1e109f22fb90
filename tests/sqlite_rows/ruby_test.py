"""Ruby's busy handlers may be left by an exception, and may yield to other fibers."""

import os
import subprocess
import unittest

from support import Case, has_rows, rows

START = """
connect = -> { SQLite3::Database.new(ARGV[0]) }
holder = connect.call
holder.execute("begin exclusive")
"""


@unittest.skipIf("ASAN_OPTIONS" in os.environ, "Ruby switches stacks behind a sanitizer's back")
class Handlers(Case):
    def run_ruby(self, program: str) -> list[tuple[int]]:
        self.db.execute("CREATE TABLE t(n)")
        self.assertTrue(has_rows(self.db))
        command = ["timeout", "-s", "KILL", "120", "ruby", "-rsqlite3", "-e", START + program, str(self.path)]
        subprocess.run(command, check=True)
        return rows(self.db, "SELECT n FROM t ORDER BY n")

    def test_an_exception_reaches_the_caller_and_leaves_no_lock(self) -> None:
        program = """
            left = connect.call
            left.busy_handler { raise IndexError }
            begin
              left.execute("insert into t values(0)") and abort "it did not wait"
            rescue IndexError
              left.busy_handler { throw :left }
            end
            catch(:left) { left.execute("insert into t values(0)") and abort "it did not wait" }
            holder.commit
            connect.call.execute("insert into t values(1)")
            left.execute("insert into t values(2)")"""
        self.assertEqual(self.run_ruby(program), [(1,), (2,)])

    def test_fibers_wait_together(self) -> None:
        program = """
            fibers = 3.times.map do |number|
              db = connect.call
              db.busy_handler { Fiber.yield; true }
              Fiber.new { db.transaction(:immediate) { db.execute("insert into t values(?)", number) } }
            end
            20.times { fibers.each(&:resume) }
            holder.commit
            fibers.select(&:alive?).each(&:resume) while fibers.any?(&:alive?)"""
        self.assertEqual(self.run_ruby(program), [(0,), (1,), (2,)])


unittest.main()
