#include "archive/store.h"

#include "archive/s3_settings.h"

namespace wharf::archive {

void check_settings(const StoreOptions& options) {
  const std::string& place = options.place;
  if (place.starts_with("s3://")) return void(S3Settings{options});
  // A mistyped address must not become a folder on the database's own disk.
  if (place.empty() || place.substr(0, place.find('/')).find(':') != std::string::npos) {
    fail(Errc::invalid_argument, concat('"', place, '"'),
         "is no place for an archive; give s3://BUCKET/PREFIX or a folder, with ./ before a name that has a "
         "colon");
  }
  if (!options.endpoint.empty())
    fail(Errc::invalid_argument, place,
         "is a folder, and so has no endpoint; a bucket is s3://BUCKET/PREFIX");
}

std::unique_ptr<Store> open_store(const StoreOptions& options) {
  if (options.place.starts_with("s3://")) return open_s3(options);
  check_settings(options);
  return open_folder(options);
}

}  // namespace wharf::archive
