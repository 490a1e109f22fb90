# A standby's copy, the relay's socket and etcd's password were too open

An independent tester (a model) found each on the real programs.

| how it showed | cause | fix |
|---|---|---|
| A member of the relay's first group, such as `users`, read a standby's copy | Peers sent only a mode | They also send a digest of the group's name, and whom their folders keep out. The copy gets that group if the relay is in it, and otherwise loses those bits |
| With an access list on the database, a stranger read the status, and jammed the socket so that `promote` failed | A mode could not name the readers, so it was 0666 | The socket takes the main file's list. Its owner and root have a second one, since a reader could still fill the first |
| A password in `--etcd` stood in the command line, and an error showed its part before a comma | The list was split at every comma | A comma in a password ends no URL. The program writes over its arguments' passwords as it starts |
| A stranger deleted the record in an etcd that was set up as the guide said | The guide used plain http | It uses https with clients' certificates, which was run with three members of etcd 3.4 |

The first fix took a folder's mask for its group's rights, as another tester (a model) showed. A folder with an access list now counts as closed on the peer, and as open on the new host.

The digest goes in the unused bits of the mode, which release 0.8 masks, so the protocol is unchanged. To drain one socket's queue at each turn was not chosen, since a reader could then keep the relay's loop busy.

**Cost.** A first copy from a host of 0.8 has no group's rights unless its folder is set-group-id. A password still shows for the moment before the program starts, so `--etcd-login` remains the way to give one.

**Tests.** `HostRights.*`, `AdminSocket.*` and `EtcdUrls.*`.
