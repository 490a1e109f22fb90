# A link that came and went passed the kernel's protection

**Found** by a tester (a model): `upgrade/flickering-link-passes-symlink-protection`. A user made and removed a link in a
directory like `/tmp`, and root's restore replaced the file that it named.

**Cause.** `resolve_path` read the link, and then asked the kernel whether it would follow that name. By then the link could
be gone, which passed for a dangling one.

**Fix.** The link is opened once, and its text and owner come from that descriptor. The rules of `fs.protected_symlinks` and
`nosymfollow` are applied to it. Looking at the name again afterwards would not do, since a link can be renamed away and back.
The cost: the first rule now holds where that setting is off too. Every path goes through this function. The kernel follows
all earlier parts of a path itself.

**Test.** `Links.AStrangersInADirectoryThatAnyoneMayWriteIsNotFollowed`.
