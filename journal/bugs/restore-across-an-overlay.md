# A restore through an overlay's upper folder replaced a live database

A tester, which is a model, found it. An open from the other side of an overlay was refused, but a restore was not.

**Cause.** A restore went by locks alone, and those cannot be seen across an overlay.

**Fix.** It also asks the note file which side made it, as an open does.

**Test.** `Identity.TheOtherSideOfAnOverlayIsRefusedWhileItIsOpen`.
