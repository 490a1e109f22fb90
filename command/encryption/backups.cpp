#include "encryption/backups.h"

#include <fstream>
#include <memory>
#include <utility>

namespace wharf::encryption {
namespace {

struct Trailer {
  static Trailer of(const BackupInfo& info) {
    Trailer trailer{{info.database_id, info.position, info.since, info.next_since, info.pages, info.bytes,
                     info.point.epoch, info.point.number, info.lost_pages}};
    trailer.checksum = trailer.due_checksum();
    return trailer;
  }

  static BackupInfo read(const ReadBytes& input, const std::string& name) {
    Trailer trailer;
    if (read_fully(input, {reinterpret_cast<char*>(&trailer), sizeof trailer}) != sizeof trailer ||
        trailer.checksum != trailer.due_checksum())
      throw Error(Errc::corrupt, name + ": is damaged: its end is missing, or fails its checksum");
    const auto [database_id, position, since, next_since, pages, size, epoch, number, lost_pages] =
        trailer.fields;
    return {database_id, position, since, next_since, pages, size, {epoch, number}, lost_pages};
  }

  Bytes bytes() const { return {reinterpret_cast<const char*>(this), sizeof *this}; }
  uint64_t due_checksum() const {
    return checksum_of(bytes().substr(0, sizeof fields), checksum_of(envelope_magic));
  }

  std::array<uint64_t, 9> fields{};
  uint64_t checksum = 0;
};

size_t take(Bytes& from, std::span<char> into) {
  const size_t count = from.copy(into.data(), into.size());
  from.remove_prefix(count);
  return count;
}

// An input whose next bytes can be looked at before they are read.
class Lookahead {
 public:
  explicit Lookahead(ReadBytes input) : input_(std::move(input)) {}

  Bytes peek() {
    return ahead_ = {buffer_.data(), read_fully(input_, buffer_)};
  }  // once the last have been read
  size_t operator()(std::span<char> into) { return ahead_.empty() ? input_(into) : take(ahead_, into); }

 private:
  ReadBytes input_;
  std::array<char, envelope_magic.size()> buffer_{};
  Bytes ahead_;
};

struct Opener {
  size_t read(std::span<char> into) {
    while (ready.empty() && !is_plain) advance();
    return is_plain ? input(into) : take(ready, into);
  }

  void advance() {
    if (!decryptor) {
      is_plain = input.peek() != envelope_magic;
      if (is_plain) return;
      if (keys.empty())
        throw Error(Errc::invalid_argument,
                    name + ": is encrypted; give its private key with --decrypt-with");
      decryptor.emplace(keys, std::ref(input), name);
    }
    if (const std::optional<Bytes> chunk = decryptor->next()) {
      ready = *chunk;
    } else {
      Trailer::read(std::ref(input), name);
      decryptor.reset();
    }
  }

  std::vector<PrivateKey> keys;
  Lookahead input;
  std::string name;
  std::optional<Decryptor> decryptor{};
  Bytes ready{};
  bool is_plain = false;  // all that is left
};

ReadBytes reader_of(std::ifstream& file) {
  return [&file](std::span<char> into) {
    return static_cast<size_t>(file.read(into.data(), static_cast<std::streamsize>(into.size())).gcount());
  };
}

}  // namespace

BackupInfo encrypt_backup(const PublicKey& key, const WriteBytes& output,
                          const std::function<BackupInfo(const WriteBytes&)>& write) {
  std::optional<Encryptor> encryptor;  // made late, so that a refusal writes nothing
  const BackupInfo info =
      write([&](Bytes bytes) { (encryptor ? *encryptor : encryptor.emplace(key, output)).write(bytes); });
  encryptor.value().finish();
  output(Trailer::of(info).bytes());
  return info;
}

ReadBytes decrypt_backups(std::vector<PrivateKey> keys, ReadBytes input, std::string name) {
  const auto opener =
      std::make_shared<Opener>(Opener{std::move(keys), Lookahead(std::move(input)), std::move(name)});
  return [opener](std::span<char> into) { return opener->read(into); };
}

void verify_encrypted_backups(const ReadBytes& input, const std::string& name,
                              std::vector<BackupInfo>& chain) {
  Lookahead ahead(input);
  do {
    for (Decryptor walker({}, std::ref(ahead), name); walker.next();) continue;
    const BackupInfo info = Trailer::read(std::ref(ahead), name);
    if (!chain.empty() &&
        (info.database_id != chain.back().database_id || info.since != chain.back().next_since)) {
      throw Error(Errc::invalid_argument,
                  name +
                      ": was not made on top of the backup before it; give a full backup and then "
                      "its increments in order, or --decrypt-with to judge another order");
    }
    if (!chain.empty() && chain.front().since != 0) {
      throw Error(Errc::invalid_argument,
                  name + ": has no full backup to build on; give one, and then its increments in order");
    }
    chain.push_back(info);
  } while (!ahead.peek().empty());
}

bool is_encrypted(const std::filesystem::path& file) {
  if (std::error_code unknown; !std::filesystem::is_regular_file(file, unknown)) return false;
  std::ifstream stream(file);
  Lookahead ahead(reader_of(stream));
  return ahead.peek() == envelope_magic;
}

BackupInfo describe_encrypted_backup(const std::filesystem::path& file) {
  std::ifstream stream(file);
  stream.seekg(-static_cast<std::streamoff>(sizeof(Trailer)), std::ios::end);
  return Trailer::read(reader_of(stream), file.string());
}

}  // namespace wharf::encryption
