// Records through the C++ and C calls.
#include "wharf/records.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <atomic>
#include <cmath>
#include <fstream>
#include <list>
#include <map>
#include <random>
#include <sstream>
#include <thread>

#include "support/child.h"
#include "support/temp_dir.h"
#include "wharf/operations.h"
#include "wharf/wharf_records_c.h"

namespace wharf::records {
namespace {

using namespace std::string_literals;
using Values = std::vector<Value>;

auto FailsWith(Errc code, const std::string& text) {
  return testing::Throws<Error>(testing::AllOf(testing::Property(&Error::code, code),
                                               testing::Property(&Error::what, testing::HasSubstr(text))));
}

std::vector<Values> all_of(Found found) {
  std::vector<Values> records;
  for (Record& record : found) records.push_back(std::move(record.values));
  return records;
}

class RecordTables : public testing::Test {
 protected:
  Records define(std::string_view definition) { return Records::define(db, "t", definition); }
  void insert(const Records& records, const Fields& fields) {
    db.update([&](Transaction& transaction) { records.insert(transaction, fields); });
  }
  std::vector<Values> find(const Records& records, Query query = {}) {
    Snapshot snapshot = db.snapshot();
    return all_of(records.find(snapshot, std::move(query)));
  }
  // Every row of every table, the indexes' too.
  std::map<std::string, std::string> stored() {
    std::map<std::string, std::string> rows;
    Snapshot snapshot = db.snapshot();
    for (const std::string& name : snapshot.table_names()) {
      for (const auto [key, value] : snapshot.scan(snapshot.find_table(name).value()))
        rows[name + ' ' + std::string(key)] = value;
    }
    return rows;
  }
  Records numbered(int64_t count) {
    Records records = define("id integer primary key, n integer");
    db.update([&](Transaction& transaction) {
      for (int64_t id = 0; id < count; ++id) records.insert(transaction, {{"id", id}, {"n", id}});
    });
    return records;
  }

  test::TempDir dir;
  Database db = Database::open(dir.file(), {.timeout = test::patience});
};

TEST_F(RecordTables, KeysOfEveryTypeSortByValue) {
  const std::map<std::string, Values> ascending = {
      {"integer", {INT64_MIN, -65537, -65536, -257, -256, -2, -1, 0, 1, 255, 256, 65536, INT64_MAX}},
      {"real", {-HUGE_VAL, -1e300, -1.5, -5e-324, 0.0, 5e-324, 2.0, 10.0, HUGE_VAL}},
      {"text", {"", "\0"s, "\0\0"s, "\0\1"s, "\0\xFF"s, "\1", "a", "a\0"s, "ab", "\xFF"}},
      {"blob", {Blob{}, Blob{"\0"s}, Blob{"\xFF\xFF"}}}};
  for (const auto& [type, values] : ascending) {
    const Records records = Records::define(
        db, type, ("a " + type).append(", b integer, copy ").append(type).append(", primary key(a, b)"));
    std::vector<Values> expected;
    for (const Value& value : values) {
      for (const int64_t second : {INT64_MIN, INT64_MAX}) {
        insert(records, {{"a", value}, {"b", second}, {"copy", value}});
        expected.push_back({value, second, value});
      }
    }
    EXPECT_EQ(find(records), expected) << type;
    for (const Value& value : values) EXPECT_EQ(find(records, {{{"a", value}}}).size(), 2) << type;
  }
}

TEST_F(RecordTables, TheStoredBytesAreThoseThatTheManualGives) {
  insert(define("id integer primary key, name text unique, weight real, photo blob, index(weight)"),
         {{"id", 300}, {"name", "a\0"s}, {"weight", 1}});
  std::map<std::string, std::string> rows = stored();
  EXPECT_TRUE(rows.at("records/ t").starts_with("\x19\x01"));
  EXPECT_TRUE(
      rows.at("records/ t")
          .ends_with(
              "photo\x19\x04\x18\0\x19\x01\x18\x18\x19\x01\x19\x01\x19\x01\x19\x01\x19\x01\x19\x02\x18\x19\x01"s));
  rows.erase("records/ t");
  const std::string id = "\x1A\x01\x2C", one = "\x05\xBF\xF0\0\0\0\0\0\0"s;
  EXPECT_EQ(rows, (std::map<std::string, std::string>{{"records/t " + id, "\x03\x19\2a\0"s + one + '\0'},
                                                      {"records/t/unique-1 \1a\0\xFF\0\1"s, id},
                                                      {"records/t/index-2 " + one + id, ""}}));
}

TEST_F(RecordTables, LongWorkCanBeInterruptedAndTakenUpAgain) {
  const Records records = define("id integer primary key, place integer");
  db.update([&](Transaction& transaction) {
    for (int64_t id = 0; id < 1000; ++id) records.insert(transaction, {{"id", id}, {"place", -id}});
  });
  std::atomic<bool> stops = false;
  Database stopped = Database::open(dir.file(), {.interrupted = [&] { return stops.load(); }});
  stops = true;
  EXPECT_THAT([&] { Records::define(stopped, "t", "unique(place)"); }, testing::Throws<Error>());
  const Records indexed = define("unique(place)");
  const Fields twin{{"id", int64_t{1000}}, {"place", int64_t{-999}}};
  EXPECT_THAT([&] { insert(indexed, twin); }, FailsWith(Errc::constraint, "place"));
}

class HalfBuiltIndex : public RecordTables {
 protected:
  // Each definition takes one step at most.
  HalfBuiltIndex() {
    std::atomic<bool> stops = false;
    Database stopped = Database::open(dir.file(), {.interrupted = [&] { return stops.load(); }});
    stops = true;
    while (!stored().contains("records/t/index-1 ")) {
      EXPECT_THROW(Records::define(stopped, "t", "index(n)"), Error);
      db.checkpoint();
    }
  }
  size_t entries() {
    return std::ranges::count_if(stored(),
                                 [](const auto& row) { return row.first.starts_with("records/t/index-1 "); });
  }

  const Records records = numbered(1000);
};

TEST_F(HalfBuiltIndex, ItsBuildDoesNotChaseRecordsThatTheirWritersHaveEntered) {
  db.update([&](Transaction& transaction) {
    for (int64_t id = 1000; id < 11'000; ++id) records.insert(transaction, {{"id", id}, {"n", id}});
  });
  const uint64_t before = db.snapshot().point().number;
  define("index(n)");
  EXPECT_LT(db.snapshot().point().number - before, 10);
  EXPECT_EQ(entries(), 11'000);
}

// The builder asks whether it is interrupted between its steps, and `between` runs then.
class BuildBesideWrites : public RecordTables {
 protected:
  BuildBesideWrites() { append(0, 1000), append(1, 1000); }

  void append(int64_t site, int64_t count) {
    db.update([&](Transaction& transaction) {
      for (int64_t id = ends.at(site); id < ends.at(site) + count; ++id)
        records.insert(transaction, {{"site", site}, {"id", id}, {"n", 2 * id + site}});
    });
    ends.at(site) += count;
  }
  uint64_t last_commit() { return db.snapshot().point().number; }
  void build(std::string_view index, const std::function<void(int step)>& between) {
    bool is_building = false;
    uint64_t seen = last_commit();
    int steps = 0;
    const auto after_step = [&, own = std::this_thread::get_id()] {
      if (std::this_thread::get_id() != own || !is_building || last_commit() == seen) return false;
      between(++steps);
      seen = last_commit();
      return false;
    };
    Database builder = Database::open(dir.file(), {.timeout = test::patience, .interrupted = after_step});
    is_building = true;
    Records::define(builder, "t", index);
    is_building = false;
  }
  void expect_every_entry() { EXPECT_EQ(stored().size(), 1 + 2 * (ends[0] + ends[1])); }

  const Records records = define("site integer, id integer, n integer, primary key(site, id)");
  std::array<int64_t, 2> ends{};
};

TEST_F(BuildBesideWrites, ItDoesNotChaseAppendsInTheMiddleOfTheTable) {
  int steps = 0;
  build("index(n)", [&](int step) {
    if ((steps = step) < 60) append(0, 300);
  });
  EXPECT_LT(steps, 30);
  expect_every_entry();
}

// The other builder empties the index, and stops no further on than the first had come.
TEST_F(BuildBesideWrites, ABuildThatAnotherHasStartedAgainMissesNoRecord) {
  build("unique(n)", [&](int step) {
    if (step != 4) return;
    append(0, 10);
    db.update([&](Transaction& transaction) {
      records.insert(transaction, {{"site", 0}, {"id", -1}, {"n", 0}});
      records.erase(transaction, {0, -1});
    });
    std::atomic<bool> stops = false;
    Database other = Database::open(dir.file(), {.interrupted = [&] { return stops.load(); }});
    stops = true;
    while (stored().at("records/t/unique-2 ").empty()) {
      EXPECT_THROW(Records::define(other, "t", "unique(n)"), Error);
      db.checkpoint();
    }
  });
  expect_every_entry();
}

TEST_F(HalfBuiltIndex, ItsBuildGoesOnFromTheProgressOfRelease09) {
  db.update([&](Transaction& transaction) {
    transaction.put(transaction.find_table("records/t/index-1").value(), "",
                    "\x19\xFF\x1A\x03\xE7");  // ids 255 and 999
  });
  define("index(n)");
  EXPECT_EQ(entries(), 1000);
}

TEST_F(HalfBuiltIndex, ItsBuildGoesOnFromTheProgressOfAnEarlierRelease) {
  db.update([&](Transaction& transaction) {
    transaction.put(transaction.find_table("records/t/index-1").value(), "",
                    "\x1A\x01\x00"s);  // id 256 is next
  });
  define("index(n)");
  EXPECT_EQ(entries(), 1000);
}

TEST_F(RecordTables, RandomWorkAgreesWithAMap) {
  const Records records =
      define("id integer primary key, tag integer unique, kind integer, size integer, index(kind, size)");
  std::map<int64_t, Values> model;
  std::mt19937 random(1);
  const auto small = [&](int64_t limit) { return static_cast<int64_t>(random() % limit); };
  const auto nullable = [&](int64_t limit) { return small(5) == 0 ? Value() : Value(small(limit)); };
  const auto number = [](const Value& value) { return value == Value() ? -1 : std::get<int64_t>(value); };
  Transaction transaction = db.begin();
  for (int step = 0; step < 4000; ++step) {
    const int64_t id = small(30), kind = small(4), new_id = kind == 2 && small(3) == 0 ? small(30) : id;
    const Values values{new_id, nullable(40), nullable(3), nullable(9)};
    const Fields fields{{"id", values[0]}, {"tag", values[1]}, {"kind", values[2]}, {"size", values[3]}};
    const auto write = [&] {
      kind == 0   ? records.insert(transaction, fields)
      : kind == 1 ? records.put(transaction, fields)
                  : records.update(transaction, {id}, fields).value();
    };
    const auto clashes = [&](const auto& other) {
      return (kind == 0 || other.first != id) &&
             (other.first == new_id || (values[1] != Value() && other.second[1] == values[1]));
    };
    if (kind == 3) {
      ASSERT_EQ(records.erase(transaction, {id}), model.erase(id) == 1);
    } else if (kind == 2 && !model.contains(id)) {
      ASSERT_FALSE(records.update(transaction, {id}, fields));
    } else if (std::ranges::any_of(model, clashes)) {
      ASSERT_THAT(write, FailsWith(Errc::constraint, "another record has the same"));
    } else {
      write();
      model.erase(id);
      model[new_id] = values;
    }

    const int64_t begin = small(9), end = small(9);
    std::vector<Values> expected, tagged;
    for (const auto& [key, row] : model) {
      if (row[2] == values[2] && number(row[3]) >= begin && number(row[3]) < end) expected.push_back(row);
      if (row[1] == values[1]) tagged.push_back(row);
    }
    std::ranges::stable_sort(expected, {}, [&](const Values& row) { return number(row[3]); });
    std::ranges::reverse(expected);
    Query query{.where = {fields[2]}, .order_by = "size", .end = end, .reverse = true};
    if (begin > 0) query.begin = begin;
    ASSERT_EQ(all_of(records.find(transaction, query)), expected) << step;
    ASSERT_EQ(all_of(records.find(transaction, {{fields[1]}})), tagged) << step;
  }
  transaction.commit();
  EXPECT_EQ(stored().size(), 1 + 3 * model.size());
}

TEST_F(RecordTables, ARefusedWriteChangesNothing) {
  const Records records = define(
      "id integer primary key, kind integer not null, name text, weight real, index(kind), unique(name)");
  insert(records, {{"id", 1}, {"kind", 1}, {"name", "taken"}});
  const auto before = stored();
  Transaction transaction = db.begin();
  const auto adding = [&](const Field& field) {
    return [&, field] { records.insert(transaction, {{"kind", 2}, field}); };
  };
  EXPECT_THAT(adding({"name", "taken"}), FailsWith(Errc::constraint, "the same (name)"));
  EXPECT_THAT(adding({"id", 1}), FailsWith(Errc::constraint, "the same (id)"));
  EXPECT_THAT(adding({"name", std::string(3000, 'n')}), FailsWith(Errc::limit_exceeded, "key"));
  EXPECT_THAT(adding({"name", 7}),
              FailsWith(Errc::invalid_argument, "\"name\" is text, but was given integer"));
  EXPECT_THAT(adding({"nmae", "x"}), FailsWith(Errc::invalid_argument, "no column \"nmae\""));
  EXPECT_THAT(adding({"kind", 3}), FailsWith(Errc::invalid_argument, "twice"));
  EXPECT_THAT(adding({"weight", std::nan("")}), FailsWith(Errc::invalid_argument, "NaN"));
  EXPECT_THAT(adding({"weight", INT64_MAX}), FailsWith(Errc::invalid_argument, "exactly"));
  EXPECT_THAT(([&] {
                records.update(transaction, {1}, {{"kind", Null()}});
              }),
              FailsWith(Errc::constraint, "\"kind\" needs a value"));
  transaction.commit();
  EXPECT_EQ(stored(), before);
  EXPECT_THAT(([&] {
                find(records, {{{"kind", 1}}, "weight"});
              }),
              FailsWith(Errc::invalid_argument, "define index(kind, weight)"));
}

TEST_F(RecordTables, ABadDefinitionIsNamedAndChangesNothing) {
  EXPECT_THAT([&] { define("n integer"); }, FailsWith(Errc::invalid_argument, "needs a primary key"));
  define("id INTEGER Primary Key,\n name text,");
  const auto before = stored();
  const std::map<std::string, std::string> causes = {
      {"", "ends where it needs a column's name"},
      {"a varchar(9)", "has \"varchar\" where it needs integer"},
      {"a int references b", "has \"references\""},
      {"a text default 'x", "never closed"},
      {"a int default 1.5", "was given real"},
      {"a int, A int", "twice"},
      {"a int not null", "needs a default"},
      {"name blob", "cannot be changed"},
      {"primary key(name)", "already (id)"},
      {"index(missing)", "no column \"missing\""},
      {"index(name", "closing bracket"},
      {"expire(name)", "integer or real"}};
  for (const auto& bad : causes)
    EXPECT_THAT([&] { define(bad.first); }, FailsWith(Errc::invalid_argument, bad.second));
  define("id integer primary key, name text");
  EXPECT_EQ(stored(), before);
}

TEST_F(RecordTables, OlderHandlesAndSnapshotsFollowTheSchemaThatTheySee) {
  const Records records = numbered(1);
  Snapshot early = db.snapshot();
  Transaction unaware = db.begin();
  records.insert(unaware, {{"id", 5}});
  define("note text not null default 'it''s new', index(note)");
  EXPECT_THROW(unaware.commit(), Error);
  insert(records, {{"id", 1}});
  EXPECT_EQ(find(records, {{{"note", "it's new"}}}),
            (std::vector<Values>{{0, 0, "it's new"}, {1, Null(), "it's new"}}));
  EXPECT_EQ(records.get(early, {0}).value().values, (Values{0, 0}));

  db.update([&](Transaction& transaction) { records.drop_index(transaction, "index(note)"); });
  EXPECT_EQ(stored().size(), 3);
  db.update([&](Transaction& transaction) { records.drop(transaction); });
  EXPECT_THAT([&] { find(records); }, FailsWith(Errc::not_found, "no records called \"t\""));
  numbered(2);
  EXPECT_EQ(find(records).size(), 2);
}

TEST_F(RecordTables, AUniqueIndexOverDuplicatesIsNotAdded) {
  const Records records = numbered(1000);
  insert(records, {{"id", 1000}, {"n", 3}});
  EXPECT_THAT([&] { define("unique(n)"); }, FailsWith(Errc::constraint, "was not added"));
  EXPECT_EQ(stored().size(), 1002);
  insert(records, {{"n", 3}});
}

TEST_F(RecordTables, AHalfBuiltIndexRefusesNoWriteAndItsBuildMeetsThemAll) {
  const Records records = numbered(1000);
  // As a builder leaves it that was killed before its last step. A schema ends with whether its last index is ready.
  const auto half_build = [&](std::string_view definition, std::string_view table) {
    define(definition);
    db.update([&](Transaction& transaction) {
      const Table catalogue = transaction.find_table("records/").value();
      std::string schema = transaction.get(catalogue, "t").value();
      schema.replace(schema.size() - 2, 2, "\x18");
      transaction.put(catalogue, "t", schema);
      transaction.put(transaction.find_table(table).value(), "", "\xFF");
    });
  };
  half_build("unique(n)", "records/t/unique-1");
  insert(records, {{"id", -1}, {"n", 3}});
  EXPECT_THAT([&] { define("unique(n)"); }, FailsWith(Errc::constraint, "was not added"));
  half_build("name text, index(name)", "records/t/index-2");
  insert(records, {{"id", -2}, {"name", std::string(limits::key_bytes_max, 'x')}});
  EXPECT_THAT([&] { define("index(name)"); }, FailsWith(Errc::limit_exceeded, "was not added"));
}

TEST_F(RecordTables, AnIndexIsWholeThoughItsBuildersWereKilledBesideWriters) {
  constexpr int64_t count = 3000;
  const Records records = numbered(count);
  std::list<test::Child> writers;
  for (int seed = 0; seed < 3; ++seed) {
    writers.emplace_back([&] {
      for (std::mt19937 random(seed);;) {
        const auto any = [&] { return static_cast<int64_t>(random() % count); };
        db.update([&](Transaction& transaction) {
          records.erase(transaction, {any()});
          records.put(transaction, {{"id", any()}, {"n", any()}});
        });
      }
    });
  }
  for (int round = 0; round < 3; ++round) {
    const test::Child builder([&] { define("index(n)"); });
    ASSERT_TRUE(test::eventually([&] { return db.snapshot().find_table("records/t/index-1").has_value(); }));
  }
  define("index(n)");
  writers.clear();
  std::vector<Values> expected = find(records);
  std::ranges::stable_sort(expected, {}, [](const Values& row) { return std::get<int64_t>(row[1]); });
  EXPECT_EQ(find(records, {.order_by = "n"}), expected);
  EXPECT_EQ(stored().size(), 1 + 2 * expected.size());
}

TEST_F(RecordTables, OverlappingInsertsGetRisingIdsAndDoNotConflict) {
  const Records records = define("id integer primary key, kind text, index(kind)");
  Transaction first = db.begin(), second = db.begin();
  const int64_t earlier = records.insert(first, {{"kind", "same"}}).integer("id");
  const int64_t later = records.insert(second, {{"kind", "same"}}).integer("id");
  second.commit();
  first.commit();
  EXPECT_EQ(find(records), (std::vector<Values>{{earlier, "same"}, {later, "same"}}));
  EXPECT_LT(later, int64_t{1} << 53);
}

TEST_F(RecordTables, AnExpiredRecordIsGoneForEveryPurposeAndIsSwept) {
  const Records records = define("id integer primary key, token integer unique, until real, expire(until)");
  db.update([&](Transaction& transaction) {
    for (int64_t id = 0; id < 600; ++id)
      records.insert(transaction, {{"id", id}, {"token", id}, {"until", id}});
    EXPECT_FALSE(records.get(transaction, {1}));
    EXPECT_FALSE(records.update(transaction, {1}, {{"until", 1e18}}));
  });
  insert(records, {{"id", 1}, {"token", 2}, {"until", 1e18}});
  insert(records, {{"id", 3}});
  const std::vector<Values> live{{1, 2, 1e18}, {3, Null(), Null()}};
  EXPECT_EQ(find(records), live);
  EXPECT_EQ(records.sweep(db), 597);
  EXPECT_EQ(find(records), live);
  EXPECT_EQ(stored().size(), 1 + 3 * live.size());
}

TEST_F(RecordTables, RowsThatWereWrittenAsPlainBytesAreRefused) {
  const Records records = define("id integer primary key, name text, weight real, index(name)");
  insert(records, {{"id", 1}, {"name", "a"}, {"weight", 2}});
  int refused = 0;
  for (const char* name : {"records/", "records/t"}) {
    const Table table = db.table(name);
    const std::string key = name == "records/"s ? "t" : "\x19\x01",
                      sound = db.snapshot().get(table, key).value();
    for (size_t bit = 0; bit < 8 * sound.size(); ++bit) {
      std::string changed = sound;
      changed[bit / 8] = static_cast<char>(changed[bit / 8] ^ 1 << bit % 8);
      Transaction transaction = db.begin();
      transaction.put(table, key, changed);
      try {
        all_of(Records::open(transaction, "t").find(transaction, {.order_by = "name"}));
      } catch (const Error&) {
        ++refused;
      }
    }
  }
  EXPECT_GT(refused, 200);
}

TEST_F(RecordTables, CReadsAndWritesTheSameRecords) {
  wharf_db* handle = nullptr;
  wharf_records* ships = nullptr;
  wharf_txn* txn = nullptr;
  wharf_record* record = nullptr;
  wharf_found* found = nullptr;
  ASSERT_EQ(wharf_open(dir.file().c_str(), nullptr, &handle), WHARF_OK);
  ASSERT_EQ(
      wharf_records_define(handle, "t", "id integer primary key, name text unique, weight real", &ships),
      WHARF_OK);
  const Records same = define("index(weight)");
  insert(same, {{"id", 1}, {"name", "Aurora"}, {"weight", 5}});
  const wharf_field fields[] = {{"id", {WHARF_INTEGER, 2}},
                                {"name", {.type = WHARF_TEXT, .bytes = {"Aurora", 6}}},
                                {"weight", {.type = WHARF_REAL, .real = 1.5}}};

  ASSERT_EQ(wharf_begin(handle, &txn), WHARF_OK);
  EXPECT_EQ(wharf_records_insert(ships, txn, fields, 2, nullptr), WHARF_CONSTRAINT);
  EXPECT_EQ(wharf_records_get(ships, txn, &fields[0].value, 1, &record), WHARF_ABSENT);
  EXPECT_EQ(wharf_records_erase(ships, txn, &fields[0].value, 1), WHARF_ABSENT);
  EXPECT_EQ(wharf_records_put(ships, txn, fields, 1, nullptr), WHARF_OK);
  EXPECT_EQ(wharf_records_update(ships, txn, &fields[0].value, 1, &fields[2], 1, nullptr), WHARF_OK);
  ASSERT_EQ(wharf_records_find(ships, txn, nullptr, 0, "weight", &fields[2].value, nullptr, 1, &found),
            WHARF_OK);
  ASSERT_EQ(wharf_found_next(found, &record), WHARF_OK);
  wharf_field field{};
  ASSERT_EQ(wharf_record_value(record, "name", &field.value), WHARF_OK);
  EXPECT_STREQ(static_cast<const char*>(field.value.bytes.data), "Aurora");
  ASSERT_EQ(wharf_record_field(record, 2, &field), WHARF_OK);
  EXPECT_EQ(field.value.real, 5);
  EXPECT_EQ(wharf_record_field(record, 3, &field), WHARF_ABSENT);
  wharf_record_free(record);
  wharf_found_close(found);
  EXPECT_EQ(wharf_commit(txn, nullptr), WHARF_OK);
  wharf_records_close(ships);
  EXPECT_EQ(wharf_close(handle), WHARF_OK);
  EXPECT_EQ(find(same, {.order_by = "weight", .limit = 1}), (std::vector<Values>{{2, Null(), 1.5}}));
}

TEST_F(RecordTables, AnIndexThatASalvageDoubtsIsBuiltAgain) {
  const std::string definition = "id integer primary key, name text unique, note text";
  const auto name_of = [](int64_t id) {
    return std::to_string(10'000 + id) + (id == 500 ? "........NAME" : "");
  };
  const Records records = define(definition);
  db.update([&](Transaction& transaction) {
    for (int64_t id = 0; id < 1000; ++id)
      records.insert(transaction, {{"id", id}, {"name", name_of(id)}, {"note", id == 500 ? "NOTE"s : ""s}});
  });
  db.close();
  // The first is only in a page of the index, and the second only in one of the records.
  for (const std::string& mark : {"NAME\0\1"s, "NOTE"s}) {
    const test::TempDir other;
    std::string bytes = (std::ostringstream() << std::ifstream(dir.file()).rdbuf()).str();
    for (size_t at = 0; (at = bytes.find(mark, at)) != std::string::npos;) bytes[at] = '?';
    std::ofstream(other.file()) << bytes;
    ASSERT_FALSE(salvage(other.file(), other.file("copy")).losses.empty());
    db = Database::open(other.file("copy"));
    const Records saved = define("note text");
    std::vector<Values> all = find(saved);
    EXPECT_THAT([&] { find(saved, {.where = {{"name", all[0][1]}}}); }, testing::Throws<Error>());
    EXPECT_THAT([&] { insert(saved, {{"name", all[0][1]}}); }, FailsWith(Errc::corrupt, "unique(name)"));
    // Release 0.7.0 goes on using the index, so a build that stops halfway must leave its sound entries.
    const size_t sound = std::min(stored().size(), 1 + 2 * all.size());
    const Table rows = db.snapshot().find_table("records/t").value();
    std::string obstacle;
    db.update([&](Transaction& transaction) {
      size_t passed = 0;
      for (const Row row : transaction.scan(rows)) {
        if (++passed == 300) obstacle = std::string(row.key) + "?";
      }
      transaction.put(rows, obstacle, "");
    });
    EXPECT_THROW(define(definition), Error);
    db.update([&](Transaction& transaction) { transaction.erase(rows, obstacle); });
    EXPECT_GE(stored().size(), sound);
    all = find(define("flag integer"));
    EXPECT_THAT([&] { define(definition + ", unique(note)"); }, FailsWith(Errc::constraint, "not added"));
    EXPECT_THAT([&] { insert(saved, {{"name", all[0][1]}}); }, FailsWith(Errc::corrupt, "unique(name)"));
    define(definition);
    for (const Values& record : all)
      ASSERT_THAT(find(saved, {.where = {{"name", record[1]}}}), testing::ElementsAre(record));
    EXPECT_THAT([&] { insert(saved, {{"name", all[0][1]}}); }, FailsWith(Errc::constraint, "same (name)"));
    EXPECT_EQ(stored().size(), 1 + 2 * all.size());
    db.close();
  }
}

TEST_F(RecordTables, APutKeepsTheColumnsThatItsProgramDoesNotKnow) {
  const std::string first = "id integer primary key, name text, port text";
  const Records running = define(first);
  const auto put = [&](const Records& records, const Fields& fields) {
    Values stored;
    db.update([&](Transaction& transaction) { stored = records.put(transaction, fields).values; });
    return stored;
  };
  for (const char* added : {", tons integer default 1", ", tons integer default 1, unique(tons)"}) {
    const Records newer = define(first + added), restarted = define(first);
    for (const Records& older : {running, restarted}) {
      put(newer, {{"id", 1}, {"name", "Aurora"}, {"port", "Kiel"}, {"tons", 900}});
      const Values expected{1, "Borealis", Null(), 900};
      EXPECT_EQ(put(older, {{"id", 1}, {"name", "Borealis"}}), expected);
      EXPECT_EQ(find(newer), std::vector<Values>(1, expected));
    }
  }
  const Records newer = define(first + ", tons integer default 1");
  EXPECT_EQ(find(newer, {{{"tons", 900}}}).size(), 1);
  EXPECT_EQ(put(running, {{"id", 1}, {"tons", 5}}).back(), Value(5));
  EXPECT_EQ(put(newer, {{"id", 1}}).back(), Value(1));
}

TEST_F(RecordTables, APutWithNoWholeDefinitionResetsNoColumnThatItLeavesOut) {
  const auto open = [&] {
    Snapshot snapshot = db.snapshot();
    return Records::open(snapshot, "t");
  };
  const auto put = [&](const Records& records, const Fields& fields) {
    db.update([&](Transaction& transaction) { records.put(transaction, fields); });
  };
  define("id integer primary key, name text");
  const Records running = open(), newer = define("id integer primary key, name text, tons integer default 1");
  put(newer, {{"id", 1}, {"name", "Aurora"}, {"tons", 900}});
  for (const Records& restarted : {open(), define("name text")}) {
    EXPECT_THAT(
        [&] {
          put(restarted, {{"id", 1}, {"name", "Borealis"}});
        },
        FailsWith(Errc::invalid_argument, "would reset \"tons\""));
    put(restarted, {{"id", 2}, {"name", "Corona"}});  // new, and then with nothing to lose
  }
  put(running, {{"id", 1}, {"name", "Delta"}});  // it began before the column was there
  EXPECT_EQ(find(newer), (std::vector<Values>{{1, "Delta", 900}, {2, "Corona", 1}}));
  put(define("name text"), {{"id", 1}, {"tons", 5}});
  EXPECT_EQ(find(newer).front(), (Values{1, Null(), 5}));
}

TEST_F(RecordTables, ADroppedColumnIsGoneForEveryProgram) {
  const std::string first =
      "port text not null, id integer primary key, tons integer, ends integer, index(tons), expire(ends)";
  const std::string second = first.substr(first.find("id")) + ", drop column port";
  const Records older = define(first);
  insert(older, {{"port", "Kiel"}, {"id", 1}, {"tons", 9}});
  define(second);
  const Records newer = define(second + ", name text default 'none'");
  insert(newer, {{"id", 2}, {"tons", 5}});
  for (const Records& records : {older, newer})
    EXPECT_EQ(find(records, {.order_by = "tons"}),
              (std::vector<Values>{{2, 5, Null(), "none"}, {1, 9, Null(), "none"}}));
  Snapshot snapshot = db.snapshot();
  const Schema schema = *newer.schema(snapshot);
  EXPECT_EQ(schema.columns.size(), 4);
  EXPECT_EQ(schema.order_of(schema.indexes.at(0)), (std::vector<size_t>{1, 0}));
  EXPECT_EQ(schema.expiry, 2);
  db.update([&](Transaction& transaction) { newer.update(transaction, {1}, {{"tons", 8}}); });
  for (const auto& [key, value] : stored()) EXPECT_THAT(value, testing::Not(testing::HasSubstr("Kiel")));

  EXPECT_THAT(([&] {
                insert(older, {{"port", "Kiel"}});
              }),
              FailsWith(Errc::invalid_argument, "no column \"port\""));
  const auto before = stored();
  for (const auto& [definition, cause] :
       std::map<std::string, std::string>{{first, "was dropped"},
                                          {"index(port)", "was dropped"},
                                          {"drop column id", "primary key"},
                                          {"drop column ends", "expiry"},
                                          {"drop column tons", "drop that first"},
                                          {"crew text, drop column crew", "both has and drops"},
                                          {"rename column name to port", "another column's name"},
                                          {"rename column name to TONS", "another column's name"},
                                          {"title text, rename column nmae to title", "no column \"nmae\""},
                                          {"rename column name title", "needs \"to\""}})
    EXPECT_THAT(([&, &text = definition] { define(text); }), FailsWith(Errc::invalid_argument, cause))
        << definition;
  EXPECT_EQ(stored(), before);
}

TEST_F(RecordTables, EachProgramKnowsARenamedColumnByItsOwnName) {
  const auto with = [](const std::string& name) {
    return "id integer primary key, " + name + " text unique, n integer, index(n)";
  };
  const std::string second = with("b") + ", rename column a to b",
                    third = with("c") + ", rename column a to b, rename column b to c";
  for (const bool is_new : {false, true}) {
    const Records running = define(is_new ? third : with("a"));
    define(second);
    const Records newest = define(third);
    const auto before = stored();
    const std::map<std::string, Records> programs{
        {"a", is_new ? define(with("a")) : running}, {"b", define(second)}, {"c", define(third)}};
    define(with("a"));
    EXPECT_EQ(stored(), before);
    for (const auto& [name, records] : programs) insert(records, {{name, name}});
    db.update([&](Transaction& transaction) { programs.at("a").drop_index(transaction, "index(n)"); });
    Snapshot snapshot = db.snapshot();
    for (const auto& [name, records] : programs)
      EXPECT_EQ(records.find(snapshot, {.order_by = name}).next().value().text(name), "a");
    EXPECT_EQ(Records::open(snapshot, "t").schema(snapshot)->columns.at(1).name, "c");
    EXPECT_EQ(find(newest).size(), 3);
    db.update([&](Transaction& transaction) { newest.drop(transaction); });
  }
}

// The bytes that release 0.9.0 stores, which every later one must read.
TEST_F(RecordTables, ASchemaWithFormerNamesStillOpens) {
  db.update([&](Transaction& transaction) {
    transaction.put(transaction.create_table("records/"), "t",
                    "\x19\x02\x18\x19\x03"                                   // version 2, with three columns
                    "\x03\x19\x02id\x19\x01\x19\x01\x00"                     // id integer not null
                    "\x03\x18\x18\x18\x00"                                   // dropped
                    "\x03\x19\x01n\x19\x01\x18\x00"                          // n integer
                    "\x19\x01\x18\x18"                                       // the key, and no expiry
                    "\x19\x02\x03\x19\x01m\x19\x02\x03\x19\x01x\x19\x01"s);  // m is n, and x was dropped
    transaction.put(transaction.create_table("records/t"), "\x19\x01", "\x19\x08\x19\x09");
  });
  EXPECT_EQ(find(define("id integer primary key, m integer, drop column x")), (std::vector<Values>{{1, 9}}));
}

TEST_F(RecordTables, APutKeepsNothingOfAnExpiredRecord) {
  const Records older = define("id integer primary key");
  insert(define("ends integer, expire(ends)"), {{"id", 1}, {"ends", 1}});
  db.update([&](Transaction& transaction) { older.put(transaction, {{"id", 1}}); });
  EXPECT_EQ(find(older), (std::vector<Values>{{1, Null()}}));
}

TEST_F(RecordTables, APutThatKeepsAColumnConflictsWithAChangeToIt) {
  const Records older = define("id integer primary key"), newer = define("tons integer");
  insert(newer, {{"id", 1}, {"tons", 1}});
  Transaction late = db.begin();
  older.put(late, {{"id", 1}});
  db.update([&](Transaction& transaction) { newer.update(transaction, {1}, {{"tons", 2}}); });
  EXPECT_THAT([&] { late.commit(); }, FailsWith(Errc::conflict, ""));
}

}  // namespace
}  // namespace wharf::records
