# A killed first opener left an empty log for good

The simulator found it.

**Cause.** The opener had passed two names, created its log under the third, and died before it recorded that. Others look only one name past the recorded one, unless the names between are taken.

**Fix.** A name that lies further on is recorded before the file is made. A closed file whose log is missing is the usual state, so a death in between does no harm.

**Test.** `LastClose.LeavesNoLogOfAFirstOpenerThatDiedAfterPassingTwoNames`.

**Cost.** None: that write of the header only comes earlier.
