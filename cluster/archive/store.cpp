#include "archive/store.h"

namespace wharf::archive {

std::unique_ptr<Store> open_store(const StoreOptions& options) {
  const std::string& place = options.place;
  if (place.starts_with("s3://")) return open_s3(options);
  // A mistyped address must not become a folder on the database's own disk.
  if (place.empty() || place.substr(0, place.find('/')).find(':') != std::string::npos) {
    fail(Errc::invalid_argument, concat('"', place, '"'),
         "is no place for an archive; give s3://BUCKET/PREFIX or a folder, with ./ before a name that has a "
         "colon");
  }
  if (!options.endpoint.empty())
    fail(Errc::invalid_argument, place,
         "is a folder, and so has no endpoint; a bucket is s3://BUCKET/PREFIX");
  return open_folder(options);
}

}  // namespace wharf::archive
