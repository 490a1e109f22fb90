// Pages that a layer above the VFS has encrypted, or given a checksum.
#include <array>
#include <cstring>
#include <numeric>

#include "bindings/sqlite_fixture.h"
#include "wharf/wharf.h"

namespace wharf::test {
namespace {

constexpr int page_bytes = 4096;
constexpr int text_bytes = page_bytes - 2;  // a key and a checksum follow

int clear_bytes;  // at the start of the file
uint8_t last_key;
const sqlite3_io_methods* inner;

void scramble(uint8_t* page, int64_t offset) {
  for (int at = offset == 0 ? clear_bytes : 0; at < text_bytes; ++at) page[at] ^= page[text_bytes];
}

uint8_t sum_of(const uint8_t* page) {
  return std::accumulate(page, page + text_bytes, 0);
}

int write_page(sqlite3_file* file, const void* from, int bytes, sqlite3_int64 offset) {
  std::array<uint8_t, page_bytes> page{};
  std::memcpy(page.data(), from, page.size());
  page[text_bytes] = offset == 0 ? last_key = last_key % 255 + 1 : 7;
  scramble(page.data(), offset);
  page.back() = sum_of(page.data());
  return inner->xWrite(file, page.data(), bytes, offset);
}

int read_page(sqlite3_file* file, void* out, int bytes, sqlite3_int64 offset) {
  const int code = inner->xRead(file, out, bytes, offset);
  if (bytes == 100) std::memset(out, 0, bytes);  // which is only a hint
  if (code != SQLITE_OK || bytes != page_bytes) return code;
  auto* const page = static_cast<uint8_t*>(out);
  if (page[page_bytes - 1] != sum_of(page)) return SQLITE_NOTADB;
  scramble(page, offset);
  return SQLITE_OK;
}

int open_file(sqlite3_vfs* /*vfs*/, const char* path, sqlite3_file* file, int flags, int* granted) {
  static sqlite3_io_methods methods;
  sqlite3_vfs* const ours = sqlite3_vfs_find("wharf");
  const int code = ours->xOpen(ours, path, file, flags, granted);
  if (code != SQLITE_OK || (flags & SQLITE_OPEN_MAIN_DB) == 0) return code;
  methods = *(inner = file->pMethods);
  methods.xRead = read_page;
  methods.xWrite = write_page;
  file->pMethods = &methods;
  return code;
}

void reserve_bytes(const SqlConnection& sql, const char* name = "main") {
  int reserved = 8;
  sqlite3_file_control(sql.get(), name, SQLITE_FCNTL_RESERVE_BYTES, &reserved);
}

class Ciphers : public Sql {
 protected:
  SqlConnection open(const std::string& name) const {
    static sqlite3_vfs vfs = *sqlite3_vfs_find("wharf");
    vfs.zName = "cipher";
    vfs.xOpen = open_file;
    sqlite3_vfs_register(&vfs, 0);
    SqlConnection sql(dir_.file(name), "cipher");
    reserve_bytes(sql);
    return sql;
  }
};

// Each byte of the header takes every value.
TEST_F(Ciphers, NoByteOfAnEncryptedHeaderIsChanged) {
  for (const int clear : {0, 16, 32, 100}) {
    clear_bytes = clear;
    const std::string name = std::to_string(clear);
    std::array pool{open(name), open(name)};
    pool[0].run("create table u(n)");
    for (int count = 0; count < 260; ++count)
      ASSERT_EQ(code_of(pool.at(count % 2), "insert into u values(1)"), SQLITE_OK) << clear << ": " << count;
    EXPECT_EQ(open(name).number("select count(*) from u"), 260);
  }
}

TEST_F(Ciphers, ACommitToSeveralFilesTakesNoSizeFromAnEncryptedHeader) {
  clear_bytes = 0;
  const SqlConnection sql = open("first");
  sql.run("attach '" + dir_.file("second") + "' as second");
  reserve_bytes(sql, "second");
  sql.run(
      "pragma auto_vacuum = full; create table u(n); create table second.v(n); insert into u "
      "values(zeroblob(90000))");
  sql.run("begin; update u set n = 1; insert into v values(2); commit; insert into u values(3)");
  EXPECT_EQ(open("first").text("select n from u"), "1 3");
  EXPECT_EQ(open("first").text("pragma integrity_check"), "ok");
  EXPECT_EQ(open("second").text("select n from v"), "2");
}

TEST_F(Ciphers, AnUndoneSchemaIsRefusedWhereAChecksumCoversTheHeader) {
  clear_bytes = 100;
  const SqlConnection idle = open("summed");
  idle.run("create table first(n)");
  Database database = Database::open(dir_.file("summed"));
  const Table pages = database.table("sqlite.pages");
  Snapshot before = database.snapshot();
  idle.run("create table undone(n)");
  database.update([&](Transaction& writer) {
    for (const auto [key, value] : before.scan(pages)) writer.put(pages, key, value);
  });
  open("summed").run("create table kept(n); insert into kept values(1)");
  EXPECT_EQ(code_of(idle, "delete from undone"), SQLITE_IOERR_LOCK);
  EXPECT_EQ(open("summed").text("update kept set n = n + 1 returning n"), "2");
}

TEST_F(Ciphers, AFileInWalModeWithReservedBytesIsNotCopiedIn) {
  const SqlConnection plain(dir_.file("plain"), "unix");
  reserve_bytes(plain);
  plain.run("create table u(n); pragma journal_mode = wal");
  const SqlConnection target(dir_.file("target"));
  sqlite3_backup* const backup = sqlite3_backup_init(target.get(), "main", plain.get(), "main");
  EXPECT_EQ(sqlite3_backup_step(backup, -1), SQLITE_IOERR_WRITE);
  sqlite3_backup_finish(backup);
  EXPECT_EQ(SqlConnection(dir_.file("target")).number("select count(*) from sqlite_master"), 0);
}

}  // namespace
}  // namespace wharf::test
