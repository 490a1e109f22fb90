// Who may use a file. All arguments are descriptors.
#pragma once

#include <span>

namespace wharf::platform {

// Gives a file the owner, group and access list of `model`, as far as this user may. Nobody gains a right
// that the model denies them, except that the file's owner can always read and write it.
void copy_rights(int model, int file);
// The same, less what the umask or any of `limits` denies.
void copy_rights_to_output(int model, int file, std::span<const int> limits);

// Whether nobody can read the file who cannot read the model, if its owner once could.
bool grants_no_more(int model, int file);

// Whether the owners and lists prove that the file's owner may read the model. Its group is evidence too,
// unless anybody can get that from `directory`.
bool owner_may_read(int model, int file, int directory);

}  // namespace wharf::platform
