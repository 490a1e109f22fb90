# Open: another program takes the spare while it is lent

**Found by** the simulator, with `--seeds 9400021169` on the code of 0.7.2. A model then repeated its cause on a real file system.

**How it shows.** In that run a checkpoint gave `no_space` "even in the reserve", in a session that had ordered no commit. On a full tmpfs, an erase gives `no_space`. Nothing is lost, and both end once there is room.

Seeds 9600207246 and 9600230073 show it on the code of 0.7.3. In both, openers that lack room for a side file free the main file down to the root's end and do not get it back.
A later session fails to restore the reserve, orders commits all the same, and its checkpoint lacks a few kilobytes.

**Cause.** On a full disk an opener frees the end of the main file to make room for the side files, and allocates it again afterwards. A disk that others keep full does not give it back.
Each such open loses up to 512 KiB more, and `lend_spare_for_names` goes on down to the root's end, so the checkpoint's reserve goes too.

**No fix was tried.** Space cannot pass from one file to another without being free in between. To stop at the reserve would save that checkpoint, but would refuse opens that now succeed, and the erase would still have no room for its log.
The simulator's check is unchanged, so it will report this again, rarely. The script is `storage/opens-on-a-filling-disk-lose-the-spare`.
