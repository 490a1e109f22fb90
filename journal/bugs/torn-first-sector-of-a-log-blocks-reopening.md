# A torn first write to a new log refused every open

Found by the simulator, at seed 70011684, in a search that a model ran.

- **Seen:** a power cut tore the first sector of a session's new log, while the main file was still closed. Every open then said that the log "is not a file that Wharf made".
- **Cause:** a file with no segment header that does not start with zeros was always taken for a user's. 0.2.0 has the same rule.
- **Fix:** one that has Wharf's flag and a length of whole sectors is set aside, which loses no byte. A log that the main file needs is still refused.
- **Cost:** such a file of a user's, after `chmod +t`, is renamed where it was refused.
- **Test:** `Leftovers.ALogWhoseFirstWriteWasTornIsSetAside`.
