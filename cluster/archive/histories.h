// How the histories in one archive stand to each other. Restores, pruning and archivers all ask here.
#pragma once

#include "archive/catalog.h"

namespace wharf::archive {

// What it takes for one history to count as another's successor. Whatever cannot be undone needs proof.
enum class Evidence { likelihood, proof };

// Those of `ends` that "the latest commit" could mean, which is all but those whose place another has taken.
// There are several if copies of the database were in use at once.
std::vector<End> latest_among(Catalog& catalog, const std::vector<End>& ends,
                              Evidence needed = Evidence::likelihood);

// Other histories' commits that were the last both before and after that time, with no archiver to see them in between.
// Their files may have been in use then, or set aside.
std::vector<End> idle_beside(Catalog& catalog, CommitId commit, RecordTime time);

// The times after this commit's at which another history is known to have been in use. Only the database can
// tell that a base which is ahead of the archive's log `is_own`.
std::vector<RecordTime> times_of_rivals(Catalog& catalog, const Moment& commit,
                                        const std::function<bool(CommitId)>& is_own);

}  // namespace wharf::archive
