#include "txn/forward/receipts.h"

#include "history/tokens.h"
#include "txn/apply.h"
#include "txn/forward_tables.h"

namespace wharf::txn::forward {
namespace {

struct Receipt {
  uint64_t request;
  uint64_t token;
};

std::string receipt_key(const ReceiptName& name) {
  static_assert(slots_in_all <= UINT16_MAX);
  return pack(name.host, static_cast<uint8_t>(name.slot >> 8), static_cast<uint8_t>(name.slot),
              static_cast<uint8_t>(name.member));
}

template <class Row>
std::optional<Row> find_row(Workspace& workspace, Bytes table_name, Bytes key) {
  const std::optional<Table> table = workspace.find_table(table_name);
  const std::optional<Bytes> value = table ? workspace.peek(*table, key) : std::nullopt;
  if (!value) return std::nullopt;
  if (value->size() != sizeof(Row)) {
    fail(Errc::corrupt, workspace.handle().path(), "table \"", table_name,
         "\" has a row that Wharf did not write; drop that table while no standby writes");
  }
  return load<Row>(value->data());
}

}  // namespace

Channel find_channel(Workspace& workspace, uint64_t host) {
  return find_row<Channel>(workspace, channels_table, pack(host)).value_or(Channel{});
}

std::optional<uint64_t> find_receipt(Workspace& workspace, const ReceiptName& name) {
  const std::optional<Receipt> receipt = find_row<Receipt>(workspace, receipts_table, receipt_key(name));
  return receipt && receipt->request == name.request ? std::optional(receipt->token) : std::nullopt;
}

// A session's numbers begin at random, among 2^61.
bool has_later_receipt(Workspace& workspace, const ReceiptName& name) {
  constexpr uint64_t sessions_numbers = uint64_t{1} << 44;
  const std::optional<Receipt> receipt = find_row<Receipt>(workspace, receipts_table, receipt_key(name));
  return receipt && receipt->request > name.request && receipt->request - name.request < sessions_numbers;
}

Channel open_channel(Workspace& workspace, uint64_t host, uint64_t session, uint64_t number_min) {
  const Channel last = find_channel(workspace, host);
  const uint64_t number = std::max(last.number + 1, number_min);
  const Channel opened{number, session, last.session == session ? last.since : number};
  workspace.create_table(receipts_table);
  workspace.put(workspace.create_table(channels_table), pack(host), pack(opened));
  return opened;
}

void ask_for_receipt(Workspace& workspace, const ReceiptName& name, Bytes label, CommitNumber& number) {
  const std::optional<Table> table = workspace.find_table(receipts_table);
  if (!table) fail(Errc::not_primary, workspace.handle().path(), "has lost its table of receipts");
  workspace.set_sender({.label = label,
                        .table = table->id,
                        .key = receipt_key(name),
                        .request = name.request,
                        .number = &number});
}

void write_receipt(Committer& committer, Catalog& catalog, const WriteSet::Sender& sender) {
  *sender.number = committer.next_point().number;
  const tree::Nonce nonce = committer.nonces().of_commit(committer.seen_commit());
  const std::string value = pack(Receipt{sender.request, token_of({committer.tag(), *sender.number}, nonce)});
  put_row(committer.draft(), catalog.shape(committer.draft(), sender.table), sender.key, value);
}

}  // namespace wharf::txn::forward
