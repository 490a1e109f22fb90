# A base into a moved folder succeeded

**Found by** a tester, which is a model.

**How it showed.** The archive's folder was moved during `wharf archive base`. The command exited with 0, and neither folder could restore that base.

**Cause.** A missing folder is made anew, so the later parts and the manifest went to another folder than the first parts.

**Fix.** A base writes its lineage first, and looks for it after the manifest. If it has gone, the base is removed and fails. An archiver then takes another.

**Test.** `Archive.InAFolderThatIsMovedAwayABaseFails`.

**Cost.** One GET for each base.
