// An encrypted backup is an envelope with a backup in it, and then a trailer that describes it to those who have no key.
#pragma once

#include "encryption/envelope.h"

namespace wharf::encryption {

// `write` makes the backup itself.
BackupInfo encrypt_backup(const PublicKey& key, const WriteBytes& output,
                          const std::function<BackupInfo(const WriteBytes&)>& write);

// Gives the backups of one file or stream as they were before encryption. One that is not encrypted passes unchanged.
ReadBytes decrypt_backups(std::vector<PrivateKey> keys, ReadBytes input, std::string name);

// Checks all that needs no key: every checksum, and that each backup follows those in `chain`, to which it is added.
void verify_encrypted_backups(const ReadBytes& input, const std::string& name,
                              std::vector<BackupInfo>& chain);

// These two take regular files.
bool is_encrypted(const std::filesystem::path& file);
BackupInfo describe_encrypted_backup(const std::filesystem::path& file);

}  // namespace wharf::encryption
