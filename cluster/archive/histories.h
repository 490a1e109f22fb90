// How the histories in one archive stand to each other. Restores, pruning and archivers all ask here.
#pragma once

#include "archive/catalog.h"

namespace wharf::archive {

// Those of `ends` that "the latest commit" could mean, which is all but those whose place another has taken.
// There are several if copies of the database were in use at once.
std::vector<End> latest_among(Catalog& catalog, const std::vector<End>& ends);

// A stretch of the archive that begins after a gap, and so may follow any commit up to its first.
struct Sequel {
  CommitNumber first;
  RecordTime end_time;
};
std::vector<Sequel> sequels_after(Catalog& catalog, CommitNumber number);

// Whether the archive has later commits that follow this one, or may follow it across a gap.
bool may_have_gone_on(Catalog& catalog, const Moment& commit);

}  // namespace wharf::archive
