"""SQL can ask what its host is in a cluster."""

import os
import unittest

from support import Case, one, run


class Role(Case):
    def test_a_pragma_that_is_run_again_gives_the_present_role(self) -> None:
        self.db.execute("CREATE TABLE t(a)")
        self.assertEqual(one(self.db, "PRAGMA wharf_role"), "lone")
        for role in "primary", "standby":
            run(os.environ["SET_ROLE"], self.path, role)
            self.assertEqual(one(self.db, "PRAGMA wharf_role"), role)


if __name__ == "__main__":
    unittest.main()
