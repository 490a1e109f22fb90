// Archives and backups that are encrypted to a public key.
#include <sys/stat.h>
#include <zstd.h>

#include <fstream>
#include <sstream>

#include "base/bytes.h"
#include "encryption/envelope.h"
#include "fixture.h"

namespace wharf::archive::test {
namespace {

class Encrypted : public Archive {
 protected:
  Encrypted() {
    for (const std::string& key : {key_, other_key_}) {
      EXPECT_EQ(run({"openssl", "genpkey", "-algorithm", "X25519", "-out", key}).status, 0);
      EXPECT_EQ(run({"openssl", "pkey", "-in", key, "-pubout", "-out", key + ".pub"}).status, 0);
    }
    restore_options_ = {"--decrypt-with", key_};
  }

  std::string put_secret(size_t bytes = 200) {
    std::string secret(bytes, '\0');
    randombytes_buf(secret.data(), secret.size());
    database().update(
        [&](Transaction& txn) { txn.put(txn.create_table("secrets"), secret.substr(0, 8), secret); });
    return secret;
  }

  // With all that unpacks from it, since compression may recode even random bytes.
  static std::string readable_bytes(const std::string& file) {
    const std::string stored = file_text(file), magic = "\x28\xb5\x2f\xfd";
    std::string bytes = stored, unpacked(16 << 20, '\0');
    for (size_t at = stored.find(magic); at != std::string::npos; at = stored.find(magic, at + 1)) {
      const size_t packed = ZSTD_findFrameCompressedSize(&stored[at], stored.size() - at);
      if (ZSTD_isError(packed) != 0) continue;
      const size_t size = ZSTD_decompress(unpacked.data(), unpacked.size(), &stored[at], packed);
      if (ZSTD_isError(size) == 0) bytes.append(unpacked, 0, size);
    }
    return bytes;
  }

  // One of two pieces lies within a page.
  static bool shows(const std::vector<std::string>& files, const std::string& secret) {
    return std::ranges::any_of(files, [&](const std::string& file) {
      const std::string bytes = readable_bytes(file);
      return bytes.find(secret.substr(20, 16)) != std::string::npos ||
             bytes.find(secret.substr(120, 16)) != std::string::npos;
    });
  }

  std::string back_up(const std::string& name, Words options = {}, int status = 0) {
    options.insert(options.begin(), {"backup", path_, directory_.file(name), "--encrypt-to", public_key_});
    expect_command(options, status);
    return directory_.file(name);
  }

  std::string key_ = directory_.file("key");
  std::string public_key_ = key_ + ".pub";
  std::string other_key_ = directory_.file("other");
};

TEST_F(Encrypted, WhatIsDecryptedIsPrivateWhateverTheObjectsModes) {
  put_secret();
  expect_command({"archive", "base", path_, place_, "--encrypt-to", key_ + ".pub"}, 0);
  for (const std::string& file : files_in("")) fs::permissions(file, fs::perms(0644));
  const mode_t before = umask(022);
  expect_command(restoring("latest"), 0);
  umask(before);
  EXPECT_EQ(fs::status(restored_).permissions(), fs::perms(0600));
}

TEST_F(Encrypted, AnArchiveIsKeptPrunedAndVerifiedWithThePublicKeyAlone) {
  const std::string in_base = put_secret();
  std::vector<State> states;
  std::string in_log;
  for (int starts = 0; starts < 2; ++starts) {
    Relay relay(path_, place_, {"--encrypt-to", public_key_});
    await_archived();
    in_log = put_secret();
    states.push_back(write(20));
    await_archived();
    relay.stop();
  }
  EXPECT_EQ(files_in("base").size(), 1U);
  EXPECT_FALSE(shows(files_in(""), in_base) || shows(files_in(""), in_log));
  for (const State& state : states) expect_restores(state);
  expect_command({"archive", "verify", place_}, 0, "only by their checksums");
  EXPECT_THAT(expect_command({"archive", "verify", place_, "--decrypt-with", key_}, 0),
              Not(HasSubstr("only by")));

  expect_command({"archive", "base", path_, place_, "--encrypt-to", public_key_}, 0);
  expect_command({"archive", "prune", place_, "--keep", "0s"}, 0);
  EXPECT_EQ(files_in("base").size(), 1U);
  expect_restores("latest", states.back());
}

TEST_F(Encrypted, AnArchiveRefusesAMissingOrWrongKeyAndShowsDamage) {
  write();
  expect_command({"archive", "base", path_, place_, "--encrypt-to", public_key_}, 0);
  expect_command({"archive", "base", path_, place_}, 2, "give its public key");
  expect_command({"archive", "base", path_, place_, "--encrypt-to", ""}, 2, "is empty");
  expect_command({"archive", "base", path_, place_, "--encrypt-to", key_}, 2, "no private one");
  expect_command({"restore", restored_, "--archive", place_}, 2, "give its private key");
  expect_command({"restore", restored_, "--archive", place_, "--decrypt-with", other_key_}, 2,
                 "is encrypted to the key");
  expect_command({"archive", "verify", place_, "--decrypt-with", other_key_}, 2, "is encrypted to the key");
  spoil(files_in("pages").front());
  expect_command({"archive", "verify", place_}, 3, "is damaged");
  expect_command(restoring("latest"), 3, "is damaged");
  EXPECT_FALSE(fs::exists(restored_));
}

// Release 0.8 reads both before it writes any row, and refuses a version above 2.
TEST_F(Encrypted, AnArchivesHeadAndNameStopAnOlderArchiver) {
  write();
  take_base();
  expect_command({"archive", "base", path_, place_, "--encrypt-to", public_key_}, 0);
  constexpr size_t version_offset = 16;
  for (const std::string& file : {place_ + "/head/head", files_in("database").at(0)})
    EXPECT_EQ(file_text(file).at(version_offset), 3) << file;
}

TEST_F(Encrypted, APlainArchiveTakesAKeyAndThenAnother) {
  const std::string secret = put_secret();
  std::vector<State> states{write()};
  take_base();
  EXPECT_TRUE(shows(files_in(""), secret));
  for (const std::string& key : {key_, other_key_}) {
    states.push_back(write());
    Relay(path_, place_, {"--encrypt-to", key + ".pub"}).stop();
  }
  std::ofstream(key_, std::ios::app) << file_text(other_key_);
  for (const State& state : states) expect_restores(state.point, state);
  expect_command({"archive", "base", path_, place_, "--encrypt-to", public_key_}, 0);
  expect_command({"archive", "prune", place_, "--keep", "0s"}, 0);
  EXPECT_FALSE(shows(files_in(""), secret));
}

TEST_F(Encrypted, BackupsFormAChainWithThePublicKeyAlone) {
  const std::string first = put_secret(600'000), plain = directory_.file("plain");
  expect_command({"backup", path_, plain}, 0);
  const std::string full = back_up("full"), second = put_secret();
  const std::string increment = back_up("increment", {"--since", full}),
                    on_plain = back_up("on-plain", {"--since", plain});
  EXPECT_TRUE(shows({plain}, first));
  EXPECT_FALSE(shows({full}, first) || shows({increment}, second));
  EXPECT_LT(fs::file_size(increment), fs::file_size(full) / 4);

  expect_command({"verify", full, increment}, 0, "by its checksums");
  expect_command({"verify", increment, full}, 2, "was not made on top");
  expect_command({"verify", full, increment, "--decrypt-with", key_}, 0, "ok: increment");
  const std::string joined = directory_.file("joined");
  std::ofstream(joined) << file_text(full) << file_text(increment);
  for (Words words : {Words{full, increment}, Words{plain, on_plain}, Words{joined}}) {
    fs::remove(restored_);
    words.insert(words.begin(), {"restore", restored_, "--decrypt-with", key_});
    expect_command(words, 0);
    EXPECT_EQ(expect_command({"dump", restored_}, 0), expect_command({"dump", path_}, 0));
  }
}

TEST_F(Encrypted, AnIncrementOnAnEncryptedBackupIsNotMadePlain) {
  write();
  const std::string full = back_up("full"), increment = directory_.file("increment");
  expect_command({"backup", path_, increment, "--since", full}, 2, "give --encrypt-to");
  EXPECT_FALSE(fs::exists(increment));
}

TEST_F(Encrypted, AChainWithNoFullBackupFailsVerificationWithNoKeyToo) {
  write();
  const std::string full = back_up("full");
  write();
  const std::string first = back_up("first", {"--since", full});
  write();
  const std::string second = back_up("second", {"--since", first});
  expect_command({"verify", full, first, second}, 0);
  expect_command({"verify", second}, 0);
  expect_command({"verify", first, second}, 2, "has no full backup to build on");
  expect_command({"verify", first, second, "--decrypt-with", key_}, 2, "has no full backup to build on");
}

TEST_F(Encrypted, OnlyAFullBackupReplacesOnlyAnEncryptedOne) {
  write();
  const std::string full = back_up("full"), before = file_text(full);
  back_up("full", {"--since", full}, 2);
  back_up("key", {}, 2);
  expect_command({"backup", path_, full}, 2);
  EXPECT_EQ(file_text(full), before);
  EXPECT_NE(file_text(back_up("full")), before);
  expect_command({"verify", full, "--decrypt-with", key_}, 0);
}

TEST_F(Encrypted, ABackupRefusesAMissingOrWrongKeyAndAnyChange) {
  put_secret(600'000);
  const std::string file = back_up("full"), sound = file_text(file);
  expect_command({"restore", restored_, file}, 2, "give its private key");
  expect_command({"restore", restored_, file, "--decrypt-with", other_key_}, 2, "is encrypted to the key");
  expect_command({"restore", restored_, file, "--decrypt-with", public_key_}, 2, "has no private key");
  for (const size_t at : {size_t{9}, size_t{17}, size_t{60}, size_t{137}, sound.size() / 2, sound.size() - 81,
                          sound.size() - 1}) {
    std::string changed = sound;
    changed[at] ^= 1;
    for (const std::string& bytes : {changed, sound.substr(0, at)}) {
      std::ofstream(file) << bytes;
      expect_command({"verify", file}, 3, "is damaged");
      expect_command({"restore", restored_, file, "--decrypt-with", key_}, 3, "is damaged");
    }
  }
  EXPECT_FALSE(fs::exists(restored_));
}

TEST_F(Encrypted, AChangeIsFoundEvenIfItsChecksumIsMended) {
  using namespace encryption;
  constexpr size_t chunk_at = 136, text_at = chunk_at + 16;
  std::string sound;
  Encryptor encryptor(PublicKey::read(public_key_), [&](Bytes bytes) { sound += bytes; });
  encryptor.write("rows");
  encryptor.finish();
  const auto decrypt = [&](std::string bytes) {
    const uint64_t seed = checksum_of(bytes.substr(0, chunk_at - 8));
    store(&bytes[chunk_at - 8], seed);
    store(&bytes[text_at - 8],
          checksum_of(bytes.substr(text_at), checksum_of(bytes.substr(chunk_at, 8), seed)));
    std::istringstream input(bytes);
    const auto read = [&](std::span<char> into) { return input.readsome(into.data(), std::ssize(into)); };
    return std::string(Decryptor(PrivateKey::read_all(key_), read, "name").next().value());
  };
  EXPECT_EQ(decrypt(sound), "rows");
  for (size_t at = 24; at < sound.size(); ++at) {
    if (at >= chunk_at - 8 && at < text_at && at != chunk_at + 4) continue;  // the checksums and the size
    std::string changed = sound;
    changed[at] ^= 1;
    EXPECT_THAT([&] { decrypt(changed); }, testing::ThrowsMessage<Error>(HasSubstr("has been changed")))
        << at;
  }
}

}  // namespace
}  // namespace wharf::archive::test
