# A handle could lose track of which file was its database

**Found by** testers (models): `upgrade/forked-worker-commits-to-another-database`, `host/files-on-two-volumes-are-taken-for-one` and `admitted/single-file-mount-on-older-kernel`.

**Cause.** A forked child opened the path's text again. Files were compared by a checksum of inode and device, which collides across volumes. Only Linux 5.8 says that a file is mounted alone.

**Fix.** A child opens through its parent's descriptor of the directory, and refuses any other file. Within a process, files are compared by inode and device; the shared memory keeps the
checksum, which 0.2.0 expects. On older kernels the mount ids of the file and its directory are compared. More network file systems are refused. It costs each handle one descriptor.

**Tests.** `Whereabouts.*`.
