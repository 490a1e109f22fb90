// Copies and compares the owners, modes and access lists of files. All arguments are descriptors.
//
// Nothing here asks which groups another user is in. A comparison holds whatever those are.
#pragma once

#include <span>

#include "platform/trust.h"

namespace wharf::platform {

// Gives a file the owner, group and access list of `model`, as far as this user may. An owner or group that the file
// cannot have is named in its list. Nobody gains a right that the model denies them, except that the file's owner can
// always read and write it.
void copy_rights(int model, int file);
// The same for a file that will take the model's place.
void copy_rights_to_successor(int model, int file);
// The same from the last of `sources`, less what the umask, another source or the `replaced` file denies. Nor do those
// get any who cannot enter all the `directories`. The file is given away only to the owner of every source.
void copy_rights_to_output(std::span<const int> sources, std::span<const int> directories, int file,
                           std::optional<int> replaced, GivenTo owner);

// Gives a file the rights of the `main` file in `folder`, less what the `directories` deny. Its group is one through which this
// user may change that database, if there is any. With Access::read, only its owner may write it.
void copy_rights_with_proof(int main, int folder, std::span<const int> directories, int file,
                            Access for_others);

// Lets the model's readers write a socket, which is what a connection takes. `node` was opened with O_PATH.
void copy_rights_to_socket(int model, int node);
// The same as copy_rights, from a model that has that mode less the umask, that group and the file's owner.
void take_mode(int file, uint32_t mode, uint32_t group);

// What a file shows of who made it. Either may be unknown.
struct Maker {
  std::optional<uint32_t> user{};
  std::optional<uint32_t> group{};
};
// Whether they could write or replace the `main` file in `folder`, to which they must come through the `directories`.
// Those go outwards from the folder itself.
bool could_change(const Maker& maker, std::optional<int> main, int folder, std::span<const int> directories,
                  Whose whose = Whose::writers);

// Whether `owner`, that of a link in `directory`, may stand for a user whom our namespace does not map.
bool may_be_unmapped(uint32_t owner, int directory);

}  // namespace wharf::platform
