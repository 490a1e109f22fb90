#pragma once

namespace wharf::platform {

// Gives a file the owner, group and access list of `model`, as far as this user may. Nobody gains a right
// that the model denies them, except that the file's owner can always read and write it. Both are
// descriptors.
void copy_rights(int model, int file);

}  // namespace wharf::platform
