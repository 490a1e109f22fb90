// The gateway on a PostgreSQL server that --postgres names. Each transaction is one call of a stored function, at READ
// COMMITTED, which locks its rows in an order that cannot deadlock. Everything else is SERIALIZABLE.
//
// The tables are in a new schema, whose name is all that the store's own file holds.
#include <libpq-fe.h>

#include <algorithm>
#include <random>

#include "engines/sql/connection.h"
#include "harness/programs.h"
#include "harness/system.h"

namespace bench {
namespace {

using namespace sql;

constexpr const char* functions = R"(
CREATE OR REPLACE FUNCTION move(k TEXT, c BIGINT, w BIGINT, s BIGINT, n BIGINT, f BYTEA) RETURNS void LANGUAGE plpgsql AS $$
DECLARE m BIGINT;
BEGIN
  UPDATE containers SET moves = moves + 1 WHERE code = k RETURNING moves INTO m;
  INSERT INTO events(clock, worker, sequence, container, moves, filler) VALUES (c, w, s, n, m, f);
END $$;
CREATE OR REPLACE FUNCTION bill(c BIGINT, w BIGINT, s BIGINT, a BIGINT, b BIGINT, n BIGINT, f BYTEA) RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
  UPDATE accounts SET balance = balance + CASE id WHEN a THEN -n ELSE n END WHERE id = least(a, b);
  UPDATE accounts SET balance = balance + CASE id WHEN a THEN -n ELSE n END WHERE id = greatest(a, b);
  INSERT INTO ledger(clock, worker, sequence, payer, payee, amount, filler) VALUES (c, w, s, a, b, n, f);
END $$;
CREATE OR REPLACE FUNCTION inspect(k TEXT, f0 BYTEA, f1 BYTEA, f2 BYTEA) RETURNS void LANGUAGE plpgsql AS $$
DECLARE n BIGINT;
BEGIN
  PERFORM 1 FROM containers WHERE code = k FOR NO KEY UPDATE;
  SELECT count(*) INTO n FROM holds WHERE container = k;
  IF n < 3 THEN
    INSERT INTO holds(container, slot, filler) VALUES (k, n, CASE n WHEN 0 THEN f0 WHEN 1 THEN f1 ELSE f2 END);
  ELSE
    DELETE FROM holds WHERE container = k;
  END IF;
  UPDATE containers SET holds = (n + 1) % 4 WHERE code = k;
END $$)";

// A value in the protocol's binary form.
std::string encoded(const Value& value) {
  if (const auto* const integer = std::get_if<int64_t>(&value))
    return std::string(gateway::encode<8>({static_cast<uint64_t>(*integer)}));
  return std::string(std::holds_alternative<Text>(value) ? std::get<Text>(value).bytes
                                                         : std::get<Bytes>(value));
}

class PostgresSession final : public Session {
 public:
  explicit PostgresSession(const std::string& server) {
    if (server.empty())
      throw std::runtime_error("--engine postgres needs --postgres, with a connection string");
    connection_.reset(PQconnectdb(server.c_str()));
    if (PQstatus(connection_.get()) != CONNECTION_OK) fail();
  }

  void execute(const std::string& statements) override {
    checked(PQexec(connection_.get(), statements.c_str()));
  }

  void run(Query& query, std::span<const Value> arguments, const RowVisitor& visit) override {
    if (query.number == 0) prepare(query, arguments);
    std::vector<std::string> values(arguments.size());
    std::vector<const char*> starts;
    std::vector<int> sizes;
    std::ranges::transform(arguments, values.begin(), encoded);
    for (const std::string& value : values) {
      starts.push_back(value.data());
      sizes.push_back(static_cast<int>(value.size()));
    }
    const std::vector<int> is_binary(values.size(), 1);
    Columns row(checked(PQexecPrepared(connection_.get(), std::to_string(query.number).c_str(),
                                       static_cast<int>(values.size()), starts.data(), sizes.data(),
                                       is_binary.data(), 1)));
    for (; visit && row.number < PQntuples(row.result.get()); ++row.number) visit(row);
  }

  void roll_back() noexcept override {
    if (PQtransactionStatus(connection_.get()) != PQTRANS_IDLE)
      PQclear(PQexec(connection_.get(), "ROLLBACK"));
  }

  void copy(Table& table, const RowSource& rows) {
    execute(fmt::format("COPY {}({}) FROM STDIN BINARY", table.name(), table.column_names()));
    const auto send = [&](Bytes bytes) {
      if (PQputCopyData(connection_.get(), bytes.data(), static_cast<int>(bytes.size())) != 1) fail();
    };
    const auto count = [](uint64_t number, size_t bytes) {
      return encoded(static_cast<int64_t>(number)).substr(8 - bytes);
    };
    send(std::string("PGCOPY\n\xff\r\n").append(9, '\0'));
    rows([&](Bytes key, Bytes value) {
      const auto values = table.values_of(key, value);
      std::string row = count(values.size(), 2);
      for (const Value& each : values) row.append(count(encoded(each).size(), 4)).append(encoded(each));
      send(row);
    });
    if (PQputCopyEnd(connection_.get(), nullptr) != 1) fail();
    while (PGresult* const result = PQgetResult(connection_.get())) checked(result);
  }

 private:
  using Result = std::unique_ptr<PGresult, void (*)(PGresult*)>;

  struct Columns final : Row {
    explicit Columns(Result of) : result(std::move(of)) {}
    int64_t integer(int column) const override {
      return static_cast<int64_t>(gateway::word_at(bytes(column), 0));
    }
    Bytes bytes(int column) const override {
      return {PQgetvalue(result.get(), number, column),
              static_cast<size_t>(PQgetlength(result.get(), number, column))};
    }

    Result result;
    int number = 0;
  };

  void prepare(Query& query, std::span<const Value> arguments) {
    constexpr std::array<Oid, 3> type_of_kind{20, 25, 17};  // bigint, text and bytea
    std::vector<Oid> types;
    for (const Value& value : arguments) types.push_back(type_of_kind.at(value.index()));
    std::string text = query.text;
    std::ranges::replace(text, '?', '$');
    checked(PQprepare(connection_.get(), std::to_string(++prepared_).c_str(), text.c_str(),
                      static_cast<int>(types.size()), types.data()));
    query.number = prepared_;
  }

  Result checked(PGresult* made) const {
    Result result(made, PQclear);
    if (PQresultStatus(made) != PGRES_FATAL_ERROR) return result;
    const char* const state = PQresultErrorField(made, PG_DIAG_SQLSTATE);
    if (state != nullptr && Bytes(state).starts_with("40")) throw Refused(PQresultErrorMessage(made));
    fail();
  }

  [[noreturn]] void fail() const {
    throw std::runtime_error(std::string("PostgreSQL: ") + PQerrorMessage(connection_.get()));
  }

  std::unique_ptr<PGconn, void (*)(PGconn*)> connection_{nullptr, PQfinish};
  size_t prepared_ = 0;
};

class PostgresConnection final : public SqlConnection {
 public:
  PostgresConnection(const Store& store, Access access)
      : SqlConnection(std::make_unique<PostgresSession>(store.server), store,
                      "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY",
                      "BEGIN ISOLATION LEVEL SERIALIZABLE") {
    if (!std::filesystem::exists(store.path))
      replace_file(store.path, fmt::format("wharf_bench_{}", std::random_device()()));
    const std::string schema = text_of(store.path);
    if (!schema.starts_with("wharf_bench_") ||
        schema.find_first_not_of("0123456789", 12) != std::string::npos)
      throw std::runtime_error(store.path.string() + " does not name a schema of this program's");
    session_->execute(
        fmt::format("SET search_path = {0}; SET application_name = {0}; SET synchronous_commit = on; SET "
                    "client_min_messages = error",
                    schema));
    if (access != Access::alone) return;
    // The server goes on with the call of a worker that was killed. Other hosts' workers are left alone.
    session_->execute(fmt::format(
        "SELECT pg_terminate_backend(pid, 10000) FROM pg_stat_activity WHERE application_name = "
        "'{0}' AND client_addr IS NOT DISTINCT FROM inet_client_addr() AND pid <> pg_backend_pid();"
        "CREATE SCHEMA IF NOT EXISTS {0}",
        schema));
    create_tables({"BIGINT", "TEXT COLLATE \"C\"", "BYTEA", "BIGSERIAL PRIMARY KEY", ""});
    session_->execute(functions);
  }

  void load(TableId table, const RowSource& rows) override {
    dynamic_cast<PostgresSession&>(*session_).copy(tables_[table], rows);
    session_->execute("VACUUM ANALYZE " + tables_[table].name());
    session_->execute("CHECKPOINT");
  }

 private:
  static int64_t integer(uint64_t number) { return static_cast<int64_t>(number); }

  void move(const gateway::Order& order, Text code, Bytes filler) override {
    const gateway::Stamp& stamp = order.stamp;
    session_->run(move_, {code, integer(stamp.clock_ns), stamp.worker, stamp.sequence,
                          integer(order.container), filler});
  }

  void bill(const gateway::Order& order, Bytes filler) override {
    const auto& [payer, payee, amount] = order.transfer;
    const gateway::Stamp& stamp = order.stamp;
    session_->run(bill_, {integer(stamp.clock_ns), stamp.worker, stamp.sequence, integer(payer),
                          integer(payee), amount, filler});
  }

  void inspect(Text code, std::span<const Bytes, gateway::holds_max> fillers) override {
    session_->run(inspect_, {code, fillers[0], fillers[1], fillers[2]});
  }

  Query move_{"SELECT move(?1, ?2, ?3, ?4, ?5, ?6)"};
  Query bill_{"SELECT bill(?1, ?2, ?3, ?4, ?5, ?6, ?7)"};
  Query inspect_{"SELECT inspect(?1, ?2, ?3, ?4)"};
};

}  // namespace

Adapter postgres_adapter() {
  return {"postgres", fmt::format("libpq {}", PQlibVersion()),
          std::make_unique<PostgresConnection, const Store&, Access>};
}

}  // namespace bench
