// The functions on whole databases and their handles.
#include "lmdb/handles.h"

using namespace wharf;
using namespace wharf::lmdb;

namespace {

constexpr unsigned duplicate_flags = MDB_DUPSORT | MDB_DUPFIXED | MDB_INTEGERDUP | MDB_REVERSEDUP;

// LMDB takes an existing database's order from the file. Asking for another is refused here.
void check_order(Bytes name, unsigned stored, unsigned asked) {
  if (asked == 0 || asked == stored) return;
  refuse(MDB_INCOMPATIBLE, "\"" + std::string(name) + "\" was created with another key order");
}

void open_unnamed(MDB_txn& txn, unsigned asked) {
  Handle& handle = txn.env.handles[unnamed_dbi];
  Snapshot& snapshot = txn.reading();
  const unsigned stored = read_order(snapshot, "");
  const std::optional<Table> table = snapshot.find_table("");
  const bool takes_order = asked != 0 && stored == 0 && !(table && snapshot.scan(*table).first());
  if (!takes_order) check_order("", stored, asked);
  handle.open = true;
  handle.order = asked;
  txn.family.views.erase(unnamed_dbi);
  txn.view(unnamed_dbi);
  if (takes_order) txn.wrote = !txn.read_only;
}

Table create(MDB_txn& txn, Bytes name, unsigned order) {
  MDB_val key = to_lmdb(name);
  MDB_val value = to_lmdb("");
  txn.put(unnamed_dbi, &key, &value, 0);
  Table table;
  txn.change([&] {
    save_order(txn.writing(), name, order);
    txn.family.ledger->change(name, txn.family.ledger->of(name), {});
    table = txn.writing().create_table(name);
  });
  return table;
}

Table find_or_create(MDB_txn& txn, Bytes name, unsigned flags) {
  if (name.empty() || name.size() > limits::table_name_bytes_max) {
    refuse(MDB_BAD_VALSIZE, "a database's name has 1 to 255 bytes");
  }
  if (name == notes_table_name) refuse(MDB_INCOMPATIBLE, "that name is reserved");
  if (const std::optional<Table> table = txn.reading().find_table(name)) return *table;
  MDB_val key = to_lmdb(name);
  MDB_val value{};
  if (mdb_get(&txn, unnamed_dbi, &key, &value) == MDB_SUCCESS &&
      !is_listing(txn.reading(), name, from_lmdb(&value))) {
    refuse(MDB_INCOMPATIBLE, "that name is an ordinary key of the unnamed database");
  }
  return (flags & MDB_CREATE) != 0 ? create(txn, name, flags & order_flags) : Table{};
}

int open_named(MDB_txn& txn, Bytes name, unsigned flags, MDB_dbi& dbi) {
  const std::span<Handle> all = txn.env.handles;
  const std::span<Handle> named = all.subspan(unnamed_dbi + 1);
  auto handle = std::ranges::find_if(named, [&](const Handle& it) { return it.open && it.name == name; });
  if (handle == named.end()) handle = std::ranges::find_if(named, [](const Handle& it) { return !it.open; });
  if (handle == named.end()) refuse(MDB_DBS_FULL, "raise the limit with mdb_env_set_maxdbs");

  const Table table = find_or_create(txn, name, flags);
  if (table.id == 0) return MDB_NOTFOUND;
  const unsigned order = read_order(txn.reading(), name);
  check_order(name, order, flags & order_flags);
  dbi = &*handle - all.data();
  txn.family.views.insert_or_assign(dbi, Family::Seen{std::string(name), table, order});
  handle->order = order;
  if (!handle->open) {
    handle->name = name;
    handle->openers.clear();
  }
  if (!handle->open || !handle->openers.empty()) add_opener(txn, dbi);
  handle->open = true;
  return MDB_SUCCESS;
}

void delete_named(MDB_txn& txn, Bytes name) {
  Transaction& transaction = txn.writing();
  const Table table = *transaction.find_table(name);
  txn.family.ledger->remove(name);
  txn.family.lent.forget(table);
  transaction.drop_table(table);
  std::erase_if(txn.family.views, [&](const auto& seen) { return seen.second.table == table; });
  save_order(transaction, name, 0);
  txn.erase(unnamed_dbi, name);
}

// The unnamed database holds the named ones, so they go with its rows.
void empty(MDB_txn& txn, Bytes name, Table table) {
  Transaction& transaction = txn.writing();
  if (name.empty()) {
    for (const std::string& named : transaction.table_names()) {
      if (!named.empty() && named != notes_table_name) delete_named(txn, named);
    }
  }
  txn.family.ledger->change(name, txn.family.ledger->of(name), {});
  txn.family.lent.forget(table);
  txn.family.ledger->row_counts.set(name, table, 0);
  transaction.erase(table, Range{});
}

// Programs seldom check these results, so the transaction and the handle fail too, before any misuse.
int refuse_callback(MDB_txn* txn, MDB_dbi dbi, const char* detail) {
  return guarded_blind(txn, [&] {
    txn->doomed = true;
    txn->handle(dbi).open = false;
    refuse(MDB_INCOMPATIBLE, detail);
  });
}

}  // namespace

int mdb_dbi_open(MDB_txn* txn, const char* name, unsigned flags, MDB_dbi* dbi) {
  PASS_ON_IF_REAL(mdb_dbi_open, txn, name, flags, dbi);
  return guarded_blind(txn, [&] {
    if ((flags & order_flags) != 0) txn->await_durable();
    if ((flags & duplicate_flags) != 0) refuse(MDB_INCOMPATIBLE, "Wharf does not support sorted duplicates");
    if ((flags & ~(order_flags | MDB_CREATE)) != 0) refuse(EINVAL, "a flag is unknown");
    const std::lock_guard lock(txn->env.handles_mutex);
    if (name != nullptr) return open_named(*txn, name, flags, required(dbi));
    open_unnamed(*txn, flags & order_flags);
    required(dbi) = unnamed_dbi;
    return MDB_SUCCESS;
  });
}

int mdb_dbi_flags(MDB_txn* txn, MDB_dbi dbi, unsigned* flags) {
  PASS_ON_IF_REAL(mdb_dbi_flags, txn, dbi, flags);
  return guarded(txn, [&] { required(flags) = txn->view(dbi).order; });
}

int mdb_stat(MDB_txn* txn, MDB_dbi dbi, MDB_stat* stat) {
  PASS_ON_IF_REAL(mdb_stat, txn, dbi, stat);
  return guarded(txn, [&] {
    required(stat) = Space{}.stat(0);
    if (dbi < unnamed_dbi) return;
    const View view = txn->view(dbi);
    if (view.is_missing()) return;
    std::optional<Ledger>& ledger = txn->family.ledger;
    const size_t entries = ledger ? ledger->row_counts.of(view.name, view.table)
                                  : count_entries(txn->reading(), view.name, view.table);
    *stat = (ledger ? ledger->of(view.name) : space_of(txn->reading(), view.name)).stat(entries);
  });
}

int mdb_drop(MDB_txn* txn, MDB_dbi dbi, int del) {
  PASS_ON_IF_REAL(mdb_drop, txn, dbi, del);
  return guarded(txn, [&] {
    if (del != 0 && del != 1) refuse(EINVAL, "del must be 0 or 1");
    txn->handle(dbi);
    txn->writing();
    const View view = txn->view(dbi);
    txn->change([&] {
      for (MDB_cursor* cursor : txn->family.cursors[dbi]) cursor->reset();
      if (del == 1 && dbi != unnamed_dbi) return delete_named(*txn, view.name);
      empty(*txn, view.name, view.table);
    });
    txn->family.appended = {};
    if (del == 1) mdb_dbi_close(&txn->env, dbi);
  });
}

int mdb_set_compare(MDB_txn* txn, MDB_dbi dbi, MDB_cmp_func* cmp) {
  PASS_ON_IF_REAL(mdb_set_compare, txn, dbi, cmp);
  return refuse_callback(txn, dbi, "Wharf does not support custom comparators");
}

int mdb_set_dupsort(MDB_txn* txn, MDB_dbi dbi, MDB_cmp_func* cmp) {
  PASS_ON_IF_REAL(mdb_set_dupsort, txn, dbi, cmp);
  return refuse_callback(txn, dbi, "Wharf does not support sorted duplicates");
}

int mdb_set_relfunc(MDB_txn* txn, MDB_dbi dbi, MDB_rel_func* rel) {
  PASS_ON_IF_REAL(mdb_set_relfunc, txn, dbi, rel);
  return refuse_callback(txn, dbi, "Wharf does not support MDB_FIXEDMAP");
}

int mdb_set_relctx(MDB_txn* txn, MDB_dbi dbi, void* ctx) {
  PASS_ON_IF_REAL(mdb_set_relctx, txn, dbi, ctx);
  return refuse_callback(txn, dbi, "Wharf does not support MDB_FIXEDMAP");
}
