// Who may use a file. All arguments are descriptors.
#pragma once

#include <span>

#include "platform/file.h"

namespace wharf::platform {

// How the kernel shows an id that our user namespace does not map.
inline constexpr uint32_t overflow_id = 65534;

enum class Right { enter = 1, write = 2, read = 4 };

// Gives a file the owner, group and access list of `model`, as far as this user may. Nobody gains a right
// that the model denies them, except that the file's owner can always read and write it.
void copy_rights(int model, int file);
// The same from the last of `sources`, less what the umask, another source or the `replaced` file denies. Nor do those
// get any who cannot enter all the `directories`. The file is given away only to the owner of every source.
void copy_rights_to_output(std::span<const int> sources, std::span<const int> directories, int file,
                           std::optional<int> replaced, GivenTo owner);
// Whether its rights may let someone read the file, other than its owner, who cannot read the model.
bool has_other_readers(int file, int model);
// Whether that owner may stand for a user whom our namespace does not map.
bool may_be_unmapped_user(uint32_t uid);

// Whether nobody can read or write the file who cannot do so with the model, if its owner once could.
bool grants_no_more(int model, int file);

// Whether the owner of a file in `directory` is known to be able to read the model, which we have open. One whom no
// list could name passes: the file system has none, or that user is not mapped here, or where the model was made.
bool owner_may_read(int model, int file, int directory);
// Whether the owner of a link in `directory` is known to have that right to `place`.
bool owner_has(Right right, int place, int link, int directory);

// By the owners and lists, and by the file's group. Where an outsider can get that from `directory`, the owner must
// have noted its membership, or be a member by the group database.
Owner judge_owner(int model, int file, int directory);
// For one who is about to create a file there, if its rights would not show that its owner may write the model.
// Only a writer of the model can.
void note_membership(int model, int directory);
// For a file that takes the model's place.
void copy_membership_notes(int model, int file);

}  // namespace wharf::platform
