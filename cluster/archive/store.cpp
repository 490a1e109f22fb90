#include "archive/store.h"

#include "archive/s3_settings.h"

namespace wharf::archive {
namespace {

Keys keys_in(const StoreOptions& options) {
  Keys keys;
  if (!options.public_key_file.empty())
    keys.to_encrypt = encryption::PublicKey::read(options.public_key_file);
  if (!options.private_key_file.empty())
    keys.to_decrypt = encryption::PrivateKey::read_all(options.private_key_file);
  return keys;
}

}  // namespace

void check_settings(const StoreOptions& options) {
  keys_in(options);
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
  check_settings(options);
  std::unique_ptr<Store> store = options.place.starts_with("s3://") ? open_s3(options) : open_folder(options);
  store->keys = keys_in(options);
  return store;
}

}  // namespace wharf::archive
