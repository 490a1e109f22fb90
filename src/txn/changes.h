// A transaction's writes as the feed's events. They are made before any of the writes is applied.
#pragma once

#include "feed/events.h"
#include "txn/catalog.h"
#include "txn/read_set.h"
#include "txn/write_set.h"

namespace wharf::txn {

class Changes {
 public:
  struct TooMany {};

  // It throws TooMany once the events have over about `bytes_max`. What they take from `view`, besides sums, is noted in
  // `reads` if that is given.
  Changes(const View& view, const WriteSet& writes, uint64_t bytes_max, ReadSet* reads = nullptr)
      : view_(view), writes_(writes), room_(bytes_max), reads_(reads) {}

  bool are_any();
  void write_all(feed::EventWriter& out);
  // The add to the count of commits (commit_count.h).
  void write_count(feed::EventWriter& out);
  // For a sum or old rows that have changed since `write_all`.
  void write_correction(feed::EventWriter& out, const Read& changed);
  // Whether the events so far depend on more than the writes and the catalogue.
  bool has_read_rows() const { return has_read_rows_; }

 private:
  struct Fed {
    uint64_t id;
    Bytes name;
    FeedDetail detail;
  };

  Fed fed(uint64_t id, const TableWrites* table);
  void write_table(feed::EventWriter& out, const Fed& fed, const TableWrites& table);
  void write_loaded(feed::EventWriter& out, const Fed& fed, PageId root);
  bool write_old_rows(feed::EventWriter& out, const Fed& fed, KeyRange range);
  void list_rows(feed::EventWriter& out, const Fed& fed, KeyRange range);
  bool may_list(const Shape& shape, KeyRange range);
  void write_row(feed::EventWriter& out, const Fed& fed, Bytes key, const Write& write, bool was_absent,
                 feed::EventWriter::Role role = feed::EventWriter::Role::event);
  Bytes read(const tree::Value& value);
  void spend(uint64_t bytes);

  View view_;
  const WriteSet& writes_;
  uint64_t room_;
  ReadSet* reads_;
  bool has_read_rows_ = false;
  std::string buffer_;
};

// For the commit that `committer` is building.
feed::Signature sign(Committer& committer, Bytes label);

}  // namespace wharf::txn
