# `check` passed a file that `compact` could never rewrite

Found by a tester, who is a model.

**How it showed.** One byte went bad in a page's image, among bytes that a later update had replaced. Every row read, and `check` passed, but each `compact` failed.

**Cause.** A reader verifies only the finished page. A rewrite wanted the bare image sound.

**Fix.** A rewrite accepts a damaged image page if it has versions, they make it sound, and no snapshot needs a past to be made from it. Any other damaged page still
leaves the group where it is, so no damage is sealed into a new image.

**Test.** `Damage.InBytesThatHaveSinceBeenReplacedDoesNotStopCompaction`.
