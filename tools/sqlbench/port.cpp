#include "port.h"

#include "harness/clock.h"

namespace bench {
namespace {

void require(bool holds, const char* what) {
  if (!holds) throw std::runtime_error(std::string("wrong answer: ") + what);
}

}  // namespace

void Port::load() {
  sql_.run(R"(begin;
    create table containers(id text primary key, number int, moves int, holds int, filler blob);
    create table accounts(id integer primary key, balance int, filler blob);
    create table events(id integer primary key, container int, moves int, filler blob);
    create index by_container on events(container);
    create table ledger(id integer primary key, payer int, payee int, amount int, filler blob);
    create table holds(container int, slot int, filler blob, primary key(container, slot)))");
  const std::string numbers =
      "with recursive n(i) as (select 0 union all select i + 1 from n where i + 1 < ?) ";
  sql_.number(
      numbers + "insert into containers select printf('CNTR%012d', i), i, 0, 0, randomblob(200) from n",
      {containers_});
  sql_.number(numbers + "insert into accounts select i, 0, randomblob(90) from n", {containers_ / 2});
  sql_.run("commit");
}

void Port::write(std::string_view begin, uint64_t think_ns) {
  const uint64_t role = random_.below(47);
  const int64_t container = draw(hot_container_);
  const auto read = [&](std::string_view query, int64_t key) {
    const int64_t answer = sql_.number(query, {key});
    if (think_ns != 0) sleep_for(think_ns);
    return answer;
  };
  sql_.number(begin);
  if (role < 29) {
    const int64_t moves =
        read("select moves from containers where id = printf('CNTR%012d', ?)", container) + 1;
    sql_.number("update containers set moves = ? where id = printf('CNTR%012d', ?)", {moves, container});
    sql_.number("insert into events values(null, ?, ?, randomblob(100))", {container, moves});
  } else if (role < 40) {
    const int64_t payer = draw(hot_account_);
    const int64_t payee = draw(hot_account_);
    const auto amount = static_cast<int64_t>(random_.between(1, 1000));
    const int64_t balance = read("select balance from accounts where id = ?", payer);
    sql_.number("update accounts set balance = ? where id = ?", {balance - amount, payer});
    sql_.number("update accounts set balance = balance + ? where id = ?", {amount, payee});
    sql_.number("insert into ledger values(null, ?, ?, ?, randomblob(40))", {payer, payee, amount});
  } else {
    const int64_t holds = read("select count(*) from holds where container = ?", container);
    holds < 3 ? sql_.number("insert into holds values(?, ?, randomblob(80))", {container, holds})
              : sql_.number("delete from holds where container = ?", {container});
    sql_.number("update containers set holds = ? where id = printf('CNTR%012d', ?)",
                {(holds + 1) % 4, container});
    sql_.number("insert into events values(null, ?, null, null)", {container});
  }
  sql_.number("commit");
}

void Port::read() {
  const int64_t container = draw(hot_container_);
  require(sql_.number("select number + 1 from containers where id = printf('CNTR%012d', ?)", {container}) ==
              container + 1,
          "a container");
}

void Port::scan() {
  require(sql_.number("select sum(length(filler)) from containers") == 200 * containers_, "a scan");
}

int64_t Port::audit() {
  require(sql_.number("select sum(moves) from containers") == sql_.number("select count(moves) from events"),
          "the moves");
  require(sql_.number("select sum(holds) from containers") == sql_.number("select count(*) from holds"),
          "the holds");
  require(sql_.number("select sum(balance) from accounts") == 0, "the balances");
  require(sql_.text("pragma quick_check") == "ok", "the file's structure");
  return sql_.number("select (select count(*) from events) + (select count(*) from ledger)");
}

}  // namespace bench
