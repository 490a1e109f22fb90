# Whose marks are believed

**Problem.** A cluster's marks in `/var/tmp` must stop other files from answering at a member's name, and a stranger must not be able to use them against a database.
Seven scripts of an independent tester (a model) showed both failing. The old rule believed only the present file's owner, which is the one thing that a restore or a copy changes.

## Who is believed

| option | result |
|---|---|
| The present file's owner, as before | Root's restore or `cp -r` voided every mark |
| Whoever may write the folder, by looking up that user's groups | It needs the name service inside every open, and containers have another one. The project never works out another user's groups |
| Anyone, unless the folder is private | A stranger shuts any shared database |
| **The mark's owner and group, against the rights of the folder and the file** | Chosen. The kernel lets a user give a file only a group that she is in, so the group is a proof. The relay picks one that may write the folder |

A right that everyone has counts only if the directories on the way let that user in, or a file of mode 0666 in a private folder would make every stranger a writer.

At first a sticky folder's rights counted for nothing, since nobody can replace a file there. A tester (a model) showed that a team's sticky folder then lost its marks with its files.
Now the mark of someone who may make files there by name or group is doubtful, as below. With no database he could as well take the name itself.

## Marks of 0.8.0

They have the main file's mode, so a team may be able to write them. Such a mark looks just like a shared file of the owner's that a teammate has filled and linked there.

| option | result |
|---|---|
| Demand one link | A teammate's link voids a true mark, and a rename passes anyway |
| Demand that only the owner can write it | Every mark of a shared database of 0.8.0 would be void until its relay ran |
| **It is doubtful, and counts unless the present database has another id** | Chosen. A forger does not know the id, since new marks are closed to those who cannot read the database |

A doubtful mark still keeps a database from being created at a free name. To lose a member's protection there would be worse, and the refusal names the file.

## A name that a stranger has taken

Any name that a reader can work out, a stranger can work out too. So the mark keeps the random name under which it was written, and readers must list the directory to find it.

| when to list | verdict |
|---|---|
| While the usual name is taken | Release 0.9.0 did so, lest a stranger slow every open. But he could do that by taking the name, and he [hid the mark](bugs/stranger-hid-a-mark.md) by giving it up |
| When a database is created | It misses a folder that is put back |
| At a session's first open | A newcomer may join a first opener that is being refused |
| **At every open of a database that is in no quorum** | Chosen. One listing serves for all kinds of mark. It adds about 30 µs to an open of 350 µs where that has 30 entries, and 4 ms where it has 10,000 |

Only `/var/tmp` is listed so. The directory around the database's folder may be `/tmp`, and large, and its mark matters alone only where `/var/tmp` is not shared. The relay always lists both for its version and epoch marks.

## What is left

If root makes the folder anew with no rights for the relay's user, her mark and a stranger's look alike. Only `/var/lib/wharf` or `WHARF_REQUIRE_QUORUM` covers that, as the guide says.

**Cost.** A lone database's open makes 14 lookups of missing names, where it made 5. A host has up to three more small files.
